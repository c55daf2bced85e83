package tracing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// profileInterval is the length of one CPU profile, and the time between two heap profiles.
	profileInterval = 20 * time.Second
	// A stall of minTracedStall saves an execution trace of at least executionTraceAge, at most once in each
	// profileInterval.
	minTracedStall    = 200 * time.Millisecond
	executionTraceAge = 5 * time.Second
)

var profileKinds = []string{"cpu", "heap", "stalls"}

// CheckProfileKinds returns an error unless list is empty, or a valid value of ProfileVariable.
func CheckProfileKinds(list string) error {
	for kind := range strings.SplitSeq(list, ",") {
		if list != "" && !slices.Contains(profileKinds, kind) {
			return fmt.Errorf("profile kind is %q, expected one of %s", kind, strings.Join(profileKinds, ", "))
		}
	}
	return nil
}

// profiler writes files whose names have the UTC time at which they were opened.
type profiler struct {
	prefix string
	stalls chan struct{}
	cancel context.CancelFunc
	group  errgroup.Group
}

func startProfiler(list, prefix string) (*profiler, error) {
	if err := CheckProfileKinds(list); err != nil {
		return nil, fmt.Errorf("%s: %w", ProfileVariable, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &profiler{prefix: prefix, stalls: make(chan struct{}), cancel: cancel}
	writers := map[string]func(context.Context) error{
		"cpu": p.writeCPUProfiles, "heap": p.writeHeapProfiles, "stalls": p.writeExecutionTraces,
	}
	for kind, write := range writers {
		if slices.Contains(strings.Split(list, ","), kind) {
			p.group.Go(func() error { return write(ctx) })
		}
	}
	return p, nil
}

func (p *profiler) stop() error {
	p.cancel()
	return p.group.Wait()
}

func (p *profiler) handleStall(duration time.Duration) {
	if duration >= minTracedStall {
		select {
		case p.stalls <- struct{}{}:
		default:
		}
	}
}

func (p *profiler) writeFile(suffix string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(p.prefix), 0o755); err != nil {
		return err
	}
	file, err := os.Create(p.prefix + time.Now().UTC().Format("-150405") + suffix)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func waitForInterval(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(profileInterval):
	}
}

func (p *profiler) writeCPUProfiles(ctx context.Context) (err error) {
	for isLast := false; err == nil && !isLast; isLast = ctx.Err() != nil {
		err = p.writeFile(".cpu.pprof", func(output io.Writer) error {
			if err := pprof.StartCPUProfile(output); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
			waitForInterval(ctx)
			return nil
		})
	}
	return err
}

func (p *profiler) writeHeapProfiles(ctx context.Context) (err error) {
	for isLast := false; err == nil && !isLast; isLast = ctx.Err() != nil {
		waitForInterval(ctx)
		err = p.writeFile(".heap.pprof", pprof.WriteHeapProfile)
	}
	return err
}

func (p *profiler) writeExecutionTraces(ctx context.Context) error {
	recorder := trace.NewFlightRecorder(trace.FlightRecorderConfig{MinAge: executionTraceAge})
	err := recorder.Start()
	defer recorder.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-p.stalls:
		}
		err = p.writeFile(".trace", func(output io.Writer) error {
			_, err := recorder.WriteTo(output)
			return err
		})
		waitForInterval(ctx)
	}
	return err
}
