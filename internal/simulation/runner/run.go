// Package runner runs a scenario on real processes and records its history. Run composes the stages
// deployment.Prepare, Launch, load.Generate, RunEvents and Collect. load.Generate and Collect use only
// the operator API.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/simulation/verify"
	"zephra.example/zephra/internal/site/siteconfig"
)

// runnerHistoryName is the history file that Run writes. It also marks a directory as the output of a run.
const runnerHistoryName = "runner" + history.Extension

// Run executes plan with the programs that programs names, and writes the history to outputDirectory/history.
// It calls announce before each stage. An error means that the run could not start, was interrupted or failed
// by itself; failures of the system under test go to the history. No child process remains when it returns.
func Run(
	ctx context.Context, plan *scenario.Setup, programs deployment.Options, outputDirectory string,
	announce func(stage string),
) (err error) {
	// Children inherit this disposition, so a clock step cannot kill one that has no SIGHUP handler yet.
	signal.Ignore(syscall.SIGHUP)
	options, err := resetOutputDirectory(outputDirectory)
	if err != nil {
		return err
	}
	options.Executable, options.ProductDirectory = programs.Executable, programs.ProductDirectory
	options.Tracing = programs.Tracing
	writer, err := history.OpenWriter(filepath.Join(options.HistoryDirectory, runnerHistoryName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	recordMembers(writer, plan)

	announce("writing certificates and configuration")
	target, err := deployment.Prepare(plan, options)
	if err != nil {
		return err
	}
	defer target.Stop()
	ctx, stopWatching := target.WatchRelays(ctx)
	defer stopWatching()
	if err := Launch(ctx, target, announce); err != nil {
		return err
	}
	usageContext, stopUsage := context.WithCancel(ctx)
	var group sync.WaitGroup
	for index, node := range target.Nodes {
		group.Go(func() { recordUsage(usageContext, node, index, readNoTraffic, writer) })
	}
	defer group.Wait()
	defer stopUsage()
	return measureRun(ctx, target, writer, announce, func() error { return nil }, includeAllEvents)
}

func recordMembers(recorder history.Recorder, plan *scenario.Setup) {
	if plan.Fleet.IsSynthetic {
		return
	}
	for _, site := range plan.Sites {
		recorder.Append(history.Record{Time: clock.Now(), Site: site.ID, Member: &history.Member{
			Region:        site.Region,
			Group:         site.Group,
			Capacity:      site.Capacity,
			RatedPower:    site.RatedPower,
			MakerMinimum:  site.MakerMinimum,
			ClientReserve: site.ClientReserve,
		}})
	}
}

// measureRun applies the load and the events that includeEvent accepts, and records the final state and the run.
func measureRun(
	ctx context.Context,
	target *deployment.Deployment,
	recorder history.Recorder,
	announce func(stage string),
	publishStart func() error,
	includeEvent func(index int) bool,
) error {
	plan := target.Plan
	connectClient := func(readClient *client.Client) error { return readClient.Connect(ctx) }
	if err := deployment.ForEach(target.ReadClients, connectClient); err != nil {
		return fmt.Errorf("connect load.reads.clients: %w", err)
	}
	if !load.SleepUntil(ctx, clock.Now().Add(plan.WarmUp)) {
		return context.Cause(ctx)
	}
	status, err := target.Client.GetFleetStatus(ctx)
	if err != nil {
		return err
	}
	operator := &load.Operator{
		Client:      target.Client,
		ReadClients: target.ReadClients,
		Recorder:    recorder,
		Calendar:    target.NewCalendar(),
	}
	run := describeRun(plan, status.Settings)
	if plan.Fleet.IsSynthetic {
		run.Cohorts = plan.Cohorts
	}

	if err := publishStart(); err != nil {
		return err
	}
	announce(fmt.Sprintf("applying the load and %d events for %v", len(plan.Events), plan.Duration))
	run.Start = clock.Now()
	run.StartUnixMilli = operator.Calendar.ReadWall().UnixMilli()
	run.End = run.Start.Add(plan.Duration)
	if needsAlarms(plan) {
		alarmContext, stopAlarms := context.WithCancel(ctx)
		var alarmReader sync.WaitGroup
		alarmReader.Go(func() { recordAlarms(alarmContext, operator) })
		defer alarmReader.Wait()
		defer stopAlarms()
	}
	group, loadContext := errgroup.WithContext(ctx)
	group.Go(func() error { return RunEvents(ctx, target, operator, run.Start, includeEvent) })
	if relay.IsInPrivateNetwork() && !plan.Network.RoutesCuts {
		group.Go(func() error { return measureSiteTraffic(loadContext, run) })
	}
	load.Generate(loadContext, operator, plan, run.Start)
	err = cmp.Or(group.Wait(), context.Cause(ctx))
	if err != nil {
		return cmp.Or(target.CheckRelays(), err)
	}

	announce("waiting for convergence and reading back telemetry")
	nodeContext, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	Collect(ctx, operator, target, run)
	recordFailure(recorder, "convergence", waitUntil(nodeContext, func() error { return checkNodes(ctx, target) }))
	if err := target.CheckRelays(); err != nil {
		return err
	}
	recordFailure(recorder, "process", target.CheckExits())
	if ctx.Err() == nil {
		recorder.Append(history.Record{Time: clock.Now(), Run: run})
	}
	return context.Cause(ctx)
}

func describeRun(plan *scenario.Setup, settings client.Settings) *history.Run {
	return &history.Run{
		Name:             plan.Name,
		Seed:             uint64(plan.Seed),
		ReplicaCount:     plan.Replicas,
		SiteProcessCount: plan.CountSiteProcesses(),
		RoundTrip:        plan.Network.RoundTrip + plan.Network.Jitter,
		HasPlans:         len(plan.Economics) > 0,
		EventCount:       len(plan.Events),
		Commitment:       scenario.ConvertMWh(plan.CommitmentMWh),
		Settings: history.Settings{
			LargestRegion:      settings.Contingency.Mode == client.ContingencyLargestRegion,
			Contingency:        settings.Contingency.Energy,
			ChurnMarginPercent: settings.ChurnMarginPercent,
			SplitFleetPercent:  settings.SplitFleetPercent,
			SplitRegionPercent: settings.SplitRegionPercent,
			DischargeLoss:      1 - siteconfig.DefaultEfficiency,
			CallDuration:       time.Duration(settings.CallDurationMS) * time.Millisecond,
			AllowsCallInSplit:  settings.StandbyCallInSplit,
		},
	}
}

// resetOutputDirectory removes the output of an earlier run. It refuses to remove files that no run wrote.
func resetOutputDirectory(directory string) (options deployment.Options, err error) {
	directory, err = filepath.Abs(directory)
	if err != nil {
		return options, err
	}
	options = deployment.Options{
		Directory:        filepath.Join(directory, "deployment"),
		HistoryDirectory: filepath.Join(directory, verify.HistoryDirectory),
	}
	_, markerError := os.Stat(filepath.Join(options.HistoryDirectory, runnerHistoryName))
	reportPath := filepath.Join(directory, verify.ReportFile)
	for _, path := range []string{reportPath, options.Directory, options.HistoryDirectory} {
		if _, err := os.Lstat(path); err == nil && markerError != nil {
			return options, fmt.Errorf(
				"%s exists and is not the output of an earlier run; choose another output directory",
				path,
			)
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
		recorder.Append(
			history.Record{Time: clock.Now(), Failure: &history.Failure{Promise: promise, Detail: err.Error()}},
		)
	}
}
