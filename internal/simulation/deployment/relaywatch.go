package deployment

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"
)

const relayPollInterval = 100 * time.Millisecond

// CheckRelays returns an error with the first output line of a relay that has exited. The network has then
// failed in a way that no event describes, so the run's history proves nothing.
func (d *Deployment) CheckRelays() error {
	for _, child := range d.relayProcesses {
		if err := child.CheckExit(); err != nil {
			output, _ := os.ReadFile(child.LogPath) // err names the file in any case.
			cause, _, _ := bytes.Cut(output, []byte("\n"))
			return fmt.Errorf("the fault relay failed with output %q: %w", cause, err)
		}
	}
	return nil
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
