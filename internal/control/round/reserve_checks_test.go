package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func newSettingsChange(update fleet.SettingsUpdate) fleet.Change {
	return fleet.Change{SetSettings: &update}
}

// applyAtVersion returns a copy of the state at version, after a change that has the evidence of all sites.
func (f *testFleet) applyAtVersion(version fleet.ClusterVersion, change fleet.Change) (*fleet.State, *fleet.Refusal) {
	state, evidence := f.State.Clone(), &fleet.Evidence{Term: f.term}
	for site := range units.SiteIndex(len(f.sites)) {
		evidence.Contacted = append(evidence.Contacted, site)
	}
	state.ClusterVersion, change.Key = version, "versioned"
	command := newCommand(fleet.KindOperator, f.GetView(f.getTime()))
	command.Requests = []fleet.Request{{Change: change, Evidence: evidence}}
	return state, state.Apply(f.index+1, f.term, command).Results[0].Refusal
}

func TestRetirementKeepsAMetContingencyFromVersion4(t *testing.T) {
	f, change := newTestFleet(t), fleet.Change{RetireSite: "site-0"}
	state, refusal := f.applyAtVersion(4, change)
	require.NotNil(t, refusal)
	require.Contains(t, refusal.Reason, "contingency")
	require.Zero(t, state.Ledger.GetContingencyShortfall())
	_, refusal = f.applyAtVersion(3, change)
	require.Nil(t, refusal)
}

func TestLoweringIsRefusedWhileItsCheckAwaitsAnUpgrade(t *testing.T) {
	f := newTestFleet(t)
	noExport := commercial.TermsUpdate{Region: "region-0", Export: &lease.MeterLimit{IsSet: true}}
	for _, test := range []struct {
		change       fleet.Change
		firstVersion fleet.ClusterVersion
	}{
		{newTermsChange(noExport), 3},
		{newSettingsChange(fleet.SettingsUpdate{Accounting: new(lease.Overlapping)}), 3},
		{newSettingsChange(fleet.SettingsUpdate{CallDuration: new(time.Hour)}), 4},
		{fleet.Change{RetireSite: "site-0"}, 4},
		{newTermsChange(commercial.TermsUpdate{Region: "region-0", WearPerKWh: new(0.1)}), 2},
	} {
		for version := fleet.MinWritableVersion; version <= fleet.SupportedVersion; version++ {
			f.State.ClusterVersion = version
			require.Equal(t, version < test.firstVersion, f.State.CheckDuringUpgrade(&test.change, 0) != nil,
				"%+v at version %d", test.change, version)
		}
	}
}

// newUnevenFleet returns a fleet whose reserve is in two regions. In 46 minutes its sites deliver just over the
// commitment, but less than the commitment and its churn margin.
func newUnevenFleet(t *testing.T, contingency escrow.Contingency) *testFleet {
	f := newTestFleet(t)
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Contingency: &contingency}), "")
	weights := make([]fleet.SiteWeight, 2*testRegionSize)
	for index := range weights {
		weights[index].Site = f.State.Sites[index].ID
	}
	f.assertOutcome(fleet.Change{Rebalance: &fleet.RebalanceStart{Weights: weights}}, "")
	f.advanceTime(10 * time.Second)
	return f
}

func TestShorterCallDurationKeepsTheCommitmentIfTheContingencyDoesNotFit(t *testing.T) {
	f := newUnevenFleet(t, escrow.Contingency{Kind: escrow.ContingencyFixed})
	change := newSettingsChange(fleet.SettingsUpdate{CallDuration: new(46 * time.Minute)})
	state, _ := f.applyAtVersion(3, change)
	require.Positive(t, state.Ledger.GetDeficit(), "deficit at version 3")
	f.beforeCommit = func(*fleet.Command) { require.Zero(t, f.State.Ledger.GetDeficit()) }
	f.assertOutcome(change, "")
	f.advanceTime(10 * time.Second)
	require.False(t, f.State.Standby.HasPendingCallDuration())
}

func TestShorterCallDurationNeedsCapacityForAFixedContingency(t *testing.T) {
	f := newUnevenFleet(t, escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: units.MegawattHour})
	change := newSettingsChange(fleet.SettingsUpdate{CallDuration: new(46 * time.Minute)})
	_, refusal := f.applyAtVersion(3, change)
	require.Nil(t, refusal)
	f.assertOutcome(change, fleet.RefusedCapacity)
}

func TestCommitmentMustFitUnderAPendingCallDuration(t *testing.T) {
	f := newUnevenFleet(t, escrow.Contingency{Kind: escrow.ContingencyNone})
	f.State.Standby.CallDuration = 46 * time.Minute
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Commitment: new(2 * testCommitment)}), fleet.RefusedCapacity)
}

func TestLeaderWithoutAMajorityProposesNoLowering(t *testing.T) {
	for name, change := range map[string]fleet.Change{
		"client reserve": newReserveChange(1, "site-0"),
		"share":          {Rebalance: &fleet.RebalanceStart{Weights: []fleet.SiteWeight{{Site: "site-0"}}}},
	} {
		f := newTestFleet(t)
		f.submitChange(change)
		for f.getCheckStart() == 0 {
			f.advanceTime(testStep)
		}
		f.now = f.now.Add(testStep)
		f.dropCommand = func(command *fleet.Command) {
			require.Zero(t, command.EvidenceTerm, name)
			for _, request := range command.Requests {
				require.Nil(t, request.Evidence, name)
			}
		}
		f.advanceTime(3 * time.Second)
	}
}

// getCheckStart returns the start of the newest contact check that is pending, or 0.
func (f *testFleet) getCheckStart() units.Instant {
	if lowerings := f.leader.checks.lowerings; len(lowerings) > 0 {
		return lowerings[0].check.startedAt
	}
	return f.leader.allocation.check.startedAt
}
