package telemetry

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// batchInterval is the period at which a node sends its batches to the leader.
	batchInterval = 100 * time.Millisecond
	// leaderQueryDelay is the age of an unconfirmed batch from which the node asks the voters who leads.
	leaderQueryDelay = 3 * batchInterval
	// minResendDelay is the delay before the first retransmission to the same leader. Later ones double it.
	minResendDelay = time.Second
	submitTimeout  = 10 * time.Second

	// fullBatchSize is the reading count from which a batch accepts no further submission.
	fullBatchSize = 8192
	// queueCapacity bounds the unconfirmed readings of each priority. Submissions above it are refused.
	queueCapacity = 1 << 19
)

// windowSizes bounds the batches of each priority that are sent and unconfirmed.
var windowSizes = [priorityCount]int{Live: 16, Backlog: 6}

// outbox holds a node's submissions until they are saved. It performs no I/O and reads no clock.
type outbox struct {
	origin units.NodeID
	// lastBatchID starts at a random value, so that no entry of an earlier process confirms a batch.
	lastBatchID uint64
	leader      leadership
	queues      [priorityCount]batchQueue
}

// leadership names a leader and its term. The zero value means that no leader is known.
type leadership struct {
	node units.NodeID
	term uint64
}

type batchQueue struct {
	batches      []*pendingBatch
	readingCount int
}

type pendingBatch struct {
	batchWriter
	id        uint64
	callbacks []func(error)
	createdAt units.Instant
	// hasRecords marks an entry of SaveRecords, which takes no readings. Each caller has at most one.
	hasRecords bool
	// resendAt is zero until the batch is sent, after which its content is fixed.
	resendAt    units.Instant
	resendDelay time.Duration
	recipient   leadership
}

// addSubmission queues readings. done is returned later as a callback of a removed batch.
func (o *outbox) addSubmission(now units.Instant, site units.SiteIndex, priority Priority, readings []Reading, done func(error)) error {
	if err := validateSubmission(site, priority, readings); err != nil {
		return err
	}
	queue := &o.queues[priority]
	if queue.readingCount+len(readings) > queueCapacity {
		return fmt.Errorf("%w: %d readings are unconfirmed", ErrOverloaded, queue.readingCount)
	}
	last := len(queue.batches) - 1
	if last < 0 || queue.batches[last].hasRecords || queue.batches[last].resendAt != 0 || queue.batches[last].readingCount >= fullBatchSize {
		o.lastBatchID++
		writer := newBatchWriter(batchHeader{o.origin, o.lastBatchID, priority})
		queue.batches = append(queue.batches, &pendingBatch{batchWriter: writer, id: o.lastBatchID, createdAt: now})
		last++
	}
	pending := queue.batches[last]
	pending.appendSubmission(site, readings)
	pending.callbacks = append(pending.callbacks, done)
	queue.readingCount += len(readings)
	return nil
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
			case pending.recipient != o.leader:
				pending.recipient, pending.resendDelay = o.leader, minResendDelay
			case now >= pending.resendAt:
				pending.resendDelay *= 2
			default:
				continue
			}
			pending.resendAt = now.Add(pending.resendDelay)
			entries = append(entries, pending.data)
		}
	}
	return entries
}

// needsLeaderQuery reports whether the leader is unknown or late with a confirmation.
func (o *outbox) needsLeaderQuery(now units.Instant) bool {
	return o.leader.node == 0 || slices.ContainsFunc(o.queues[:], func(queue batchQueue) bool {
		return len(queue.batches) > 0 && now.Sub(queue.batches[0].createdAt) >= leaderQueryDelay
	})
}

// confirmBatch removes the batch with id and returns its callbacks.
func (o *outbox) confirmBatch(id uint64) []func(error) {
	return o.removeBatches(func(pending *pendingBatch) bool { return pending.id == id })
}

// expireBatches removes the batches that are older than submitTimeout and returns their callbacks.
func (o *outbox) expireBatches(now units.Instant) []func(error) {
	return o.removeBatches(func(pending *pendingBatch) bool { return now.Sub(pending.createdAt) >= submitTimeout })
}

func (o *outbox) removeBatches(isSelected func(*pendingBatch) bool) []func(error) {
	var callbacks []func(error)
	for priority := range o.queues {
		queue := &o.queues[priority]
		queue.batches = slices.DeleteFunc(queue.batches, func(pending *pendingBatch) bool {
			if !isSelected(pending) {
				return false
			}
			queue.readingCount -= pending.readingCount
			callbacks = append(callbacks, pending.callbacks...)
			return true
		})
	}
	return callbacks
}
