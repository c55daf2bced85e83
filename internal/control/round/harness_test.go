package round

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	testRegionCount = 4
	testRegionSize  = 10
	testCapacity    = 600 * units.KilowattHour
	testRatedPower  = 200 * units.Kilowatt
	testCommitment  = 6 * units.MegawattHour
	testStep        = 20 * time.Millisecond
)

// idealSite applies every envelope at once and always has charge.
type idealSite struct {
	status              wire.Status
	reportedAt          units.Instant
	isCut, isRecharging bool
	// downlinkCutAt, if nonzero, is the time from which the site receives nothing.
	downlinkCutAt units.Instant
	// freeEnergy, if nonzero, is the site's charge above its floors.
	freeEnergy units.WattHours
	// isEmpty keeps the site from discharging.
	isEmpty   bool
	roundTrip time.Duration
	// localPower, if nonzero, is the power of an inverter under local control, which follows no setpoint.
	localPower units.Watts
	// maxChargePower, if nonzero, is a setting of the inverter.
	maxChargePower units.Watts
	// ignoresAllowance is set for a controller of an earlier release.
	ignoresAllowance bool
	// gateway, if nonzero, is the site's node in place of the leader.
	gateway units.NodeID
}

// testFleet is one replica that commits its own proposals, and its sites.
type testFleet struct {
	*Engine
	t           *testing.T
	now         units.Instant
	term, index uint64
	sites       []idealSite
	changeCount int
	wallOffset  time.Duration
	outbox      testOutbox

	isHeldLimitedByCharge bool
	// skipsSales leaves the leader with its newest reservation.
	skipsSales bool
	// beforeCommit, if set, receives each command before it is applied at index.
	beforeCommit func(*fleet.Command)
	// dropCommand, if set, receives each command in place of the log, as if the leader had lost its majority.
	dropCommand func(*fleet.Command)
}

func newTestFleet(t *testing.T) *testFleet { return newScaledFleet(t, 1) }

// newScaledFleet multiplies the size of each region, and the commitment, by scale.
func newScaledFleet(t *testing.T, scale int) *testFleet {
	t.Helper()
	f := &testFleet{Engine: NewEngine(contact.NewExchange(1, 1)), t: t, now: units.Instant(time.Hour)}
	f.electLeader()
	var definitions []fleet.SiteDefinition
	for index := range testRegionCount * testRegionSize * scale {
		definitions = append(definitions, fleet.SiteDefinition{
			ID: fmt.Sprint("site-", index), Region: fmt.Sprint("region-", index/testRegionSize/scale),
			Capacity: testCapacity, ClientReserve: testCapacity / 5, RatedPower: testRatedPower,
		})
	}
	f.assertOutcome(fleet.Change{AddSites: definitions}, "")
	f.sites = make([]idealSite, len(definitions))
	f.advanceTime(time.Second)
	f.assertOutcome(
		fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment * units.WattHours(scale))}},
		"",
	)
	f.advanceTime(5 * time.Second)
	return f
}

func (f *testFleet) electLeader() {
	f.term++
	f.StartLeading(f.term, uint32(f.term), f.now)
}

func (f *testFleet) getTime() contact.Time {
	return contact.Time{Now: f.now, Wall: time.Unix(1_800_000_000, int64(f.now)).Add(f.wallOffset)}
}

func (f *testFleet) setCut(siteCount int, isCut bool) {
	for index := range siteCount {
		f.sites[index].isCut = isCut
	}
}

func (f *testFleet) sendStatus(index units.SiteIndex, update func(*wire.Status)) {
	if int(index) >= len(f.sites) || f.sites[index].isCut {
		return
	}
	status := &f.sites[index].status
	update(status)
	status.Sequence++
	status.SampledAt, status.Charge, status.Available = f.now, testCapacity*9/10, lease.PowerRange{
		Min: -testRatedPower,
		Max: testRatedPower,
	}
	if freeEnergy := f.sites[index].freeEnergy; freeEnergy != 0 {
		status.Charge = status.RestLevel + freeEnergy
	}
	status.Available.Min = max(status.Available.Min, -cmp.Or(f.sites[index].maxChargePower, testRatedPower))
	if f.sites[index].isRecharging {
		status.Available.Max = -testRatedPower
	} else if f.sites[index].isEmpty {
		status.Available.Max = 0
	}
	if status.Flags&wire.FlagIslanded != 0 {
		status.Held = 0
	}
	if f.isHeldLimitedByCharge {
		status.Held = min(status.Held, status.Charge)
	}
	status.Statement = newLeaseStatement(status)
	if power := f.sites[index].localPower; power != 0 {
		status.Power, status.Available, status.Statement = power, lease.PowerRange{
			Min: power,
			Max: power,
		}, wire.Statement{}
		status.Statement.Power.Initial = power
		status.Flags, status.Faults = wire.FlagDeviceFault, wire.FaultStopped|wire.FaultLocalControl
	}
	record := contact.StatusRecord{
		Site: index, Status: *status, Node: cmp.Or(f.sites[index].gateway, 1),
		SampledAt: f.now.Add(-f.sites[index].roundTrip), ContactAt: cmp.Or(f.sites[index].downlinkCutAt, f.now),
		ReceivedAt: f.now,
	}
	f.outbox.publishRecord(f.Contacts, record)
}

// testOutbox stands in for the node of all sites.
type testOutbox struct {
	contact.Outbox
	cursor uint64
}

func (o *testOutbox) publishRecord(contacts *contact.Exchange, record contact.StatusRecord) {
	o.AddRecord(&record)
	contacts.Store([]contact.StatusRecord{record})
}

func (o *testOutbox) publishTimeouts(contacts *contact.Exchange, now units.Instant) {
	if o.DetectTimeouts(now) {
		contacts.Store(o.AppendChanges(nil, &o.cursor))
	}
}

// newLeaseStatement states the present power until the lease ends.
func newLeaseStatement(status *wire.Status) (statement wire.Statement) {
	statement.Power.Initial = status.Power
	statement.Power.SetPowerFrom(status.LeaseEnd.Sub(status.SampledAt), 0)
	return statement
}

func (f *testFleet) commitCommand(command *fleet.Command) {
	if f.dropCommand != nil {
		f.dropCommand(command)
		return
	}
	f.index++
	if f.beforeCommit != nil {
		f.beforeCommit(command)
	}
	for _, site := range f.Apply(f.index, f.term, command, f.now).Updated {
		if envelope, exists := f.State.GetEnvelope(1, site); exists {
			f.outbox.RecordEnvelope(site, envelope.Version, f.now)
			if f.sites[site].downlinkCutAt != 0 {
				continue
			}
			f.sendStatus(site, func(status *wire.Status) {
				status.Version, status.LeaseSequence = envelope.Version, envelope.Anchor.Sequence
				status.Held = envelope.Floors.Total()
				status.Mode = wire.ModeLeased
				status.LeaseEnd = lease.ComputeEnd(f.sites[site].reportedAt, envelope.Duration)
				status.Setpoint, status.Power = envelope.Setpoint, envelope.Setpoint
				status.RestLevel = envelope.Floors.Total()
				status.HasAllowance = envelope.Allowance != nil && !f.sites[site].ignoresAllowance
				if status.KeepsAllowance = status.HasAllowance; status.HasAllowance {
					status.Power = envelope.Allowance.Leased.Clamp(status.Power)
				}
				if envelope.GetStopKind() == lease.StopOutOfService {
					status.Limit, status.Power = wire.LimitStopped, 0
				} else if status.HasStop() {
					status.Limit = wire.LimitNone
				}
			})
		}
	}
}

func (f *testFleet) advanceTime(duration time.Duration) {
	for range duration / testStep {
		f.now = f.now.Add(testStep)
		f.outbox.publishTimeouts(f.Contacts, f.now)
		if !f.skipsSales {
			f.runSalesTask(f.getTime())
		}
		plan := f.planWithTasks(f.getTime())
		for _, command := range plan.Commands {
			f.commitCommand(command)
		}
		for index := range units.SiteIndex(len(f.sites)) {
			if plan.ProbeToken != 0 {
				f.sendStatus(index, func(status *wire.Status) { status.ProbeToken = plan.ProbeToken })
			}
			if site := &f.sites[index]; f.now.Sub(site.reportedAt) >= lease.ReportInterval {
				site.reportedAt = f.now
				f.sendStatus(index, func(status *wire.Status) {
					status.Anchor = lease.Anchor{BootID: 1, Sequence: status.Anchor.Sequence + 1}
				})
			}
		}
	}
}

func (f *testFleet) submitChange(change fleet.Change) string {
	f.changeCount++
	if change.Key == "" {
		change.Key = fmt.Sprint("key-", f.changeCount)
	}
	f.Submit(change)
	return change.Key
}

// assertOutcome submits a change and compares its refusal code, which is empty for a saved change.
func (f *testFleet) assertOutcome(change fleet.Change, expected fleet.RefusalCode) *fleet.Result {
	f.t.Helper()
	key := f.submitChange(change)
	for deadline := f.now.Add(3 * time.Second); f.State.Results.Find(key) == nil; f.advanceTime(testStep) {
		if f.now > deadline {
			f.t.Fatalf("change %q has no result after 3 s", key)
		}
	}
	result, actual := f.State.Results.Find(key), fleet.Refusal{}
	if result.Refusal != nil {
		actual = *result.Refusal
	}
	if actual.Code != expected {
		f.t.Fatalf("refusal: expected code %q, actual %+v", expected, actual)
	}
	return result
}

func (f *testFleet) assertPower(siteCount int, expected units.Watts) {
	f.t.Helper()
	var actual units.Watts
	for _, site := range f.sites[:siteCount] {
		if f.now < site.status.LeaseEnd {
			actual += site.status.Power
		}
	}
	if (actual - expected).Abs() > expected.Abs()/200 {
		f.t.Fatalf("power of the first %d sites: expected %d W, actual %d W", siteCount, expected, actual)
	}
}

func (f *testFleet) sumGranted() (total units.WattHours) {
	for _, row := range f.State.Ledger.Rows {
		total += row.Granted
	}
	return total
}

func newReserveChange(percent float64, sites ...string) (change fleet.Change) {
	for _, site := range sites {
		change.SetReserves = append(
			change.SetReserves,
			fleet.ReserveUpdate{Site: site, ClientReserve: &fleet.Amount{Percent: percent}},
		)
	}
	return change
}
