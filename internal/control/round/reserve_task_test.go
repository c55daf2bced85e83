package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// planWithTasks is Plan with every reserve task that is due. Each takes no time, and reads a copied view.
func (r *Engine) planWithTasks(at contact.Time) Proposal {
	plan := r.Plan(at)
	for range taskKindCount {
		if task := r.startAndRunTask(at); task != nil {
			r.FinishReserveTask(task)
			r.leader.nextScanAt = at.Now
			later := r.Plan(at)
			plan.Commands = append(plan.Commands, later.Commands...)
			plan.ProbeToken = max(plan.ProbeToken, later.ProbeToken)
		}
	}
	return plan
}

func (r *Engine) startAndRunTask(at contact.Time) *ReserveTask {
	task := r.StartReserveTask(at.Now)
	if task != nil {
		task.Run(new(ViewCopier).CopyView(func(read func(*View)) { read(r.GetView(at)) }, r.State))
	}
	return task
}

func TestLateTaskLowersNothingOnOldEvidence(t *testing.T) {
	for delay, isLowered := range map[time.Duration]bool{2 * maxTaskAge: true, maxEvidenceAge: false} {
		f := newTestFleet(t)
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}, "")
		f.leader.allocation.check = f.leader.checks.startCheck(f.now)
		f.leader.tasks.pausedUntil[taskAllocation] = f.now.Add(reportCycle)
		f.advanceTime(reportCycle - testStep)
		f.now = f.now.Add(testStep)
		task := f.startAndRunTask(f.getTime())
		require.NotZero(t, task.command.EvidenceTerm)
		initial := f.sumGranted()
		f.now = f.now.Add(delay)
		f.leader.quorum.committedAt = f.now
		f.FinishReserveTask(task)
		for _, command := range f.Plan(f.getTime()).Commands {
			require.EqualValues(t, f.getTime().Wall.UnixMilli(), command.Time)
			f.commitCommand(command)
		}
		require.Equal(t, isLowered, f.sumGranted() < initial, "shares were lowered after %v", delay)
	}
}

func TestVerdictDecidesNoLoweringThatArrivedDuringItsTask(t *testing.T) {
	f := newTestFleet(t)
	checks := &f.leader.checks
	checks.lowerings = []pendingLowering{{check: checks.startCheck(f.now.Add(-reportCycle))}}
	task := f.startAndRunTask(f.getTime())
	later := pendingLowering{check: contactCheck{startedAt: f.now, firstToken: checks.token + 1}}
	checks.lowerings = append(checks.lowerings, later)
	f.FinishReserveTask(task)
	f.leader.adoptReserveTask(f.GetView(f.getTime()))
	require.Len(t, f.leader.requests, 1)
	require.Equal(t, []pendingLowering{later}, checks.lowerings)
}

func TestVerdictFollowsAThresholdThatFellDuringItsTask(t *testing.T) {
	f := newTestFleet(t)
	checks := &f.leader.checks
	checks.lowerings = []pendingLowering{{check: checks.startCheck(f.now.Add(-reportCycle))}}
	f.Contacts.Records[0].ContactAt = f.now.Add(-contact.Timeout)
	task := f.startAndRunTask(f.getTime())
	require.Equal(t, 1, task.verdict.passedCount)
	change := fleet.Change{Key: "threshold", SetSettings: &fleet.SettingsUpdate{SplitFleetPercent: new(0.1)}}
	f.commitCommand(&fleet.Command{Requests: []fleet.Request{{Change: change}}})
	f.FinishReserveTask(task)
	f.leader.adoptReserveTask(f.GetView(f.getTime()))
	require.Contains(t, f.leader.requests[0].Evidence.Split, "out of contact")
}

func TestSweepVisitsEverySiteInEachPeriod(t *testing.T) {
	const siteCount, callCount = 100 * supplyPageSize, 20
	view, sweep := &View{Records: make([]contact.StatusRecord, siteCount), Now: 1}, Sweep{}
	sweep.ListDueSites(view)
	visits := map[units.SiteIndex]int{}
	visitCount := 0
	for range callCount {
		view.Now = view.Now.Add(SweepPeriod / callCount)
		for site := range sweep.ListDueSites(view) {
			visits[site]++
			visitCount++
		}
	}
	require.Len(t, visits, siteCount)
	require.LessOrEqual(t, visitCount, siteCount+callCount)
}

func TestLossOfSharesDuringATaskRevealsASplit(t *testing.T) {
	f := newTestFleet(t)
	const silentCount, failedCount = 3, 20
	f.setCut(silentCount, true)
	f.leader.tasks.pausedUntil[taskLowerings] = f.now.Add(time.Second)
	key := f.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}})
	f.advanceTime(time.Second - testStep)
	f.now = f.now.Add(testStep)
	task := f.startAndRunTask(f.getTime())
	require.Equal(t, 1, task.verdict.passedCount)

	losses := &fleet.Command{Kind: fleet.KindLease, Time: fleet.UnixMilli(f.getTime().Wall.UnixMilli())}
	for site := units.SiteIndex(silentCount); site < silentCount+failedCount; site++ {
		f.sendStatus(site, func(status *wire.Status) { status.Flags = wire.FlagIslanded })
		status := &f.sites[site].status
		losses.Acknowledgements.Add(site, escrow.Acknowledgement{Version: status.Version, Sequence: status.Sequence})
	}
	f.commitCommand(losses)
	f.FinishReserveTask(task)
	for _, command := range f.Plan(f.getTime()).Commands {
		f.commitCommand(command)
	}
	require.Nil(t, f.State.Results.Find(key), "expected a wait for the silent sites, or a refusal")
}
