package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// admitGroupSale returns the refusal of a sale of power in scope, which starts in a minute.
func (f *testFleet) admitGroupSale(scope scopetree.Scope, power units.Watts) *fleet.Refusal {
	sale := newBlockSale("sale", f.getTime().Wall.Add(time.Minute), time.Minute, power).SetSchedule
	sale.Region = scope.Path
	return AdmitSchedule(func(read func(*View)) { read(f.GetView(f.getTime())) }, sale).Refusal
}

// saveChangeAtOnce applies change before any renewal can follow it.
func (f *testFleet) saveChangeAtOnce(change fleet.Change) {
	command := newCommand(fleet.KindOperator, f.GetView(f.getTime()))
	change.Key, command.Requests = "at-once", make([]fleet.Request, 1)
	command.Requests[0].Change = change
	f.commitCommand(command)
	require.Nil(f.t, f.State.Results.Find(change.Key).Refusal)
}

func TestAdmissionCountsAMovingSiteInItsNextGroup(t *testing.T) {
	const power = testRatedPower * 3 / 2
	f := newGroupedFleet(t)
	require.Nil(t, f.admitGroupSale(groupA, power))
	f.saveChangeAtOnce(newMoveToGroupB())
	require.NotNil(t, f.admitGroupSale(groupA, power), "the former group")
	require.Nil(t, f.admitGroupSale(groupB, power), "the next group")
}

func TestAdmissionCountsAMovingSiteUnderItsNextLimits(t *testing.T) {
	f := newGroupedFleet(t)
	f.assertOutcome(newScopeLimit(groupB, testRatedPower), "")
	f.advanceTime(5 * time.Second)
	f.saveChangeAtOnce(newMoveToGroupB())
	require.NotNil(t, f.admitGroupSale(groupB, testRatedPower*3/2))
	require.Nil(t, f.admitGroupSale(groupB, testRatedPower*9/10))
}

func TestVerdictInFlightIsVoidAfterAChangeOfTheSupply(t *testing.T) {
	for name, change := range map[string]fleet.Change{
		"reserve":    newReserveChange(50, "site-0"),
		"commitment": {SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment + units.MegawattHour)}},
		"move":       newMoveToGroupB(),
	} {
		t.Run(name, func(t *testing.T) {
			f, verdictCount := newGroupedFleet(t), 0
			f.beforeCommit = func(command *fleet.Command) {
				if len(command.Requests) > 0 && command.Requests[0].Admission != nil {
					if verdictCount++; verdictCount == 1 {
						command.Requests = append([]fleet.Request{{Change: change}}, command.Requests...)
					}
				}
			}
			f.assertOutcome(newBlockSale("sale", f.getTime().Wall.Add(time.Minute), time.Minute, testRatedPower), "")
			require.GreaterOrEqual(t, verdictCount, 2, "verdicts")
		})
	}
}

func TestSteadyReserveChangesDelayNoScheduleForever(t *testing.T) {
	f, percent := newTestFleet(t), 20.0
	f.beforeCommit = func(command *fleet.Command) {
		if len(command.Requests) > 0 && command.Requests[0].Admission != nil {
			percent++
			change := newReserveChange(percent, "site-0")
			change.Key = fmt.Sprint("reserve-", percent)
			command.Requests = append([]fleet.Request{{Change: change}}, command.Requests...)
		}
	}
	f.assertOutcome(newBlockSale("sale", f.getTime().Wall.Add(time.Minute), time.Minute, testRatedPower), "")
	require.InDelta(t, 21+maxVoidVerdictCount, percent, 0)
}

func TestStoppedSiteLeavesServiceWithItsShare(t *testing.T) {
	f := newTestFleet(t)
	f.stopAndConfirm(scopetree.Scope{SiteID: "site-0"})
	share := f.State.Ledger.Rows[0].Granted
	require.Positive(t, share)
	f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}}, "")
	f.advanceTime(30 * time.Second)
	require.Equal(t, escrow.OutOfService, f.GetView(f.getTime()).GetService(0), "service state")
	require.Equal(t, share, f.State.GetFloors(0).Share)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment)
}

func TestSiteThatIsAddedAfterAFinishedRecoveryHasNoPower(t *testing.T) {
	f := newTestFleet(t)
	f.restoreBackup(f.State.Clone(), fleet.UsedIdentifiers{})
	addSite := func(id string) RunningCause {
		f.assertOutcome(fleet.Change{AddSites: []fleet.SiteDefinition{
			{ID: id, Region: "region-0", Capacity: testCapacity, RatedPower: testRatedPower},
		}}, "")
		f.advanceTime(lease.ReportInterval)
		return f.GetView(f.getTime()).GetRunningCause(units.SiteIndex(len(f.State.Sites) - 1))
	}
	require.Equal(t, RunningNoContact, addSite("lost"), "a site that may have been a member")
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment)}}, "")
	cause := addSite("new")
	require.Empty(t, cause, "a new site")
	f.State.StartEpoch(3)
	require.True(t, f.State.MayHavePower(units.SiteIndex(len(f.State.Sites)-1)), "after another recovery")
}

func TestRecoveryAdoptsAStopBehindALostServiceState(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}, "")
	f.advanceTime(20 * time.Second)
	backup := f.State.Clone()
	f.stopAndConfirm(scopetree.Scope{SiteID: "site-0"})
	f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}}, "")
	f.advanceTime(20 * time.Second)
	require.True(t, f.sites[0].status.HasStop())
	f.restoreBackup(backup, fleet.UsedIdentifiers{})
	f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0", IsInService: true}}, "")
	require.Equal(t, 1, f.countStoppedEnvelopes(), "stopped sites")
}

func TestSitesLeaveServiceUnderAStopOfTheFleetOnlyWhileTheOthersHoldTheCommitment(t *testing.T) {
	f := newTestFleet(t)
	f.stopAndConfirm(scopetree.Scope{})
	for site := range 2 * testRegionSize {
		f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: fmt.Sprint("site-", site)}}, "")
	}
	f.advanceTime(10 * time.Second)
	require.Equal(t, escrow.OutOfService, f.GetView(f.getTime()).GetService(0))
	require.NotEmpty(t, f.State.DrainingSites)
	require.GreaterOrEqual(t, f.State.Ledger.Confirmed, testCommitment)
}
