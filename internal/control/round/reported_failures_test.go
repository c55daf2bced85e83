package round

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// These tests repeat the schedules of failures in other systems. See docs/verification.md.

func TestRenewalSurvivesExpiryAndReassignmentInEveryOrder(t *testing.T) {
	for _, order := range []string{
		"renew expire reassign", "renew reassign expire", "expire renew reassign",
		"expire reassign renew", "reassign renew expire", "reassign expire renew",
	} {
		f := newTestFleet(t)
		rows := f.State.Ledger.Rows
		before := rows[0]
		commands := map[string]*fleet.Command{"renew": {}, "expire": {}, "reassign": {}}
		commands["renew"].Renewals.Add(0, lease.Anchor{BootID: 1, Sequence: before.Anchor.Sequence + 1})
		commands["expire"].Expiries.Add(0, before.Anchor)
		commands["reassign"].Shares.Add(1, rows[1].Granted+before.Granted)
		isRenewed := false
		for step := range strings.FieldsSeq(order) {
			f.commitCommand(commands[step])
			isRenewed = isRenewed || step == "renew"
			if isRenewed {
				require.Equal(
					t,
					escrow.Leased,
					rows[0].State,
					"the site holds a live lease after %s in %q",
					step,
					order,
				)
			}
			require.Equal(t, before.Granted, rows[0].Granted, "share after %s in %q", step, order)
		}
		require.Equal(t, commands["reassign"].Shares[0].Value, rows[1].Granted)
	}
}

func TestRestoredReplicaWaitsAFullLease(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(20 * time.Second)
	f.Restore(f.State, f.now)
	f.electLeader()
	f.requireExpiryAt(f.now.Add(lease.ExpiryWait))
}

func (f *testFleet) requireExpiryAt(expected units.Instant) {
	f.t.Helper()
	f.advanceTime(expected.Sub(f.now) - testStep)
	require.Equal(f.t, escrow.Leased, f.State.Ledger.Rows[0].State, "lease state before the full wait")
	f.advanceTime(time.Second)
	require.Equal(f.t, escrow.Expired, f.State.Ledger.Rows[0].State, "lease state after the full wait")
}

// The lease duration is a constant, so only an older anchor can give a later envelope an earlier end.
func TestShorterGrantDoesNotAdvanceExpiry(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	expected, anchor := f.anchorAppliedAt[0].Add(lease.ExpiryWait), f.State.Ledger.Rows[0].Anchor
	command := &fleet.Command{}
	command.Renewals.Add(0, lease.Anchor{BootID: anchor.BootID, Sequence: anchor.Sequence - 1})
	f.commitCommand(command)
	f.electLeader()
	require.Equal(t, anchor, f.State.Ledger.Rows[0].Anchor)
	f.requireExpiryAt(expected)
}

func TestDelayedReportsReviveNoExpiredShare(t *testing.T) {
	const cutCount = 1200
	f := newScaledFleet(t, cutCount/testRegionSize)
	ledger, delayed := &f.State.Ledger, slices.Clone(f.Contacts.Records[:cutCount])
	f.setCut(cutCount, true)
	f.advanceTime(42 * time.Second)
	require.Zero(t, ledger.RegionConfirmed[0])
	require.Zero(t, ledger.GetRequirementShortfall(), "the shares are replaced")
	expected := ledger.Confirmed

	// The reports were sent just before the cut, so they are newer than any that the center has.
	command := &fleet.Command{}
	for index := range delayed {
		record, status := &delayed[index], &delayed[index].Status
		record.ReceivedAt, status.Sequence, status.Anchor.Sequence = f.now, status.Sequence+1, status.Anchor.Sequence+1
		command.Renewals.Add(record.Site, status.Anchor)
		command.Acknowledgements.Add(
			record.Site,
			escrow.Acknowledgement{Version: status.Version, Sequence: status.Sequence, Held: status.Held},
		)
	}
	f.Contacts.Store(delayed)
	f.advanceTime(time.Second)
	require.Equal(t, delayed[0].Status, f.Contacts.Records[0].Status)
	require.Equal(t, escrow.Expired, ledger.Rows[0].State)
	require.Equal(t, expected, ledger.Confirmed)

	f.commitCommand(command)
	require.Equal(t, expected, ledger.Confirmed, "after a leader has proposed the reports")
}

func TestCheckpointAtEachEntryOfARebalanceGivesTheSameLedger(t *testing.T) {
	f := newScaledFleet(t, 100)
	var restarted []*fleet.State
	f.beforeCommit = func(command *fleet.Command) {
		var checkpoint bytes.Buffer
		require.NoError(t, f.State.WriteSnapshot(&checkpoint))
		state, err := fleet.ReadSnapshot(&checkpoint)
		require.NoError(t, err)
		restarted = append(restarted, state)
		entry, err := command.Encode()
		require.NoError(t, err)
		for checkpointIndex, state := range restarted {
			require.True(
				t,
				slices.Equal(f.State.Ledger.Rows, state.Ledger.Rows),
				"rows before index %d, from checkpoint %d",
				f.index,
				checkpointIndex,
			)
			require.Equal(t, f.State.Ledger.RegionConfirmed, state.Ledger.RegionConfirmed)
			require.Equal(t, f.State.Rebalance, state.Rebalance)
			decoded, err := fleet.DecodeCommand(entry)
			require.NoError(t, err)
			state.Apply(f.index, f.term, decoded)
		}
	}
	var start fleet.RebalanceStart
	for index := 0; index < len(f.sites); index += 2 {
		start.Weights = append(start.Weights, fleet.SiteWeight{Site: fmt.Sprint("site-", index), Weight: 1.5})
	}
	f.assertOutcome(fleet.Change{Rebalance: &start}, "")
	f.advanceTime(2 * time.Second)
	f.commitCommand(&fleet.Command{})
	require.False(t, f.State.Rebalance.Running)
	require.EqualValues(t, 4000, f.State.Rebalance.SavedCount)
}

func TestLoneInvalidChargeMovesNoShare(t *testing.T) {
	for name, shortfall := range map[string]units.WattHours{
		"confirmed share": 0, "partly confirmed share": 50 * units.KilowattHour,
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			planShares := func(update func(*wire.Status)) fleet.SiteValues[units.WattHours] {
				f.now = f.now.Add(allocationInterval)
				f.sendStatus(0, update)
				status, command := f.sites[0].status, &fleet.Command{}
				command.Acknowledgements.Add(0, escrow.Acknowledgement{Held: status.Held})
				f.commitCommand(command)
				return f.leader.planAllocation(f.GetView(f.getTime())).Shares
			}
			require.Empty(t, planShares(func(status *wire.Status) { status.Held -= shortfall }))
			require.Empty(
				t,
				planShares(func(status *wire.Status) { status.Flags = wire.FlagChargeInvalid }),
				"after one invalid sample",
			)
			require.NotEmpty(t, planShares(func(status *wire.Status) { status.Held = 0 }), "after a lasting failure")
		})
	}
}

func TestNewLeaderSavesGoalsWithoutASiteThatStaysSilent(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.electLeader()
	f.assertOutcome(fleet.Change{Rebalance: &fleet.RebalanceStart{}}, "")
	f.advanceTime(reconnectTimeout - time.Second)
	require.False(t, f.State.Rebalance.HasGoals)
	f.advanceTime(2 * time.Second)
	require.False(t, f.State.Rebalance.Running)
}
