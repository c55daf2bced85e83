package deployment

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"zephra.example/zephra/internal/simulation/process"
)

const relayPollInterval = 100 * time.Millisecond

// CheckRelays returns an error with the first output line of a relay that has exited. The network has then
// failed in a way that no event describes, so the run's history proves nothing.
func (d *Deployment) CheckRelays() error {
	for _, child := range d.relayProcesses {
		if err := child.CheckExit(); err != nil {
			return describeRelayFailure(child, err)
		}
	}
	return nil
}

func describeRelayFailure(child *process.Process, err error) error {
	output, _ := os.ReadFile(child.LogPath) // Without the file, err is the only known cause.
	cause, _, _ := bytes.Cut(output, []byte("\n"))
	return fmt.Errorf("the fault relay failed with output %q: %w", cause, err)
}

// WatchRelays returns a context that also ends when CheckRelays fails, with that error as its cause.
func (d *Deployment) WatchRelays(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(relayPollInterval) {
			if err := d.CheckRelays(); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
