package siteruntime

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"zephra.example/zephra/internal/auth"
	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/device/simulated"
	"zephra.example/zephra/internal/enrollment"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/site"
	"zephra.example/zephra/internal/siteconfig"
	"zephra.example/zephra/internal/spool"
)

// runner drives one site.Site. It has a permanent goroutine for each connection.
type runner struct {
	process   *Process
	settings  siteconfig.Site
	logger    *slog.Logger
	clock     *clock.Clock
	tlsConfig *tls.Config
	spool     *asyncSpool
	// mayOpenStandby is true if the process has set a file descriptor aside for a second connection.
	mayOpenStandby bool

	mutex     sync.Mutex // guards the fields below; never held during socket or spool I/O
	battery   *simulated.Battery
	site      *site.Site
	timer     *time.Timer
	isStopped bool
}

func startRunner(ctx context.Context, process *Process, settings siteconfig.Site) (*runner, error) {
	r := &runner{
		process: process, settings: settings, logger: process.logger.With("site", settings.ID),
		clock: clock.New(time.Duration(settings.ClockOffsetMillis)*time.Millisecond, settings.ClockDriftPPM),
	}
	credentials, err := auth.LoadCredentials(process.config.CAFile, settings.CertificateFile, settings.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate and key, which --enroll creates: %w", err)
	}
	r.tlsConfig = credentials.NewClientConfig()
	enrollment.StartRenewal(ctx, process.config, settings, credentials, r.logger)
	store, err := spool.Open(filepath.Join(settings.DataDirectory, "spool"), spoolCapacity)
	if err != nil {
		return nil, err
	}
	r.spool = &asyncSpool{spool: store, diskSlots: process.diskSlots, callSite: r.callSite, logger: r.logger}

	batteryConfig := simulated.Config{SiteID: settings.ID, Parameters: settings.Battery, Now: clock.Now, ConvertToTrue: r.clock.ConvertToHost}
	batteryConfig.ReadWall = r.clock.ReadWall
	if process.history != nil {
		batteryConfig.Recorder = process.history
	}
	if r.battery, err = process.batteries.OpenBattery(batteryConfig); err != nil {
		return nil, err
	}
	r.callSite(func(now site.Time) {
		bootID := lease.BootID(max(rand.Uint64(), 1))
		r.site = site.New(now, site.Config{ID: settings.ID, BootID: bootID, Battery: r.battery, Spool: r.spool, Record: r.appendRecord})
		r.timer = time.AfterFunc(lease.ReportInterval, func() { r.callSite(r.site.HandleTimer) })
	})
	return r, nil
}

// callSite runs call with exclusive access to the site, and then sets the timer to the site's deadline.
func (r *runner) callSite(call func(site.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	call(r.readTime())
	r.timer.Reset(r.clock.ConvertToHost(r.site.GetDeadline()).Sub(clock.Now()))
}

func (r *runner) readTime() site.Time {
	return site.Time{Instant: r.clock.Now(), UnixMilli: r.clock.ReadWall().UnixMilli()}
}

func (r *runner) appendRecord(record history.Record) {
	if r.process.history != nil {
		record.Time, record.Site = clock.Now(), r.settings.ID
		r.process.history.Append(record)
	}
}

func (r *runner) injectFaults(settings siteconfig.Site) error {
	r.clock.SetWallOffset(time.Duration(settings.ClockOffsetMillis) * time.Millisecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.battery.ApplyEvents(settings.Battery.Events)
}

func (r *runner) stopController() {
	r.mutex.Lock()
	r.isStopped = true
	r.timer.Stop()
	r.mutex.Unlock()
	r.spool.queue.waitUntilIdle()
}
