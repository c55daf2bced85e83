package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/simulation/verify"
)

const (
	// machinePollInterval is the time between two reads of the fleet status by a machine that waits for the start.
	machinePollInterval = 2 * time.Second
	// startDelay, from the confirmation of the commitment to the measured period, lets every machine see
	// the confirmation and inject its initial headroom.
	startDelay = 8 * time.Second
	// armingLead exceeds the difference between two machines' start times, so a trigger is armed before its rebalance.
	armingLead = 2 * machinePollInterval
)

// Machine runs the parts of a scenario that belong to one of several machines. No machine commands
// another: each derives the start of the measured period from the operator API.
type Machine struct {
	*Bundle
	// Executable is the path of zephra. OutputDirectory is an absolute path, and receives the history and the logs.
	Executable, OutputDirectory string
	// Profiles is deployment.Tracing.Profiles.
	Profiles string
	// Announce is called before each stage.
	Announce func(stage string)
}

func (m *Machine) getHistoryDirectory() string {
	return filepath.Join(m.OutputDirectory, verify.HistoryDirectory)
}

// writeHistory calls write with the history file fileName open.
func (m *Machine) writeHistory(fileName string, write func(history.Recorder) error) error {
	if err := os.MkdirAll(m.getHistoryDirectory(), 0o755); err != nil {
		return err
	}
	writer, err := history.OpenWriter(filepath.Join(m.getHistoryDirectory(), fileName))
	if err != nil {
		return err
	}
	return errors.Join(write(writer), writer.Close())
}

// runPart prepares the given sites and a client of every node, and calls run with the history file of name.
func (m *Machine) runPart(
	name string,
	sites scenario.Machine,
	run func(*deployment.Deployment, history.Recorder) error,
) error {
	signal.Ignore(syscall.SIGHUP) // See Run.
	part := m.plan.SelectMachine(sites)
	if m.HasExternalNetwork {
		part.Network = scenario.Network{}
	}
	target, err := deployment.Prepare(part, deployment.Options{
		Executable:       m.Executable,
		Directory:        filepath.Join(m.OutputDirectory, name),
		HistoryDirectory: m.getHistoryDirectory(),
		Tracing:          deployment.Tracing{IsForced: true, Profiles: m.Profiles},
		Cluster:          &m.Cluster,
	})
	if err != nil {
		return err
	}
	defer target.Stop()
	return m.writeHistory(
		name+history.Extension,
		func(recorder history.Recorder) error { return run(target, recorder) },
	)
}

// supervisePart is runPart for a part with processes. It probes the reference clock and lasts until ctx
// ends, run fails or a process exits.
func (m *Machine) supervisePart(
	ctx context.Context,
	name string,
	sites scenario.Machine,
	run func(context.Context, *deployment.Deployment, history.Recorder) error,
) error {
	return m.runPart(name, sites, func(target *deployment.Deployment, recorder history.Recorder) error {
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return run(groupContext, target, recorder) })
		group.Go(func() error { return waitForExit(groupContext, target) })
		group.Go(func() error {
			return m.writeHistory(
				name+history.ProbeSuffix,
				func(probes history.Recorder) error { return m.Collector.RecordProbes(groupContext, probes) },
			)
		})
		err := group.Wait()
		if ctx.Err() == nil {
			recordFailure(recorder, "process", err)
			return err
		}
		return nil
	})
}

// checkUnused refuses to continue the history and the data of an earlier run.
func (m *Machine) checkUnused(name string) error {
	if _, err := os.Stat(filepath.Join(m.OutputDirectory, name)); err == nil {
		return fmt.Errorf("output directory %s already holds a run of %s", m.OutputDirectory, name)
	}
	return nil
}

// lockOutputDirectory takes a flock of the given mode without waiting. Closing the file releases it.
func (m *Machine) lockOutputDirectory(mode int) (*os.File, error) {
	if err := os.MkdirAll(m.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.Open(m.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), mode|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", m.OutputDirectory, err), directory.Close())
	}
	return directory, nil
}

func checkIndex(name string, index, count int) error {
	if index < 0 || index >= count {
		return fmt.Errorf("%s index is %d, expected 0 to %d", name, index, count-1)
	}
	return nil
}

// waitForStart returns the start of the measured period, which is startDelay ahead.
func waitForStart(ctx context.Context, target *deployment.Deployment, interval time.Duration) (units.Instant, error) {
	err := waitForCommitment(ctx, target, interval)
	return clock.Now().Add(startDelay), err
}

// UploadHistory sends this machine's history to the collector. A running site fills its file in place,
// so a copy of it could have gaps.
func (m *Machine) UploadHistory(ctx context.Context) error {
	lock, err := m.lockOutputDirectory(syscall.LOCK_EX)
	if err != nil {
		return fmt.Errorf("stop zephra sim sites, or a gateway with synthetic sites, before the upload: %w", err)
	}
	defer lock.Close()
	return m.Collector.UploadHistory(ctx, m.getHistoryDirectory())
}
