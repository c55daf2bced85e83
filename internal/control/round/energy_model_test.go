package round

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	modelStep       = time.Second
	modelEfficiency = 0.95
)

// modelSite applies every envelope at once. Its battery stops at the floor and recharges below it (E7).
type modelSite struct {
	fleet.SiteDefinition
	status     wire.Status
	chargeWh   float64
	exportedWh float64
	reportedAt units.Instant
	isCut      bool
	// isRefilling makes the site recharge at a quarter of its power, as after an island.
	isRefilling bool
	importLimit lease.MeterLimit
	// floors are the enforced ones. With keepsFloors, as under wire.Grant.KeepsFloors, no envelope lowers them.
	floors      lease.Floors
	keepsFloors bool
}

// energyModel runs the leader's logic on batteries with finite charge, fast enough to simulate hours.
type energyModel struct {
	*Engine
	sites            []modelSite
	now              units.Instant
	index            uint64
	requestCount     int
	shareChangeCount int
	wallOffset       time.Duration
	outbox           testOutbox
}

// modelFleet describes sites with a mean capacity of 600 kWh, 2 to 4 hours of duration and client reserves of 10 to
// 30%.
type modelFleet struct {
	siteCounts           []int
	capacitySigma        float64
	minCharge, maxCharge float64
	commitmentPerSite    units.WattHours
}

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

func newEnergyModel(shape modelFleet, random *rand.Rand) *energyModel {
	m := &energyModel{Engine: NewEngine(contact.NewExchange(1, 1)), now: units.Instant(time.Hour)}
	m.StartLeading(1, 1, m.now)
	var definitions []fleet.SiteDefinition
	for region, siteCount := range shape.siteCounts {
		for range siteCount {
			scale := math.Exp(shape.capacitySigma * (random.NormFloat64() - shape.capacitySigma/2))
			capacity := float64(testCapacity) * scale
			capacity = max(capacity, float64(units.KilowattHour))
			definition := fleet.SiteDefinition{
				ID: fmt.Sprint(
					"site-",
					len(definitions),
				),
				Region:        fmt.Sprint("region-", region),
				Capacity:      units.WattHours(capacity),
				ClientReserve: units.WattHours(capacity * drawUniform(random, 0.1, 0.3)),
				RatedPower:    units.Watts(capacity / drawUniform(random, 2, 4)),
			}
			definitions = append(definitions, definition)
			m.sites = append(
				m.sites,
				modelSite{
					SiteDefinition: definition,
					chargeWh:       capacity * drawUniform(random, shape.minCharge, shape.maxCharge),
				},
			)
		}
	}
	m.submitChange(fleet.Change{AddSites: definitions})
	for step := range 10 {
		m.runStep()
		if step == 3 {
			m.submitChange(
				fleet.Change{
					SetSettings: &fleet.SettingsUpdate{
						Commitment: new(shape.commitmentPerSite * units.WattHours(len(m.sites))),
					},
				},
			)
		}
	}
	return m
}

func (m *energyModel) submitChange(change fleet.Change) {
	m.requestCount++
	change.Key = fmt.Sprint("key-", m.requestCount)
	m.Submit(change)
}

func (m *energyModel) placeOrder(power units.Watts) {
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
}

func (m *energyModel) setRegionCut(region int, isCut bool) {
	for index := range m.sites {
		if m.State.Ledger.Rows[index].Region == region {
			m.sites[index].isCut = isCut
		}
	}
}

// updateStatus limits the power to what the battery can sustain for 4 s.
func (s *modelSite) updateStatus(now units.Instant) {
	status, guardBand := &s.status, s.Capacity/4000
	getLimit := func(distance units.WattHours) units.Watts {
		return min(max(distance, 0).Over(4*time.Second), s.RatedPower)
	}
	status.Charge = units.WattHours(s.chargeWh)
	status.Held = max(0, min(status.Charge-guardBand, status.RestLevel-2*guardBand))
	status.Available = lease.PowerRange{
		Min: -getLimit(s.Capacity - status.Charge),
		Max: getLimit(status.Charge - status.RestLevel),
	}
	if s.importLimit.IsSet {
		status.Available.Min = max(status.Available.Min, -s.importLimit.Power)
	}
	if status.Charge < status.RestLevel-guardBand {
		status.Available.Max = status.Available.Min
		if s.isRefilling {
			status.Available.Max /= 4
		}
	}
	status.Power = status.Available.Clamp(status.Setpoint)
	if now >= status.LeaseEnd {
		status.Power = status.Available.Clamp(0)
	}
}

func (m *energyModel) sendStatus(index units.SiteIndex) {
	site := &m.sites[index]
	site.updateStatus(m.now)
	if !site.isCut {
		site.status.Sequence, site.status.SampledAt = site.status.Sequence+1, m.now
		site.status.Statement = newLeaseStatement(&site.status)
		m.outbox.publishRecord(m.Contacts, contact.StatusRecord{
			Site: index, Status: site.status, Node: 1, SampledAt: m.now, ContactAt: m.now, ReceivedAt: m.now,
		})
	}
}

func (m *energyModel) getTime() contact.Time {
	return contact.Time{Now: m.now, Wall: time.Unix(1_800_000_000, int64(m.now)).Add(m.wallOffset)}
}

// runStep plans twice, so that dispatch corrects for new floors, and then integrates power over modelStep.
func (m *energyModel) runStep() {
	end := m.now.Add(modelStep)
	for range 2 {
		m.now = m.now.Add(testStep)
		m.outbox.publishTimeouts(m.Contacts, m.now)
		m.answerSupplyCheck(m.getTime(), m.isSiteCut)
		m.runSalesTask(m.getTime())
		plan := m.planWithTasks(m.getTime())
		for _, command := range plan.Commands {
			m.commitCommand(command)
		}
		if task := m.leader.tasks.finished; task != nil && task.hasEvidence() { // It has waited for the quorum.
			later := m.Plan(m.getTime())
			for _, command := range later.Commands {
				m.commitCommand(command)
			}
			plan.ProbeToken = max(plan.ProbeToken, later.ProbeToken)
		}
		for index := 0; plan.ProbeToken != 0 && index < len(m.sites); index++ {
			m.sites[index].status.ProbeToken = plan.ProbeToken
		}
	}
	m.now = end
	for index := range units.SiteIndex(len(m.sites)) {
		site := &m.sites[index]
		energyWh := float64(site.status.Power) * modelStep.Hours()
		site.chargeWh -= max(energyWh/modelEfficiency, energyWh*modelEfficiency)
		site.exportedWh += energyWh
		site.chargeWh -= float64(site.status.SelfDischarge) * modelStep.Hours()
		if !site.isCut {
			site.status.Anchor, site.reportedAt = lease.Anchor{
				BootID:   1,
				Sequence: site.status.Anchor.Sequence + 1,
			}, m.now
		}
		m.sendStatus(index)
	}
}

func (m *energyModel) runFor(duration time.Duration) {
	for range duration / modelStep {
		m.runStep()
	}
}

func (m *energyModel) commitCommand(command *fleet.Command) {
	m.index++
	m.shareChangeCount += len(command.Shares)
	for _, index := range m.Apply(m.index, 1, command, m.now).Updated {
		site := &m.sites[index]
		m.outbox.RecordEnvelope(index, m.State.Version, m.now)
		if envelope, exists := m.State.GetEnvelope(1, index); exists && !site.isCut {
			status := &site.status
			status.Version, status.LeaseSequence = envelope.Version, envelope.Anchor.Sequence
			status.Setpoint = envelope.Setpoint
			status.Mode, status.LeaseEnd = wire.ModeLeased, lease.ComputeEnd(site.reportedAt, envelope.Duration)
			site.applyFloors(envelope.Floors)
			m.sendStatus(index)
		}
	}
}

func (s *modelSite) applyFloors(saved lease.Floors) {
	floors := saved
	if s.keepsFloors {
		floors.ClientReserve = max(floors.ClientReserve, s.floors.ClientReserve)
		floors.Share = max(floors.Share, s.floors.Share)
	}
	s.floors, s.status.KeepsFloors = floors, floors != saved
	s.status.RestLevel = floors.Total() + 2*(s.Capacity/4000)
	if s.status.KeptShareOffset = 0; s.status.KeepsFloors {
		s.status.KeptShareOffset = floors.Accounting.GetShareOffset(floors.Base())
	}
}

// sumPower returns the sum of getPower over all sites.
func (m *energyModel) sumPower(getPower func(*modelSite) units.Watts) (sum units.Watts) {
	for index := range m.sites {
		sum += getPower(&m.sites[index])
	}
	return sum
}

func (s *modelSite) getPower() units.Watts       { return s.status.Power }
func (s *modelSite) getRatedPower() units.Watts  { return s.RatedPower }
func (s *modelSite) getForcedPower() units.Watts { return max(0, -s.status.Available.Max) }
