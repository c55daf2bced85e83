package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// taskPauseFactor is the ratio of the pause after a task to the time that it took, so each kind takes a bounded
	// part of a core at any size of the fleet. urgentPauseFactor replaces it during a call or a rebalance.
	taskPauseFactor   = 9
	urgentPauseFactor = 2
	// maxTaskPause bounds the pause after a task that a stall has prolonged.
	maxTaskPause = 2 * time.Second
	// maxVerdictPause bounds the pause after a verdict that took less, because it adds to the time of every lowering.
	maxVerdictPause = 200 * time.Millisecond
	// maxTaskAge is the age of a task's view beyond which its evidence is checked again. With maxEvidenceAge, it leaves
	// half a second of the 5 s of E5 for the commit.
	maxTaskAge = 250 * time.Millisecond
	// slowVerdictMargin extends maxTaskAge after a verdict that has exceeded it. The evidence must be that much younger,
	// as the answers to a probe are.
	slowVerdictMargin = time.Second
)

type taskKind int

const (
	taskAllocation taskKind = iota
	taskRaises
	taskLowerings
	taskKindCount
)

// ReserveTask is a pass over the fleet for shares, raises or lowerings. The node runs one at a time, on a view that
// needs no lock, so no order waits for it.
type ReserveTask struct {
	kind  taskKind
	owner *leader
	// lowerings is a copy of those that were pending at the start, and shareBuffer is memory that owner does not read.
	lowerings   []pendingLowering
	shareBuffer []allocator.Site
	// verdictMargin is that of taskState at the start.
	verdictMargin time.Duration

	// worker is the copy of owner that Run changed. It is nil if the view was of another term.
	worker    *leader
	plannedAt units.Instant
	copyTime  time.Duration
	command   *fleet.Command
	verdict   splitVerdict
	// finishedAt is the time of the first Plan after Run.
	finishedAt units.Instant
}

// taskState is the leader's memory of its ReserveTasks.
type taskState struct {
	// isRunning is set from the start of a task until the next Plan after finished was set.
	isRunning   bool
	finished    *ReserveTask
	pausedUntil [taskKindCount]units.Instant
	shareBuffer []allocator.Site
	splitInputs splitInputChanges
	// verdictMargin is slowVerdictMargin or 0.
	verdictMargin time.Duration
}

// StartReserveTask returns the task that is due, or nil. The caller runs it and passes it to FinishReserveTask.
func (r *Engine) StartReserveTask(now units.Instant) *ReserveTask {
	l := r.leader
	if l == nil || l.tasks.isRunning || l.nextScanAt == 0 { // Before the first scan, calendar time may be unknown.
		return nil
	}
	isPaused := func(kind taskKind) bool { return now < l.tasks.pausedUntil[kind] }
	rebalance, task := &r.State.Rebalance, &ReserveTask{owner: l}
	isAllocationDue := !isPaused(taskAllocation) &&
		(now >= l.allocation.nextAt || rebalance.Running && !rebalance.HasGoals && !rebalance.IsResumed)
	switch {
	case len(l.checks.lowerings) > 0 && !isPaused(taskLowerings):
		task.kind, task.lowerings = taskLowerings, slices.Clone(l.checks.lowerings)
		task.verdictMargin = l.tasks.verdictMargin
	case !l.isInFlight[fleet.KindAllocation] && (isAllocationDue || l.getActiveCallID() != l.allocation.call.id):
		task.kind, task.shareBuffer = taskAllocation, l.tasks.shareBuffer
	case r.State.Raises.IsUsed() && now >= l.raises.nextAt && !isPaused(taskRaises):
		task.kind = taskRaises
	default:
		return nil
	}
	l.tasks.isRunning, l.tasks.splitInputs = true, splitInputChanges{initial: getSplitScope(r.State)}
	return task
}

// Run performs the pass. view must include every entry that was applied before StartReserveTask.
func (t *ReserveTask) Run(view *View) {
	if view.leader == nil || view.leader.term != t.owner.term {
		return
	}
	t.worker, t.plannedAt, t.copyTime = view.leader.copyFor(view.State), view.Now, view.copyTime
	t.worker.checks.minConfirmed = 0
	switch t.kind {
	case taskAllocation:
		t.worker.tasks.shareBuffer = t.shareBuffer
		t.command = t.worker.planAllocation(view)
	case taskRaises:
		t.command = t.worker.planRaises(view)
	default:
		t.worker.checks.lowerings = t.lowerings
		t.verdict = t.worker.findVerdict(view, t.verdictMargin)
	}
}

// FinishReserveTask hands task to the leader that started it. The next Plan uses its result.
func (*Engine) FinishReserveTask(task *ReserveTask) { task.owner.tasks.finished = task }

// adoptReserveTask takes over the result of a finished task, and returns its commands.
func (l *leader) adoptReserveTask(view *View) []*fleet.Command {
	task := l.tasks.finished
	if task == nil {
		return nil
	}
	l.tasks.finished, l.tasks.isRunning = nil, false
	if task.worker == nil {
		return nil
	}
	age, pauseFactor := view.Now.Sub(task.plannedAt), time.Duration(taskPauseFactor)
	if task.kind == taskAllocation && (l.State.Rebalance.Running || l.getActiveCallID() != 0) {
		pauseFactor = urgentPauseFactor
	}
	runTime := task.finishedAt.Sub(task.plannedAt) + task.copyTime
	pause, isOld := min(pauseFactor*runTime, maxTaskPause), age > maxTaskAge
	canMakeSplit := l.tasks.splitInputs.canMakeSplit(l.State, task.worker.checks.minConfirmed)
	isLate := isOld || canMakeSplit
	var check contactCheck
	switch worker := task.worker; task.kind {
	case taskAllocation:
		check, l.tasks.shareBuffer = l.allocation.check, worker.tasks.shareBuffer
		l.allocation, l.allocation.pause = worker.allocation, pause
		l.allocation.check = l.adoptCheck(check, task, worker.allocation.check, view.Now)
		l.sitePlans.needsSplit = l.sitePlans.needsSplit || worker.sitePlans.needsSplit
	case taskRaises:
		check, l.raises = l.raises.check, worker.raises
		l.raises.check = l.adoptCheck(check, task, worker.raises.check, view.Now)
	default:
		l.tasks.verdictMargin = 0
		if isOld && !l.canProbeOften() {
			// The leader is behind, and a pass over so large a fleet would keep orders and renewals from the lock.
			l.tasks.verdictMargin = slowVerdictMargin
			if canMakeSplit || age-task.verdictMargin > maxTaskAge {
				task.verdict = splitVerdict{at: view.Now, count: task.verdict.count}
			}
		} else if isLate {
			task.verdict = l.findVerdict(view, 0)
		}
		pause = min(pause, max(maxVerdictPause, runTime))
		l.decideLowerings(view, task.verdict)
		l.tasks.pausedUntil[task.kind] = view.Now.Add(max(pause, minDecisionInterval))
		return nil
	}
	l.tasks.pausedUntil[task.kind] = view.Now.Add(pause)
	if isLate && task.command.EvidenceTerm != 0 && !l.renewEvidence(view, check, task.command) {
		return nil
	}
	present := newCommand(task.command.Kind, view) // Calendar time in the log must not run backward.
	task.command.Time, task.command.ClockSteps = present.Time, present.ClockSteps
	l.State.LimitFirstRelease(task.command)
	return []*fleet.Command{task.command}
}

// adoptCheck returns the check that replaces owned. One that task started starts again now, because a probe that the
// leader sent during the task may have preceded its cause (E5).
func (l *leader) adoptCheck(
	owned contactCheck,
	task *ReserveTask,
	planned contactCheck,
	now units.Instant,
) contactCheck {
	switch {
	case planned.firstToken == 0:
		return planned
	case planned.startedAt == owned.startedAt:
		return owned
	}
	l.checks.isProbeRequested = l.checks.isProbeRequested || task.worker.checks.isProbeRequested
	return l.checks.startCheck(now)
}

// renewEvidence removes the lowerings of the sites that no longer pass check. It returns false in a new split (E5).
func (l *leader) renewEvidence(view *View, check contactCheck, command *fleet.Command) bool {
	isSilent := func(lowered fleet.SiteValue[units.WattHours]) bool {
		return !l.checks.hasAnswered(check, &view.Records[lowered.Site], view.Now)
	}
	command.ReleasedReserves = slices.DeleteFunc(command.ReleasedReserves, isSilent)
	command.Deferrals = slices.DeleteFunc(command.Deferrals, func(site units.SiteIndex) bool {
		return isSilent(fleet.SiteValue[units.WattHours]{Site: site})
	})
	command.Shares = slices.DeleteFunc(command.Shares, func(share fleet.SiteValue[units.WattHours]) bool {
		return share.Value < l.State.Ledger.Rows[share.Site].Granted && isSilent(share)
	})
	return command.Call.IsInSplit || l.checks.findSplit(check, view) == ""
}
