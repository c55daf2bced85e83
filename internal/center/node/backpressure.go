package node

import (
	"context"
	"errors"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/replication/consensus"
)

const (
	// A change of more than smallChangeBytes waits while the changes without audit records exceed maxUnauditedBytes.
	smallChangeBytes  = 4 << 10
	maxUnauditedBytes = 4 << 20
	// maxUnauditedCount is the number of such changes from which a small change waits too.
	maxUnauditedCount = 50_000
	// urgentChangeFactor multiplies both limits for a change that protects a reserve or ends something.
	urgentChangeFactor = 4

	// maxBacklogWait is the time after which a delayed change is refused.
	maxBacklogWait      = 3 * time.Second
	backlogPollInterval = 50 * time.Millisecond
)

// backlogError is a cause of consensus.ErrOverloaded, with its own message.
type backlogError struct{ error }

func (backlogError) Unwrap() error { return consensus.ErrOverloaded }

// errAuditBacklog clears as soon as the telemetry log has saved some records.
var errAuditBacklog = backlogError{errors.New("the audit log has yet to save earlier changes")}

func isUrgent(change *fleet.Change) bool {
	return change.PlaceCall != nil || change.EndCall != 0 || change.StartRaise != nil || change.CancelOrder != 0 ||
		change.WithdrawSchedule != 0 || change.RevokeCertificate != "" || change.Tokens != nil ||
		change.UpdateOpenADR != nil || change.SetLimit != nil || change.WithdrawAward != ""
}

// checkBacklogs returns an error if settlement or the audit log is too far behind for change, whose encoded size is
// byteCount. The state drops nothing that they have yet to save. The caller holds the replica's lock.
func (q *changeQueue) checkBacklogs(change *fleet.Change, byteCount int) error {
	state := q.plane.State
	isUnaudited := change.UpdateAlarms != nil || change.MeterCall != nil || change.UpdateSettlement != nil
	if change.Stop != nil { // Only a missing majority refuses a stop (G3).
		return nil
	}
	if isUnaudited || q.plane.GetLeaderTerm() == 0 || state.Results.FindForActor(change.Actor, change.Key) != nil {
		return nil
	}
	if err := state.CheckHistorySpace(change, len(q.waiters)); err != nil {
		return backlogError{err}
	}
	factor := 1
	if isUrgent(change) {
		factor = urgentChangeFactor
	}
	changes, unauditedBytes := state.Audit.ListAfter(q.auditedSequence.Load())
	// During an upgrade, the state drops the oldest audit records beyond a size that small changes can reach too.
	hasSizeLimit := byteCount > smallChangeBytes || state.IsUpgrading()
	if len(changes) >= factor*maxUnauditedCount ||
		hasSizeLimit && unauditedBytes+q.waitingByteCount >= factor*maxUnauditedBytes {
		return errAuditBacklog
	}
	return nil
}

// retryWhileBacklogged repeats queue while it returns errAuditBacklog, for at most maxBacklogWait.
func retryWhileBacklogged(ctx context.Context, queue func() (*waiter, error)) (*waiter, error) {
	for waitTime := time.Duration(0); ; waitTime += backlogPollInterval {
		pending, err := queue()
		if !errors.Is(err, errAuditBacklog) || waitTime >= maxBacklogWait {
			return pending, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(backlogPollInterval):
		}
	}
}
