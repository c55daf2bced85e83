package siteruntime

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/buildinfo"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/dialer"
	"zephra.example/zephra/internal/site/siteconfig"
)

// timerResolution lets the sites of a process share wake-ups. A late step is safe, because commands expire (S2).
const timerResolution = units.Instant(10 * time.Millisecond)

// inputWindow is the time from a timer's step at an inverter to the next one. The messages that arrived during the
// step's requests are read in it, so that none waits for more than one step.
const inputWindow = 20 * time.Millisecond

// runner drives one controller.Site and its dialer. It has a permanent goroutine for each connection.
type runner struct {
	process  *Process
	settings siteconfig.Site
	logger   *slog.Logger
	clock    *clock.Clock
	tickets  *auth.TicketStore
	spool    *asyncSpool
	// renewEarly answers wire.Renew.
	renewEarly func()
	// observeEpoch takes the result of each session's handshake.
	observeEpoch func(tls.ConnectionState)
	// recorder is nil without siteconfig.Config.HistoryFile.
	recorder     history.Recorder
	hasDatagrams bool
	// lockedFiles is empty for a simulated battery, which has the lock of its state file.
	lockedFiles []*os.File

	mutex sync.Mutex // guards the fields below; never held while waiting for a node or the spool
	// Exactly one of battery and inverter is set.
	battery  *simulated.Battery
	inverter *sunspec.Driver
	site     *controller.Site
	dialer   *dialer.Dialer
	timer    *time.Timer
	// deadline is the site's deadline for which timer is set, or zero.
	deadline  units.Instant
	isStopped bool
	// stepStartedAt is the host's time at the start of the newest callSite.
	stepStartedAt units.Instant
	// inputWindowEnd is on the host's clock.
	inputWindowEnd units.Instant
}

func startRunner(
	ctx context.Context,
	process *Process,
	settings siteconfig.Site,
	recorder history.Recorder,
	optionalDescriptorCount int,
) (*runner, error) {
	r := &runner{
		process: process, settings: settings, recorder: recorder, logger: process.logger.With("site", settings.ID),
		clock: clock.New(time.Duration(settings.ClockOffsetMillis)*time.Millisecond, settings.ClockDriftPPM),
	}
	r.hasDatagrams = optionalDescriptorCount > 0 && !process.config.DisableDatagrams && settings.Proxy == ""
	if r.hasDatagrams {
		optionalDescriptorCount--
	}
	hasSpare := optionalDescriptorCount > 0 && !process.config.DisableSpare
	credentials, err := auth.LoadCredentials(process.config.CAFile, settings.CertificateFile, settings.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate and key, which --enroll creates: %w", err)
	}
	r.tickets = credentials.NewTicketStore()
	renewal := enrollment.StartRenewal(ctx, process.config.GetEnrollmentSettings(settings), credentials, r.logger)
	r.renewEarly, r.observeEpoch = func() { renewal.RenewEarly(ctx) }, renewal.ObserveEpoch
	if err := r.openSpool(optionalDescriptorCount > 1); err != nil {
		return nil, err
	}

	config := controller.Config{BootID: createBootID(process.clockTag), Spool: r.spool, Record: r.appendRecord}
	config.HasUnreadInput, config.IsRenewalOverdue = r.hasUnreadInput, credentials.IsRenewalOverdue
	witness, isNewDirectory := locateStopWitness(settings, process.config.BatteryStateFile), r.spool.writeOwner != nil
	marker := openStopMarker(settings.DataDirectory, isNewDirectory, witness, r.logger, r.spool.addOperation)
	marker.operatorStopDelay = drawOperatorStopDelay(settings, len(process.config.Sites))
	config.StopMarker = marker
	if err := r.openDevice(&config); err != nil {
		r.releaseLocks()
		return nil, err
	}
	r.callSite(func(now controller.Time) {
		r.site = controller.New(now, config)
		nodeCount := len(process.config.Nodes)
		nodes := &network{runner: r, ctx: ctx, loggedAt: make([]units.Instant, nodeCount+1)}
		nodes.scheduleTicketRefresh()
		r.dialer = dialer.New(now.Instant, dialer.Config{
			SiteID: settings.ID, NodeCount: nodeCount, HasSpare: hasSpare, Site: r.site, Network: nodes,
			HasHandshakeBacklog: process.handshakes.hasBacklog,
			DescribeController:  func() wire.Controller { return describeController(credentials) },
		})
		r.timer = time.AfterFunc(lease.ReportInterval, r.handleTimer)
	})
	return r, nil
}

func describeController(credentials *auth.Credentials) wire.Controller {
	return wire.Controller{
		SoftwareVersion:     wire.SanitizeVersion(buildinfo.Version),
		CertificateExpiry:   uint32(min(credentials.GetExpiry().Unix(), math.MaxUint32)),
		AuthorityGeneration: credentials.GetReplacement().GetGeneration(),
	}
}

// callSite runs call with exclusive access to the site, and then sets the timer to the site's deadline.
func (r *runner) callSite(call func(controller.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	r.stepStartedAt = clock.Now()
	call(r.readTime())
	if deadline := r.dialer.GetDeadline(); deadline != r.deadline {
		r.deadline = deadline
		hostDeadline := max(r.clock.ConvertToHost(deadline), r.inputWindowEnd)
		r.timer.Reset(((hostDeadline/timerResolution + 1) * timerResolution).Sub(clock.Now()))
	}
}

func (r *runner) handleTimer() {
	growStack() // time.AfterFunc starts a goroutine for each call.
	r.callSite(func(now controller.Time) {
		if r.deadline != 0 && now.Instant.Sub(r.deadline) >= lateTimerDelay {
			now = r.readWaitingDatagrams()
		}
		r.deadline = 0
		r.dialer.HandleTimer(now)
		if r.inverter != nil {
			r.inputWindowEnd = clock.Now().Add(inputWindow)
		}
	})
}

func (r *runner) readTime() controller.Time {
	return controller.Time{Instant: r.clock.Now(), UnixMilli: r.clock.ReadWall().UnixMilli()}
}

func (r *runner) appendRecord(record history.Record) {
	if r.recorder != nil {
		record.Time, record.Site = clock.Now(), r.settings.ID
		if record.Boot != nil {
			record.Boot.HasProxy = r.settings.Proxy != "" || r.settings.NodeHost != ""
		}
		if record.Reading != nil {
			record.Reading.StepMillis = record.Time.Sub(r.stepStartedAt).Milliseconds()
		}
		r.recorder.Append(record)
	}
}

// injectFaults has no effect on a site with a real inverter.
func (r *runner) injectFaults(settings siteconfig.Site) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.battery == nil {
		return nil
	}
	r.clock.SetWallOffset(time.Duration(settings.ClockOffsetMillis) * time.Millisecond)
	return r.battery.ApplyEvents(settings.Battery.Events)
}

func (r *runner) stopController() {
	r.mutex.Lock()
	r.isStopped = true
	r.dialer.AnnounceStop(r.readTime())
	r.timer.Stop()
	if r.inverter != nil {
		r.inverter.Close()
		r.releaseLocks()
	}
	r.mutex.Unlock()
	r.spool.completeOperations()
}
