package alarming

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// JobInterval is the longest period of the methods of Recorder.
	JobInterval = time.Second
	// MinEvaluationInterval is the shortest period of SaveTransitionsAfterJitter.
	MinEvaluationInterval = JobInterval * 3 / 4
	// recoveryDelay is the time for which a recovery must last, so that a failover or a flapping condition neither
	// splits an alarm nor drops its acknowledgement.
	recoveryDelay = 10 * time.Second
	// minRevisionInterval is the time from an alarm's newest saved message until the later ones are saved together.
	minRevisionInterval = 5 * time.Second
)

// Recorder saves alarms in the control state, and moves ended ones to the record store.
// Its methods do nothing unless this node leads. Neither may run concurrently with itself.
type Recorder struct {
	// GetAuthorityExpiry, unless nil, returns the end of the validity of this node's authorities, and
	// DescribeReplacement the message about an unfinished replacement of them. Set both before any call.
	GetAuthorityExpiry  func() time.Time
	DescribeReplacement func() string
	// GetNodeHealth, unless nil, returns that of every reachable node. Set it before any call.
	GetNodeHealth func() map[units.NodeID]placement.Health

	backend controllog.Backend
	store   recordstore.Writer
	// pending and recovering are indexed like alarmRules. recovering is for the part of an open alarm that has
	// recovered while the alarm's replacement waits for its delay.
	pending, recovering []pendingTransition
	// revisionQueues is indexed like alarmRules.
	revisionQueues []revisionQueue
	// peakDeficit is the highest argument of ObserveDeficit that SaveTransitions has yet to save.
	peakDeficit atomic.Int64
	// settlementFailure is the message for the newest argument of ObserveSettlement. It is nil until this node has
	// settled as the leader.
	settlementFailure atomic.Pointer[string]
	nextEvaluation    time.Time
}

// pendingTransition is a difference from the saved alarms that the leader of term has seen without interruption.
type pendingTransition struct {
	transition alarmlog.Transition
	term       uint64
	since      units.Instant
}

// NewRecorder returns a recorder that archives to store.
func NewRecorder(backend controllog.Backend, store recordstore.Writer) *Recorder {
	return &Recorder{
		backend: backend, store: store, revisionQueues: make([]revisionQueue, len(alarmRules)),
		pending: make([]pendingTransition, len(alarmRules)), recovering: make([]pendingTransition, len(alarmRules)),
	}
}

// ObserveDeficit makes a deficit raise its alarm even if it ends before the next call of SaveTransitions (A7).
// It may run concurrently with the other methods, but not with itself.
func (r *Recorder) ObserveDeficit(deficit units.WattHours) {
	if int64(deficit) > r.peakDeficit.Load() {
		r.peakDeficit.Store(int64(deficit))
	}
}

// ObserveSettlement takes the result of each of the leader's attempts to store the settlement.
// It may run concurrently with the other methods.
func (r *Recorder) ObserveSettlement(err error) {
	var message string
	if err != nil {
		message = "trades are not settled: " + strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	r.settlementFailure.Store(&message)
}

// describeSettlementFailure continues the alarm of an earlier leader until this one has a result.
func (r *Recorder) describeSettlementFailure(view *round.View) string {
	if message := r.settlementFailure.Load(); message != nil {
		return *message
	}
	if open := view.State.Alarms.FindOpen(settlementFailingName); open != nil {
		return open.GetNewestRevision().Message
	}
	return ""
}

// SaveTransitionsAfterJitter calls SaveTransitions from MinEvaluationInterval to JobInterval after its previous call.
// A fixed period could sample each of a client's periodic orders while it is in flight, and see a lasting miss.
func (r *Recorder) SaveTransitionsAfterJitter(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(r.nextEvaluation)):
	}
	r.nextEvaluation = time.Now().Add(MinEvaluationInterval + rand.N(JobInterval-MinEvaluationInterval))
	return r.SaveTransitions(ctx)
}

// SaveTransitions evaluates every rule, and saves the transitions that have lasted for their delay.
func (r *Recorder) SaveTransitions(ctx context.Context) error {
	status, _ := r.backend.WatchStatus()
	if !status.IsLeader {
		r.peakDeficit.Store(0)
		r.settlementFailure.Store(nil)
		return nil
	}
	members, peakDeficit := r.backend.Progress().Members, r.peakDeficit.Load()
	authorityExpiry, replacementMessage := r.readAuthority()
	isPeakDeferred := false
	update, err := controllog.ReadCommittedFleet(ctx, r.backend, func(view *round.View) alarmlog.Update {
		conditions := findConditions(view, members)
		findCondition(conditions, settlementFailingName).Message = r.describeSettlementFailure(view)
		findCondition(conditions, authorityExpiringName).Message = describeExpiringAuthority(view, authorityExpiry)
		findCondition(conditions, authorityReplacementName).Message = replacementMessage
		r.addSlowNodes(conditions)
		if deficit := units.WattHours(peakDeficit); deficit > view.State.ComputeKnownDeficit() {
			findCondition(conditions, reserveDeficitName).Message = describeDeficit(deficit)
			open := view.State.Alarms.FindOpen(reserveDeficitName)
			isPeakDeferred = open != nil && !isRevisionDue(view, open)
		}
		return alarmlog.Update{
			Observations: r.selectObservations(view, status.Term, conditions),
			Revisions:    r.selectRevisions(view, status.Term, conditions),
			MissedOrders: listMissedOrders(view),
		}
	})
	if len(update.Observations)+len(update.Revisions)+len(update.MissedOrders) > 0 {
		err = r.submitUpdate(ctx, update)
	}
	if err == nil && !isPeakDeferred {
		r.peakDeficit.CompareAndSwap(peakDeficit, 0)
	}
	return err
}

// findCondition takes the name of one of alarmRules.
func findCondition(conditions []alarmlog.AlarmCondition, name string) *alarmlog.AlarmCondition {
	return &conditions[slices.IndexFunc(alarmRules, func(rule alarmRule) bool { return rule.name == name })]
}

func isRevisionDue(view *round.View, open *alarmlog.Alarm) bool {
	return view.Time.Sub(open.GetNewestRevision().Time.Time()).Abs() >= minRevisionInterval
}

// revisionQueue holds the messages that the leader of term has seen for one open alarm, and has yet to save.
type revisionQueue struct {
	alarm     alarmlog.ID
	term      uint64
	revisions []alarmlog.Observation
}

// selectRevisions queues each new message of an open alarm, and returns the queues that are due.
func (r *Recorder) selectRevisions(
	view *round.View, term uint64, conditions []alarmlog.AlarmCondition,
) (due []alarmlog.Observation) {
	alarms, now := view.State.Alarms, fleet.UnixMilli(view.Time.UnixMilli())
	for index, condition := range conditions {
		open, queue := alarms.FindOpen(condition.Name), &r.revisionQueues[index]
		if open == nil || !view.State.SavesAlarmRevisions() {
			continue
		}
		if queue.alarm != open.ID || queue.term != term {
			*queue = revisionQueue{alarm: open.ID, term: term}
		}
		newest := open.GetNewestRevision().Message
		if count := len(queue.revisions); count > 0 {
			newest = queue.revisions[count-1].Message
		}
		isReplaced := alarms.ClassifyCondition(condition) == alarmlog.Raised
		// The history must have the peak deficit that the standby report shows (A7).
		isChanged := condition.Message != newest &&
			(condition.Name == reserveDeficitName || isRevision(newest, condition.Message))
		if !isReplaced && condition.Message != "" && isChanged {
			condition.Scope = alarmlog.Scope{} // A revision keeps only the message.
			queue.revisions = append(queue.revisions, alarmlog.Observation{AlarmCondition: condition, Since: now})
		}
		if isReplaced || isRevisionDue(view, open) {
			due, queue.revisions = append(due, queue.revisions...), nil
		}
	}
	return due
}

func (r *Recorder) selectObservations(
	view *round.View, term uint64, conditions []alarmlog.AlarmCondition,
) (observations []alarmlog.Observation) {
	for index, condition := range conditions {
		delay := alarmRules[index].delay
		due := r.pending[index].observeCondition(view, term, condition, delay)
		if delay > 0 {
			remaining := restrictToOpenAlarm(condition, view.State.Alarms.FindOpen(condition.Name))
			due = cmp.Or(due, r.recovering[index].observeCondition(view, term, remaining, delay))
		}
		if due != nil {
			observations = append(observations, *due)
		}
	}
	return observations
}

// observeCondition returns nil until the transition to condition has lasted for onsetDelay, or for recoveryDelay.
func (p *pendingTransition) observeCondition(
	view *round.View, term uint64, condition alarmlog.AlarmCondition, onsetDelay time.Duration,
) *alarmlog.Observation {
	transition := view.State.Alarms.ClassifyCondition(condition)
	if p.transition != transition || p.term != term {
		*p = pendingTransition{transition: transition, term: term, since: view.Now}
	}
	delay, elapsed := recoveryDelay, view.Now.Sub(p.since)
	if transition == alarmlog.Raised {
		delay = onsetDelay
	}
	if transition == alarmlog.Unchanged || elapsed < delay {
		return nil
	}
	return &alarmlog.Observation{AlarmCondition: condition, Since: fleet.UnixMilli(view.Time.Add(-elapsed).UnixMilli())}
}

// restrictToOpenAlarm returns the part of condition that concerns the nodes, regions and subjects of open,
// which may be nil.
func restrictToOpenAlarm(condition alarmlog.AlarmCondition, open *alarmlog.Alarm) alarmlog.AlarmCondition {
	if open == nil {
		return alarmlog.AlarmCondition{Name: condition.Name}
	}
	scope, hadScope := &condition.Scope, len(condition.Scope.Nodes)+len(condition.Scope.Regions) > 0
	scope.Nodes = alarmlog.IntersectLists(scope.Nodes, open.PresentScope.Nodes)
	scope.Regions = alarmlog.IntersectLists(scope.Regions, open.PresentScope.Regions)
	if hadScope && len(scope.Nodes)+len(scope.Regions) == 0 {
		condition.Message = ""
	}
	if len(scope.Subjects) > 0 && len(open.PresentScope.Subjects) > 0 {
		scope.Subjects = alarmlog.IntersectLists(scope.Subjects, open.PresentScope.Subjects)
		if len(scope.Subjects) == 0 {
			condition.Message = ""
		}
	}
	return condition
}

// ArchiveAlarms copies the ended alarms to the record store, and then removes them from the control state.
// Every replica derives the same keys, so a new leader can repeat the copy.
func (r *Recorder) ArchiveAlarms(ctx context.Context) error {
	if !controllog.IsLeader(r.backend) {
		return nil
	}
	var update alarmlog.Update
	var records []recordstore.Item
	for _, alarm := range listUnarchivedAlarms(r.backend) {
		if alarm.End != 0 {
			update.Archived = append(update.Archived, alarm.ID)
			records = append(records, encodeAlarm(alarm))
		}
	}
	if len(records) == 0 {
		return nil
	}
	if err := r.store.SaveRecords(ctx, recordstore.Alarm, records); err != nil {
		return err
	}
	return r.submitUpdate(ctx, update)
}

func (r *Recorder) submitUpdate(ctx context.Context, update alarmlog.Update) error {
	_, err := r.backend.Submit(ctx, fleet.Change{UpdateAlarms: &update})
	if errors.Is(err, controllog.ErrUpgradeIncomplete) { // The alarm upgrade_incomplete reports this.
		return nil
	}
	return err
}

func listUnarchivedAlarms(backend controllog.Backend) (alarms []alarmlog.Alarm) {
	backend.ReadApplied(func(view *round.View) { alarms = view.State.Alarms.Alarms })
	return alarms
}
