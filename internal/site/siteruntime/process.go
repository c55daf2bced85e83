// Package siteruntime runs site controllers on real clocks, disks and sockets.
package siteruntime

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/hugepages"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// sitesPerShard makes it unlikely that two processors need the same history.Shard.
	sitesPerShard = 16
	// minHugePageSiteCount is the number of sites from which the heap exceeds what the TLB covers many times.
	minHugePageSiteCount = 1000
	// diskSlotCount bounds the threads and file descriptors that spools use.
	diskSlotCount = 16
	// maxExtraSocketCount bounds the sockets of attempts beyond one for each site.
	maxExtraSocketCount = 2048
	// reservedDescriptorCount covers the spools, the process's own files and sockets that are being closed.
	reservedDescriptorCount = 256
)

// Process holds the sites of one configuration file and the resources that they share.
type Process struct {
	config    siteconfig.Config
	logger    *slog.Logger
	batteries *simulated.StateFile
	// history is nil without siteconfig.Config.HistoryFile.
	history      *history.MappedWriter
	diskSlots    chan struct{}
	extraSockets *semaphore.Weighted
	handshakes   *handshakeQueue
	clockTag     lease.BootID

	runners map[string]*runner
	cancel  context.CancelFunc
	// stallMonitor runs recordStalls, which must end before history is closed.
	stallMonitor sync.WaitGroup
}

// Start starts all sites of config, which must come from siteconfig.Load.
func Start(config siteconfig.Config, logger *slog.Logger) (*Process, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	extraCount, optionalCount := divideDescriptors(int(min(limit.Cur, math.MaxInt32)), len(config.Sites))
	var batteries *simulated.StateFile
	var err error
	if config.HasSimulatedBattery() {
		batteries, err = simulated.OpenStateFile(config.BatteryStateFile)
		if err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Process{
		config: config, logger: logger, batteries: batteries, runners: map[string]*runner{}, cancel: cancel,
		diskSlots: make(chan struct{}, diskSlotCount), extraSockets: semaphore.NewWeighted(int64(extraCount)),
		handshakes: newHandshakeQueue(runtime.GOMAXPROCS(0)), clockTag: readClockTag(),
	}
	if config.HistoryFile != "" {
		p.history, err = history.OpenMappedWriter(config.HistoryFile)
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
	}
	var recorder history.Recorder
	for index, settings := range config.Sites {
		if p.history != nil && index%sitesPerShard == 0 {
			recorder = p.history.NewShard()
		}
		started, err := startRunner(ctx, p, settings, recorder, (optionalCount+index)/len(config.Sites))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("site %q: %w", settings.ID, err), p.Close())
		}
		p.runners[settings.ID] = started
		if !started.hasDatagrams && !config.DisableDatagrams && settings.Proxy == "" {
			started.recordSocketFailure(fmt.Errorf("the open-file limit of %d leaves no descriptor for it", limit.Cur))
		}
	}
	if len(config.Sites) >= minHugePageSiteCount {
		go hugepages.CollapseHeap(ctx)
	}
	if p.history != nil && len(config.Sites) > 1 {
		p.stallMonitor.Go(func() { recordStalls(ctx, p.history.NewShard(), config.Sites[0].ID, clock.Now) })
	}
	return p, nil
}

// divideDescriptors shares out the file descriptors that remain after one socket for each site.
func divideDescriptors(limit, siteCount int) (extraCount, optionalCount int) {
	freeCount := max(limit-siteCount-reservedDescriptorCount, 0)
	extraCount = min(freeCount/2, maxExtraSocketCount)
	return extraCount, freeCount - extraCount
}

// InjectFaults applies the clock offsets and battery events of config to the running sites.
func (p *Process) InjectFaults(config siteconfig.Config) error {
	var failures []error
	for _, settings := range config.Sites {
		if target, exists := p.runners[settings.ID]; exists {
			failures = append(failures, target.injectFaults(settings))
		} else {
			failures = append(
				failures,
				fmt.Errorf("site %q is not running: adding a site needs a restart", settings.ID),
			)
		}
	}
	return errors.Join(failures...)
}

// Close stops the sites and completes their spool writes. Each battery stops at its command timeout.
func (p *Process) Close() error {
	for _, running := range p.runners {
		running.stopController()
	}
	p.cancel()
	p.stallMonitor.Wait()
	var err error
	if p.history != nil {
		err = p.history.Close()
	}
	if p.batteries != nil {
		err = errors.Join(err, p.batteries.Close())
	}
	return err
}
