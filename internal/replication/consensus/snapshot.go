package consensus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	snapshotChunkSize = 1 << 20
	// snapshotTimeout limits the transfer of one chunk, not of the whole snapshot.
	snapshotTimeout    = 15 * time.Second
	snapshotRetryDelay = 300 * time.Millisecond
	// minTransferSpeedup is the least ratio of a snapshot's sent bytes to the log that is kept for it, beyond the
	// replica's catch-up limit.
	minTransferSpeedup = 4
)

// snapshotTransfer is the newest transfer to one follower. appliedBytes is applier.appliedBytes at its start.
// sentBytes is nil for an export, which keeps no log.
type snapshotTransfer struct {
	*backgroundJob
	appliedBytes int64
	sentBytes    *atomic.Int64
}

// cancelSlowTransfers bounds the log, which the replica keeps from the start of each running transfer.
func (a *applier) cancelSlowTransfers() {
	limit := int64(a.group.replica.GetCatchUpLimit()) // It reads only the configuration, and needs no lock.
	for _, transfer := range a.snapshotTransfers {
		if transfer.sentBytes != nil &&
			a.appliedBytes-transfer.appliedBytes > limit+transfer.sentBytes.Load()/minTransferSpeedup {
			transfer.cancel()
		}
	}
}

// startSnapshotTransfer sends the current state to message.To. A transfer that is already running
// continues instead, even from an earlier term, and its result is reported for both.
func (a *applier) startSnapshotTransfer(message replica.Message) {
	g, follower := a.group, message.To
	if a.snapshotTransfers[follower].isRunning() {
		return
	}
	snapshot, err := a.openSnapshot(replica.GetSnapshotPosition(message.Raft.Snapshot).Index)
	sentBytes := new(atomic.Int64)
	job := g.startJob(func(ctx context.Context) {
		if err == nil {
			err = errors.Join(g.sendSnapshot(ctx, message, snapshot, sentBytes), snapshot.Close())
		}
	})
	a.snapshotTransfers[follower] = snapshotTransfer{job, a.appliedBytes, sentBytes}
	g.workers.Go(func() {
		<-job.done // The report can cause another request, which must not find this job running.
		if err != nil && g.ctx.Err() == nil {
			g.config.Logger.Warn("snapshot transfer failed", "peer", follower, "error", err)
			time.Sleep(snapshotRetryDelay)
		}
		g.runReplica(func() { g.replica.ReportSnapshot(follower, err == nil) })
	})
}

func (a *applier) openSnapshot(index uint64) (Snapshot, error) {
	if index != a.index {
		// Only a deposed leader that has since restored a snapshot gets here.
		return nil, fmt.Errorf("state index is %d, expected %d", a.index, index)
	}
	return a.machine.OpenSnapshot()
}

// sendSnapshot sends the request, the chunks and an empty chunk, and waits for the acknowledgement.
func (g *Group) sendSnapshot(
	ctx context.Context, message replica.Message, snapshot Snapshot, sentBytes *atomic.Int64,
) error {
	payload, err := encodeMessage(message)
	if err != nil {
		return err
	}
	connection, err := g.config.Transport.OpenStream(ctx, message.To, g.config.Channel)
	if err != nil {
		return err
	}
	return useStream(ctx, connection, func(s *stream) error {
		if err := s.sendValue(streamRequest{Version: protocolVersion, SnapshotMessage: payload}); err != nil {
			return err
		}
		if err := sendChunks(s, countedSnapshot{snapshot, sentBytes}); err != nil {
			return err
		}
		return s.receiveValue(new(bool))
	})
}

// receiveSnapshot restores the state machine first and informs Raft afterwards. A crash between the
// two steps leaves the state ahead of the log, which is harmless.
func (g *Group) receiveSnapshot(s *stream, from units.NodeID, payload []byte) error {
	message, err := decodeMessage(from, payload)
	if err != nil {
		return err
	}
	if message.Raft.GetSnapshot() == nil {
		return fmt.Errorf("the snapshot message from node %d has no metadata", from)
	}
	isAccepted := false
	g.runReplica(func() { isAccepted = g.replica.AcceptsSender(from) })
	if !isAccepted || g.isGateway(from) {
		return fmt.Errorf("node %d sent a snapshot and is not a member", from)
	}
	index, source := replica.GetSnapshotPosition(message.Raft.GetSnapshot()).Index, &chunkReader{stream: s}
	err = g.applier.runBetweenTasks(func() error { return g.applier.restoreSnapshot(index, source) })
	if err != nil {
		err = fmt.Errorf("restore the snapshot at index %d: %w", index, err)
		if logstore.IsDiskFailure(err) {
			g.stop(err) // The leader would otherwise send the snapshot again and again.
		}
		return err
	}
	g.runReplica(func() { g.replica.ReceiveSnapshot(message) })
	return s.sendValue(true)
}

func (a *applier) restoreSnapshot(index uint64, source io.Reader) error {
	a.checkpoint.cancelAndWait()
	if index <= a.index {
		// The replica can discard its log up to index, so the state must be durable that far.
		a.startCheckpoint()
		a.checkpoint.cancelAndWait()
		return context.Cause(a.group.ctx)
	}
	for _, transfer := range a.snapshotTransfers {
		transfer.cancelAndWait()
	}
	if err := a.machine.Restore(index, source); err != nil {
		return err
	}
	a.index, a.checkpointAt, a.bytesSinceCheckpoint = index, time.Now(), 0
	a.group.config.Logger.Info("restored a snapshot", "index", index)
	return nil
}

// sendChunks sends snapshot, followed by an empty chunk as the terminator.
func sendChunks(s *stream, snapshot io.WriterTo) error {
	writer := bufio.NewWriterSize(chunkWriter{s}, snapshotChunkSize)
	if _, err := snapshot.WriteTo(writer); err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return s.sendValue([]byte{})
}

// countedSnapshot adds the bytes that its snapshot writes to byteCount.
type countedSnapshot struct {
	snapshot  io.WriterTo
	byteCount *atomic.Int64
}

func (c countedSnapshot) WriteTo(writer io.Writer) (int64, error) {
	return c.snapshot.WriteTo(io.MultiWriter(writer, c))
}

func (c countedSnapshot) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return len(data), nil
}

type chunkWriter struct{ stream *stream }

func (w chunkWriter) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkSize) {
		if err := w.stream.sendValue(chunk); err != nil {
			return byteCount, err
		}
		byteCount += len(chunk)
	}
	return byteCount, nil
}

// chunkReader reads the output of sendChunks. It returns io.EOF only after the terminator.
type chunkReader struct {
	stream *stream
	chunk  []byte
	err    error
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.chunk) == 0 && r.err == nil {
		r.err = r.stream.receiveValue(&r.chunk)
		if errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		} else if r.err == nil && len(r.chunk) == 0 {
			r.err = io.EOF
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	byteCount := copy(buffer, r.chunk)
	r.chunk = r.chunk[byteCount:]
	return byteCount, nil
}
