package planning

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/klauspost/compress/zstd"

	"zephra.example/zephra/internal/control/round"
)

const (
	// blockTimeout bounds the time for one block, and a Worker's wait for the next request.
	blockTimeout = 2 * time.Minute
	// compressionWindow covers the messages of about 80 sites.
	compressionWindow = 256 << 10
)

// reply answers a passStart with HeldBlocks, and a blockRequest with Plans.
type reply struct {
	// Failure is the text of an error, after which the stream ends.
	Failure    string
	HeldBlocks []int
	Plans      []round.SitePlan
}

// messageStream carries gob values in Zstandard. Each pass has one for each follower.
type messageStream struct {
	connection net.Conn
	compressor *zstd.Encoder
	encoder    *gob.Encoder
	decoder    *gob.Decoder
}

func newMessageStream(connection net.Conn) *messageStream {
	// The options are valid. Without concurrency, neither value starts a goroutine or needs a Close.
	compressor, _ := zstd.NewWriter(connection, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindow), zstd.WithAllLitEntropyCompression(true))
	decompressor, _ := zstd.NewReader(connection, zstd.WithDecoderConcurrency(1))
	return &messageStream{connection, compressor, gob.NewEncoder(compressor), gob.NewDecoder(decompressor)}
}

// sendMessage also starts the timeout for the peer's next message.
func (s *messageStream) sendMessage(message any, timeout time.Duration) error {
	_ = s.connection.SetDeadline(time.Now().Add(timeout)) // After a failure, the write fails too.
	if err := s.encoder.Encode(message); err != nil {
		return err
	}
	return s.compressor.Flush()
}

// ServeStream answers the requests of one pass, until the leader closes connection or ctx ends.
func (w *Worker) ServeStream(ctx context.Context, connection net.Conn) {
	stream := newMessageStream(connection)
	_ = connection.SetDeadline(time.Now().Add(startTimeout)) // After a failure, the read fails too.
	if err := w.answerRequests(ctx, stream); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		_ = stream.sendMessage(reply{Failure: err.Error()}, startTimeout) // The leader also notices the close.
	}
}

func (w *Worker) answerRequests(ctx context.Context, stream *messageStream) error {
	var start passStart
	if err := stream.decoder.Decode(&start); err != nil {
		return err
	}
	pass, heldBlocks, err := w.startPass(ctx, start)
	for answer := (reply{HeldBlocks: heldBlocks}); err == nil; {
		if err := stream.sendMessage(answer, blockTimeout); err != nil {
			return err
		}
		var request blockRequest
		if err := stream.decoder.Decode(&request); err != nil {
			return err
		}
		answer = reply{}
		answer.Plans, err = pass.planBlock(ctx, request)
	}
	return err
}

// remotePass is the blockPlanner of another node's Worker.
type remotePass struct{ stream *messageStream }

// startRemotePass is Worker.startPass at the other end of connection.
func startRemotePass(connection net.Conn, start passStart) (_ blockPlanner, heldBlocks []int, _ error) {
	pass := &remotePass{stream: newMessageStream(connection)}
	answer, err := pass.exchangeMessages(start, 2*startTimeout)
	return pass, answer.HeldBlocks, err
}

func (p *remotePass) exchangeMessages(request any, timeout time.Duration) (answer reply, err error) {
	if err = p.stream.sendMessage(request, timeout); err == nil {
		err = p.stream.decoder.Decode(&answer)
	}
	if err == nil && answer.Failure != "" {
		err = errors.New(answer.Failure)
	}
	return answer, err
}

// planBlock relies on its caller to close the connection when ctx ends.
func (p *remotePass) planBlock(_ context.Context, request blockRequest) ([]round.SitePlan, error) {
	answer, err := p.exchangeMessages(request, blockTimeout)
	if err != nil {
		return nil, err
	}
	if len(answer.Plans) != len(request.Batch.Sites) {
		return nil, fmt.Errorf("received %d plans, expected %d", len(answer.Plans), len(request.Batch.Sites))
	}
	for index := range answer.Plans {
		if plan := &answer.Plans[index]; plan.Steps == nil { // gob omits an empty slice, and nil means no tariff.
			plan.Steps = []round.Step{}
		}
	}
	return answer.Plans, nil
}
