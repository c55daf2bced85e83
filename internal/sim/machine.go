package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/sim/deployment"
	"zephra.example/zephra/internal/sim/load"
	"zephra.example/zephra/internal/sim/scenario"
	"zephra.example/zephra/internal/units"
	"zephra.example/zephra/internal/verify"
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
func (m *Machine) runPart(name string, sites scenario.Machine, run func(*deployment.Deployment, history.Recorder) error) error {
	signal.Ignore(syscall.SIGHUP) // See Run.
	target, err := deployment.Prepare(m.plan.SelectMachine(sites), deployment.Options{
		Executable: m.Executable, Directory: filepath.Join(m.OutputDirectory, name), HistoryDirectory: m.getHistoryDirectory(), Cluster: &m.Cluster,
	})
	if err != nil {
		return err
	}
	defer target.Stop()
	return m.writeHistory(name+history.Extension, func(recorder history.Recorder) error { return run(target, recorder) })
}

// supervisePart is runPart for a part with processes. It probes the reference clock and lasts until ctx
// ends, run fails or a process exits.
func (m *Machine) supervisePart(ctx context.Context, name string, sites scenario.Machine, run func(context.Context, *deployment.Deployment, history.Recorder) error) error {
	return m.runPart(name, sites, func(target *deployment.Deployment, recorder history.Recorder) error {
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return run(groupContext, target, recorder) })
		group.Go(func() error { return waitForExit(groupContext, target) })
		group.Go(func() error {
			return m.writeHistory(name+history.ProbeSuffix, func(probes history.Recorder) error { return m.Collector.RecordProbes(groupContext, probes) })
		})
		if err := group.Wait(); ctx.Err() == nil {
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

// RunSites runs the sites of one site machine, with their initial headroom and their churn, until ctx ends.
func (m *Machine) RunSites(ctx context.Context, machineIndex int) error {
	name := fmt.Sprint("sites_", machineIndex)
	if err := cmp.Or(checkIndex("machine", machineIndex, len(m.SiteMachines)), m.checkUnused(name)); err != nil {
		return err
	}
	lock, err := m.lockOutputDirectory(syscall.LOCK_SH)
	if err != nil {
		return err
	}
	defer lock.Close()
	return m.supervisePart(ctx, name, m.SiteMachines[machineIndex], func(ctx context.Context, target *deployment.Deployment, recorder history.Recorder) error {
		m.Announce(fmt.Sprintf("running %d sites of region %s", len(target.Plan.Sites), m.SiteMachines[machineIndex].Region))
		if err := target.StartSites(ctx); err != nil {
			return err
		}
		start, err := waitForStart(ctx, target, machinePollInterval)
		if err != nil {
			return err
		}
		if _, err := setInitialCharges(ctx, target); err != nil {
			return err
		}
		RunEvents(ctx, target, &load.Operator{Client: target.Client, Recorder: recorder}, start, includeAllEvents)
		return nil
	})
}

// RunCenter runs one voter or gateway until ctx ends. A restart takes dataDirectory as it is, even if it
// is empty, and applies no event. Otherwise dataDirectory receives the logs of a new cluster.
func (m *Machine) RunCenter(ctx context.Context, nodeIndex int, dataDirectory string, isRestart bool) error {
	if err := checkIndex("node", nodeIndex, len(m.Cluster.Nodes)); err != nil {
		return err
	}
	if !isRestart {
		if err := m.Cluster.CopyInitialData(nodeIndex, dataDirectory); err != nil {
			return fmt.Errorf("initialize the data directory (--restart keeps it): %w", err)
		}
	}
	// Each start has its own files, so a replacement machine does not overwrite the upload of its predecessor.
	name := fmt.Sprintf("center_%d_%08x", nodeIndex, rand.Uint32())
	return m.supervisePart(ctx, name, scenario.Machine{}, func(ctx context.Context, target *deployment.Deployment, recorder history.Recorder) error {
		m.Announce(fmt.Sprintf("running node %d of %d", nodeIndex, len(target.Nodes)))
		node := target.Nodes[nodeIndex]
		node.SetDataDirectory(dataDirectory)
		if err := target.StartNode(node); err != nil {
			return err
		}
		var group sync.WaitGroup
		group.Go(func() { recordUsage(ctx, node, recorder) })
		if !isRestart {
			m.runLeaderEvents(ctx, target, nodeIndex, recorder)
		}
		group.Wait()
		return nil
	})
}

// runLeaderEvents applies each fault with a trigger if this node leads when the trigger is armed.
// If the leader were resolved when the trigger fires, its successor could apply the fault again.
func (m *Machine) runLeaderEvents(ctx context.Context, target *deployment.Deployment, nodeIndex int, recorder history.Recorder) {
	start, err := waitForStart(ctx, target, pollInterval)
	if err != nil {
		return
	}
	operator := &load.Operator{Client: target.Nodes[nodeIndex].Client, Recorder: recorder}
	target.Plan.Events, target.Plan.EventSites = slices.Clone(m.plan.Events), make([][]int, len(m.plan.Events))
	for index := range target.Plan.Events {
		target.Plan.Events[index].At -= armingLead
		target.Plan.Events[index].Replica = scenario.Replica(strconv.Itoa(nodeIndex))
	}
	var group sync.WaitGroup
	for eventIndex, event := range target.Plan.Events {
		group.Go(func() {
			if isAppliedByLeader(event) && load.SleepUntil(ctx, start.Add(event.At)) && isLeader(ctx, operator.Client) {
				RunEvents(ctx, target, operator, start, func(index int) bool { return index == eventIndex })
			}
		})
	}
	group.Wait()
}

// RegisterSites waits for every node, adds the fleet, and waits until every site is leased.
func (m *Machine) RegisterSites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupStepTimeout)
	defer cancel()
	return m.runPart("register", scenario.Machine{}, func(target *deployment.Deployment, recorder history.Recorder) error {
		target.Plan = m.plan
		recordMembers(recorder, m.plan)
		m.Announce(fmt.Sprintf("adding %d sites", len(m.plan.Sites)))
		if err := addSites(ctx, target); err != nil {
			return err
		}
		m.Announce("waiting until every site is leased")
		return waitForFleet(ctx, target.Client, checkLeases)
	})
}

// RunLoad sets the commitment, sends the load and the events that are operator requests, and reads back the final state.
func (m *Machine) RunLoad(ctx context.Context) error {
	if err := m.checkUnused("load"); err != nil {
		return err
	}
	return m.runPart("load", scenario.Machine{}, func(target *deployment.Deployment, recorder history.Recorder) error {
		target.Plan = new(*m.plan)
		target.Plan.Outages = nil
		m.Announce(fmt.Sprintf("allocating a commitment of %g MWh", m.plan.CommitmentMWh))
		setupContext, cancel := context.WithTimeout(ctx, setupStepTimeout)
		defer cancel()
		if _, err := target.Client.UpdateSettings(setupContext, newSettingsUpdate(m.plan.Scenario)); err != nil {
			return err
		}
		start, err := waitForStart(setupContext, target, pollInterval)
		if err := cmp.Or(err, saveEconomics(setupContext, target.Client, m.plan.Scenario), target.Client.Connect(setupContext)); err != nil {
			return err
		}
		load.SleepUntil(ctx, start)
		return measureRun(ctx, target, recorder, m.Announce, func(index int) bool { return m.plan.Events[index].Action.IsRequest() })
	})
}

// MarkFault records that the externally injected fault at eventIndex has reached phase. The first phase
// of an event with a replica requires nodeIndexes.
func (m *Machine) MarkFault(eventIndex int, phase history.Phase, nodeIndexes []int) error {
	problems := []error{checkIndex("event", eventIndex, len(m.plan.Events))}
	for _, index := range nodeIndexes {
		problems = append(problems, checkIndex("node", index, len(m.Cluster.Nodes)))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	event, mark := m.plan.Events[eventIndex], &history.Mark{EventIndex: eventIndex, Phase: phase}
	switch isFirst := phase == history.Phases[0]; {
	case !slices.Contains(history.Phases[:], phase):
		return fmt.Errorf("phase is %q, expected one of %v", phase, history.Phases)
	case event.Action.IsRequest() || isAppliedByLeader(event):
		return fmt.Errorf("events[%d] (%s) is applied by the run itself and takes no mark", eventIndex, event.Action)
	case (isFirst && event.Replica != "") != (len(nodeIndexes) > 0):
		return fmt.Errorf("events[%d]: nodes is %v; expected nodes exactly at the start of an event with a replica", eventIndex, nodeIndexes)
	case isFirst:
		mark.Fault = describeEvent(m.plan, &firing{Event: event, siteIndexes: m.plan.EventSites[eventIndex], nodeIndexes: nodeIndexes})
	}
	return m.writeHistory(fmt.Sprintf("mark_%d_%s%s", eventIndex, phase, history.Extension), func(recorder history.Recorder) error {
		recorder.Append(history.Record{Time: clock.Now(), Mark: mark})
		return nil
	})
}

// ServeCollector answers clock probes and receives history files until ctx ends.
func (m *Machine) ServeCollector(ctx context.Context) error {
	if err := os.MkdirAll(m.getHistoryDirectory(), 0o755); err != nil {
		return err
	}
	m.Announce("collecting at " + m.Collector.Address)
	return m.Collector.Serve(ctx, m.getHistoryDirectory())
}

// UploadHistory sends this machine's history to the collector. A running site fills its file in place,
// so a copy of it could have gaps.
func (m *Machine) UploadHistory(ctx context.Context) error {
	lock, err := m.lockOutputDirectory(syscall.LOCK_EX)
	if err != nil {
		return fmt.Errorf("stop zephra sim sites before the upload: %w", err)
	}
	defer lock.Close()
	return m.Collector.UploadHistory(ctx, m.getHistoryDirectory())
}
