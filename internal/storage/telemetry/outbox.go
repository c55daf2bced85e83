package telemetry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// batchInterval is the period at which a node sends its batches to the leader.
	batchInterval = 100 * time.Millisecond
	// liveFillTime is the time for which a small batch of live readings stays open. Each entry costs every
	// voter an fsync, and a site learns the result only with its next report.
	liveFillTime = 5 * batchInterval
	// lateConfirmationDelay is the time after sending from which an unconfirmed batch is late. The node then asks the
	// voters who leads and, if the batch is live, holds its backlogs.
	lateConfirmationDelay = 3 * batchInterval
	// minResendDelay is the delay before the first retransmission to the same leader. Later ones double it.
	minResendDelay = time.Second
	submitTimeout  = 10 * time.Second

	// baseLifetime is the period at which an outbox forgets all bases, and with them the sites that have left.
	baseLifetime = 10 * time.Minute

	// largeBatchSize is the reading count from which a batch of live readings is sent before liveFillTime.
	largeBatchSize = 2048
	// fullBatchSize is the reading count from which a batch accepts no further submission.
	fullBatchSize = 8192
	// queueCapacity bounds the unconfirmed readings of each priority. Submissions above it are refused.
	queueCapacity = 1 << 19
)

// windowSizes bounds the batches of each priority that are sent and unconfirmed.
var windowSizes = [priorityCount]int{Live: 16, Backlog: 2}

// outbox holds a node's submissions until they are saved. It performs no I/O and reads no clock.
type outbox struct {
	origin units.NodeID
	// lastBatchID starts at a random value, so that no entry of an earlier process confirms a batch.
	lastBatchID uint64
	leader      leadership
	queues      [priorityCount]batchQueue
	// allowsCompact is that of the newest confirmation.
	allowsCompact bool
	// bases holds each site's last live reading, which the voters are expected to have as its newest.
	bases         map[units.SiteIndex]*row
	basesExpireAt units.Instant
}

// submission is one call of Service.Submit or Service.SaveRecords that waits for its result.
type submission struct {
	site        units.SiteIndex
	isUnmatched bool
	savedUntil  uint64
	done        Completion
}

// leadership names a leader and its term. The zero value means that no leader is known.
type leadership struct {
	node units.NodeID
	term uint64
}

type batchQueue struct {
	batches      []*pendingBatch
	readingCount int
	// lastSubmissionCount and lastDataSize are those of the newest removed batch, and size the storage of the next.
	lastSubmissionCount, lastDataSize int
}

type pendingBatch struct {
	batchWriter
	id          uint64
	submissions []submission
	createdAt   units.Instant
	// hasRecords marks an entry of SaveRecords, which takes no readings. Each caller has at most one.
	hasRecords bool
	// resendAt and firstSentAt are zero until the batch is sent, after which its content is fixed.
	resendAt, firstSentAt units.Instant
	resendDelay           time.Duration
	recipient             leadership
}

// addSubmission queues readings. done is returned later in a submission of a removed batch.
func (o *outbox) addSubmission(
	now units.Instant,
	site units.SiteIndex,
	priority Priority,
	readings []Reading,
	done Completion,
) error {
	if err := validateSubmission(site, priority, readings); err != nil {
		return err
	}
	queue := &o.queues[priority]
	if queue.readingCount+len(readings) > queueCapacity {
		return fmt.Errorf("%w: %d readings are unconfirmed", ErrOverloaded, queue.readingCount)
	}
	last := len(queue.batches) - 1
	if last < 0 || queue.batches[last].hasRecords || queue.batches[last].resendAt != 0 ||
		queue.batches[last].readingCount >= fullBatchSize {
		o.lastBatchID++
		writer := newBatchWriter(batchHeader{o.origin, o.lastBatchID, priority}, o.allowsCompact)
		writer.data = slices.Grow(writer.data, queue.lastDataSize*9/8)
		queue.batches = append(queue.batches, &pendingBatch{
			batchWriter: writer, id: o.lastBatchID, createdAt: now,
			submissions: make([]submission, 0, queue.lastSubmissionCount*9/8),
		})
		last++
	}
	pending := queue.batches[last]
	if priority == Live && pending.isCompact && len(readings) == 1 {
		o.appendLiveReading(now, &pending.batchWriter, site, readings)
	} else {
		pending.appendSubmission(site, readings)
	}
	pending.submissions = append(pending.submissions, submission{site: site, done: done})
	queue.readingCount += len(readings)
	return nil
}

// appendLiveReading writes the one element of readings, as a successor if it directly follows the site's base.
func (o *outbox) appendLiveReading(now units.Instant, writer *batchWriter, site units.SiteIndex, readings []Reading) {
	if o.bases == nil || now >= o.basesExpireAt {
		o.bases, o.basesExpireAt = make(map[units.SiteIndex]*row, len(o.bases)), now.Add(baseLifetime)
	}
	next, base := newRow(&readings[0]), o.bases[site]
	if base != nil && base[columnBootID] == next[columnBootID] && base[columnSequence]+1 == next[columnSequence] {
		writer.appendSuccessor(site, base, next)
		return
	}
	writer.appendSubmission(site, readings)
	o.bases[site] = new(next)
}

// isLate reports whether the oldest batch has waited for its confirmation for lateConfirmationDelay.
func (q *batchQueue) isLate(now units.Instant) bool {
	return len(q.batches) > 0 && q.batches[0].firstSentAt != 0 &&
		now.Sub(q.batches[0].firstSentAt) >= lateConfirmationDelay
}

// isHeld reports whether an unsent batch waits: a live one for more readings, and a backlog for the voters to keep
// up with the live ones (T3).
func (o *outbox) isHeld(now units.Instant, priority Priority, pending *pendingBatch) bool {
	live := &o.queues[Live]
	if priority == Backlog {
		return live.isLate(now)
	}
	return pending == live.batches[len(live.batches)-1] && !pending.hasRecords &&
		pending.readingCount < largeBatchSize && now.Sub(pending.createdAt) < liveFillTime
}

// collectDue returns the log entries to send to the leader now, live ones first.
func (o *outbox) collectDue(now units.Instant) [][]byte {
	if o.leader.node == 0 {
		return nil
	}
	var entries [][]byte
	for priority, queue := range o.queues {
		for _, pending := range queue.batches[:min(len(queue.batches), windowSizes[priority])] {
			switch {
			case pending.firstSentAt == 0 && o.isHeld(now, Priority(priority), pending):
				continue
			case pending.recipient != o.leader:
				pending.recipient, pending.resendDelay = o.leader, minResendDelay
			case now >= pending.resendAt:
				pending.resendDelay *= 2
			default:
				continue
			}
			pending.resendAt, pending.firstSentAt = now.Add(pending.resendDelay), cmp.Or(pending.firstSentAt, now)
			entries = append(entries, pending.data)
		}
	}
	return entries
}

// needsLeaderQuery reports whether the leader is unknown or late with a confirmation.
func (o *outbox) needsLeaderQuery(now units.Instant) bool {
	return o.leader.node == 0 || o.queues[Live].isLate(now) || o.queues[Backlog].isLate(now)
}

// confirmBatch removes the confirmed batch and returns its submissions.
func (o *outbox) confirmBatch(confirmation message) []submission {
	o.allowsCompact = confirmation.allowsCompact
	submissions := o.removeBatches(func(pending *pendingBatch) bool { return pending.id == confirmation.value })
	for _, index := range confirmation.unmatched {
		if uint64(index) < uint64(len(submissions)) {
			submissions[index].isUnmatched = true
			delete(o.bases, submissions[index].site)
		}
	}
	for _, saved := range confirmation.savedRuns {
		if uint64(saved.submissionIndex) < uint64(len(submissions)) {
			submissions[saved.submissionIndex].savedUntil = uint64(saved.savedUntil)
		}
	}
	return submissions
}

// expireBatches removes the batches that are older than submitTimeout and returns their submissions.
func (o *outbox) expireBatches(now units.Instant) []submission {
	expired := o.removeBatches(func(pending *pendingBatch) bool { return now.Sub(pending.createdAt) >= submitTimeout })
	for _, failed := range expired {
		delete(o.bases, failed.site)
	}
	return expired
}

func (o *outbox) removeBatches(isSelected func(*pendingBatch) bool) []submission {
	var submissions []submission
	for priority := range o.queues {
		queue := &o.queues[priority]
		queue.batches = slices.DeleteFunc(queue.batches, func(pending *pendingBatch) bool {
			if !isSelected(pending) {
				return false
			}
			queue.readingCount -= pending.readingCount
			queue.lastSubmissionCount, queue.lastDataSize = len(pending.submissions), len(pending.data)
			if submissions == nil {
				submissions = pending.submissions
			} else {
				submissions = append(submissions, pending.submissions...)
			}
			return true
		})
	}
	return submissions
}
