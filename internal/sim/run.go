// Package sim runs a scenario on real processes and records its history. Run composes the stages
// deployment.Prepare, Launch, load.Generate, RunEvents and Collect. load.Generate and Collect use only
// the operator API.
package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/sim/deployment"
	"zephra.example/zephra/internal/sim/load"
	"zephra.example/zephra/internal/sim/scenario"
	"zephra.example/zephra/internal/verify"
)

// runnerHistoryName is the history file that Run writes. It also marks a directory as the output of a run.
const runnerHistoryName = "runner" + history.Extension

// Run executes plan with the zephra program at executable, and writes the history to outputDirectory/history.
// It calls announce before each stage. An error means that the run could not start or was interrupted;
// failures of the system under test go to the history. No child process remains when it returns.
func Run(ctx context.Context, plan *scenario.Plan, executable, outputDirectory string, announce func(stage string)) (err error) {
	// Children inherit this disposition, so a clock step cannot kill one that has no SIGHUP handler yet.
	signal.Ignore(syscall.SIGHUP)
	options, err := resetOutputDirectory(outputDirectory)
	if err != nil {
		return err
	}
	options.Executable = executable
	writer, err := history.OpenWriter(filepath.Join(options.HistoryDirectory, runnerHistoryName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	for _, site := range plan.Sites {
		writer.Append(history.Record{Time: clock.Now(), Site: site.ID, Member: &history.Member{
			Region: site.Region, Capacity: site.Capacity, RatedPower: site.RatedPower, MakerMinimum: site.MakerMinimum, ClientReserve: site.ClientReserve,
		}})
	}

	announce("writing certificates and configuration")
	target, err := deployment.Prepare(plan, options)
	if err != nil {
		return err
	}
	defer target.Stop()
	if err := Launch(ctx, target, announce); err != nil {
		return err
	}
	status, err := target.Client.GetFleetStatus(ctx)
	if err != nil {
		return err
	}
	operator := &load.Operator{Client: target.Client, Recorder: writer, Calendar: target.NewCalendar()}
	run := describeRun(plan, status.Settings)

	announce(fmt.Sprintf("applying the load and %d events for %v", len(plan.Events), plan.Duration))
	runMeasuredPeriod(ctx, target, operator, run)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}

	announce("waiting for convergence and reading back telemetry")
	nodeContext, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	Collect(ctx, operator, plan, run)
	recordFailure(writer, "convergence", waitUntil(nodeContext, func() error { return checkNodes(ctx, target) }))
	recordFailure(writer, "process", target.CheckExits())
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for _, node := range target.Nodes {
		run.Center.MaxRSSMB = max(run.Center.MaxRSSMB, float64(node.GetUsage().MaxRSSBytes)/1e6)
		run.Center.DiskMB = max(run.Center.DiskMB, float64(node.MeasureDiskBytes())/1e6)
	}
	writer.Append(history.Record{Time: clock.Now(), Run: run})
	return nil
}

// runMeasuredPeriod applies the load and the events, and sets Start, End and Center.CPUCores of run.
func runMeasuredPeriod(ctx context.Context, target *deployment.Deployment, operator *load.Operator, run *history.Run) {
	initialCPUTime := sumCenterCPUTime(target)
	run.Start = clock.Now()
	run.End = run.Start.Add(target.Plan.Duration)
	var group sync.WaitGroup
	group.Go(func() { load.Generate(ctx, operator, target.Plan, run.Start) })
	group.Go(func() { RunEvents(ctx, target, operator, run.Start) })
	load.SleepUntil(ctx, run.End)
	run.Center.CPUCores = (sumCenterCPUTime(target) - initialCPUTime).Seconds() / target.Plan.Duration.Seconds()
	group.Wait()
}

func sumCenterCPUTime(target *deployment.Deployment) (total time.Duration) {
	for _, node := range target.Nodes {
		total += node.GetUsage().CPUTime
	}
	return total
}

func describeRun(plan *scenario.Plan, settings client.Settings) *history.Run {
	return &history.Run{
		Name:             plan.Name,
		Seed:             uint64(plan.Seed),
		ReplicaCount:     plan.Replicas,
		SiteProcessCount: len(plan.ProcessSites),
		RoundTrip:        plan.Network.RoundTrip + plan.Network.Jitter,
		Commitment:       scenario.ConvertMWh(plan.CommitmentMWh),
		Settings: history.Settings{
			LargestRegion:      settings.Contingency.Mode == client.ContingencyLargestRegion,
			Contingency:        settings.Contingency.Energy,
			ChurnMarginPercent: settings.ChurnMarginPercent,
			SplitFleetPercent:  settings.SplitFleetPercent,
			SplitRegionPercent: settings.SplitRegionPercent,
		},
	}
}

// resetOutputDirectory removes the output of an earlier run. It refuses to remove files that no run wrote.
func resetOutputDirectory(directory string) (options deployment.Options, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return options, err
	}
	options = deployment.Options{Directory: filepath.Join(directory, "deployment"), HistoryDirectory: filepath.Join(directory, verify.HistoryDirectory)}
	_, markerError := os.Stat(filepath.Join(options.HistoryDirectory, runnerHistoryName))
	for _, path := range []string{filepath.Join(directory, verify.ReportFile), options.Directory, options.HistoryDirectory} {
		if _, err := os.Lstat(path); err == nil && markerError != nil {
			return options, fmt.Errorf("%s exists and is not the output of an earlier run; choose another output directory", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return options, err
		}
	}
	return options, os.MkdirAll(options.HistoryDirectory, 0o755)
}

// recordFailure records err, unless it is nil, as a violation of promise.
func recordFailure(recorder history.Recorder, promise string, err error) {
	if err != nil {
		recorder.Append(history.Record{Time: clock.Now(), Failure: &history.Failure{Promise: promise, Detail: err.Error()}})
	}
}
