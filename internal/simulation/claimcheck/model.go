package claimcheck

import (
	"context"
	"fmt"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// stepLength is the time for which each battery's power is constant.
	stepLength = lease.ReportInterval
	// The leader runs up to maxRoundCount rounds at the start of a step, roundInterval apart.
	maxRoundCount = 16
	roundInterval = 6 * time.Millisecond
	// replanInterval is the period of the sites' plans, as in production.
	replanInterval = time.Minute
	loadStep       = 15 * time.Minute
	// pastLoadLength is the time before a run for which the planner has readings.
	pastLoadLength = 8 * 24 * time.Hour
	startInstant   = units.Instant(time.Hour)
)

// origin is the calendar time of step 0.
var origin = time.Date(2027, time.July, 14, 0, 0, 0, 0, time.UTC)

// model is one leader that commits its own proposals, and its sites. It uses only the exported methods of round.
type model struct {
	engine    *round.Engine
	copier    round.ViewCopier
	outbox    contact.Outbox
	replanner economics.Replanner
	sites     []site
	step      int
	now       units.Instant
	logIndex  uint64
	onResult  func(*fleet.Result)
}

func newModel(specs []siteSpec, onResult func(*fleet.Result)) *model {
	m := &model{engine: round.NewEngine(contact.NewExchange(1, 1)), now: startInstant, onResult: onResult}
	m.engine.StartLeading(1, 1, m.now)
	for index := range specs {
		m.sites = append(m.sites, site{siteSpec: &specs[index], chargeWh: specs[index].initialChargeWh})
	}
	return m
}

func convertToTime(step int) fleet.UnixMilli {
	return fleet.UnixMilli(origin.UnixMilli()).Add(time.Duration(step) * stepLength)
}

// convertToStep returns the step that contains at.
func convertToStep(at fleet.UnixMilli) int { return countSteps(at.Time().Sub(origin)) }

func countSteps(duration time.Duration) int { return int(duration / stepLength) }

func (m *model) getTime() contact.Time {
	return contact.Time{Now: m.now, Wall: origin.Add(m.now.Sub(startInstant))}
}

func (m *model) getView() *round.View { return m.engine.GetView(m.getTime()) }

func (m *model) readView(read func(*round.View)) { read(m.getView()) }

func (m *model) readCapability() *capability.Fleet { return round.ReadCapability(m.readView) }

func (m *model) sendStatus(index int) {
	if index >= len(m.engine.State.Sites) {
		return
	}
	s := &m.sites[index]
	s.updateStatus(m.now, s.getLoad(m.getTime().Wall))
	record := contact.StatusRecord{
		Site: units.SiteIndex(index), Status: s.status, Node: 1, SampledAt: m.now, ContactAt: m.now, ReceivedAt: m.now,
	}
	m.outbox.AddRecord(&record)
	m.engine.Contacts.Store([]contact.StatusRecord{record})
}

// startStep sends each site's report, and renews the sites' plans if they are due.
func (m *model) startStep() {
	m.now = startInstant.Add(time.Duration(m.step) * stepLength)
	for index := range m.sites {
		m.sites[index].status.Anchor = lease.Anchor{BootID: 1, Sequence: uint64(m.step) + 1}
		m.sendStatus(index)
	}
	if m.step%countSteps(replanInterval) == setupStepCount/2 {
		inputs := economics.CopyInputs(m.getView(), 0, units.SiteIndex(len(m.sites)))
		plans, err := m.replanner.ComputePlans(context.Background(), inputs, m.readUsage)
		if err != nil {
			panic(fmt.Errorf("compute the sites' plans at step %d: %w", m.step, err))
		}
		m.engine.SetSitePlans(1, plans)
	}
}

// runRounds runs the leader until it has nothing more to do.
func (m *model) runRounds() {
	for range maxRoundCount {
		m.now = m.now.Add(roundInterval)
		isBusy := m.runTasks()
		proposal := m.engine.Plan(m.getTime())
		for _, command := range proposal.Commands {
			isBusy = isBusy || command.Kind != fleet.KindLease
			m.commitCommand(command)
		}
		for index := 0; proposal.ProbeToken != 0 && index < len(m.sites); index++ {
			m.sites[index].status.ProbeToken, isBusy = proposal.ProbeToken, true
			m.sendStatus(index)
		}
		if !isBusy {
			return
		}
	}
}

// runTasks reports whether a task was due.
func (m *model) runTasks() bool {
	sales := m.engine.StartSalesTask(m.getView())
	if sales != nil {
		sales.Run(m.readView)
		m.engine.FinishSalesTask(sales, m.now)
	}
	reserve := m.engine.StartReserveTask(m.now)
	if reserve != nil {
		reserve.Run(m.copier.CopyView(m.readView, m.engine.State))
		m.engine.FinishReserveTask(reserve)
	}
	return sales != nil || reserve != nil
}

func (m *model) commitCommand(command *fleet.Command) {
	m.logIndex++
	effect := m.engine.Apply(m.logIndex, 1, command, m.now)
	for _, index := range effect.Updated {
		if envelope, exists := m.engine.State.GetEnvelope(1, index); exists {
			m.outbox.RecordEnvelope(index, envelope.Version, m.now)
			m.sites[index].applyEnvelope(envelope)
			m.sendStatus(int(index))
		}
	}
	for _, result := range effect.Results {
		m.onResult(result)
	}
}

// finishStep runs the batteries at their power in the middle of the step, and returns their true state.
func (m *model) finishStep() []siteSample {
	m.now = startInstant.Add(time.Duration(m.step)*stepLength + stepLength/2)
	samples := make([]siteSample, len(m.sites))
	for index := range m.sites {
		s := &m.sites[index]
		load := s.getLoad(m.getTime().Wall)
		power, equipment := s.getPower(m.now, load), s.getEquipmentRange(load)
		demand := lease.MeterLimits{Demand: m.engine.State.GetPlan(units.SiteIndex(index)).Demand}
		s.runBattery(power)
		samples[index] = siteSample{
			power: power, equipment: equipment, peakSafePower: applyLimits(demand, equipment, load).Min,
			chargeWh: s.chargeWh, restLevelWh: float64(s.getRestLevel()), floors: s.envelope.Floors,
		}
	}
	m.step++
	return samples
}

// readUsage returns the true past load of a site, as if its battery had been idle.
func (m *model) readUsage(
	index units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
) (intervals []telemetry.IntervalUsage, _ error) {
	const count = int64(telemetry.TotalInterval / lease.ReportInterval)
	first := max(period.FromUnixMilli, origin.Add(-pastLoadLength).UnixMilli())
	for start := first; start < period.ToUnixMilli; start += telemetry.TotalInterval.Milliseconds() {
		load := m.sites[index].getLoad(time.UnixMilli(start))
		usage := telemetry.IntervalUsage{Load: telemetry.LoadSamples{Sum: load * units.Watts(count), Count: count}}
		usage.StartUnixMilli = start
		intervals = append(intervals, usage)
	}
	return intervals, nil
}
