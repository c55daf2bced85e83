package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	kWh = units.KilowattHour
	// With three equal regions, initialShare is the least that holds the commitment and 3% outside each.
	commitmentPerSite = 100 * kWh
	initialShare      = 154_500
	initialReserve    = 200 * kWh
	initialFloor      = float64(initialReserve + initialShare)
	ratedPower        = 250 * units.Kilowatt
	selfDischargeW    = 30
	tickInterval      = 100 * time.Millisecond
	runStart          = units.Instant(24 * time.Hour)
)

func getInstant(seconds float64) units.Instant {
	return runStart.Add(time.Duration(seconds * float64(time.Second)).Round(time.Microsecond))
}

// scriptedSite writes the records of a correct site, except where a test intervenes.
type scriptedSite struct {
	hasProxy          bool
	load              units.Watts
	fleet             *scriptedFleet
	id                string
	battery           history.Battery
	batteryTime       units.Instant
	envelope          history.Apply
	bootID, sequence  uint64
	confirmedSequence uint64
	readings          []history.Reading
	readingTime       units.Instant
	leaseEnd          units.Instant
	cutCount          int
	isStopped         bool
}

// scriptedFleet writes the history of three equal regions on virtual time.
type scriptedFleet struct {
	now     units.Instant
	version history.Version
	sites   []*scriptedSite
	run     history.Run
	records []history.Record
}

func newScriptedFleet(regionSize int) *scriptedFleet {
	f := &scriptedFleet{now: getInstant(-1), version: history.Version{1, 1}, run: history.Run{
		Name:             "scripted",
		Start:            runStart,
		ReplicaCount:     3,
		SiteProcessCount: 1,
		Commitment:       units.WattHours(3*regionSize) * commitmentPerSite,
		Settings: history.Settings{
			LargestRegion:      true,
			ChurnMarginPercent: 3,
			SplitFleetPercent:  10,
			SplitRegionPercent: 50,
		},
	}}
	for _, region := range []string{"north", "south", "west"} {
		for index := range regionSize {
			s := &scriptedSite{
				fleet:       f,
				id:          fmt.Sprintf("%s-%d", region, index),
				battery:     history.Battery{ChargeWh: 800_000},
				batteryTime: f.now,
				envelope:    history.Apply{MakerMinimum: 50 * kWh, ClientReserve: initialReserve, Share: initialShare},
			}
			f.sites = append(f.sites, s)
			s.addRecord(history.Record{Member: &history.Member{
				Region:        region,
				Capacity:      1000 * kWh,
				RatedPower:    ratedPower,
				MakerMinimum:  50 * kWh,
				ClientReserve: initialReserve,
			}})
			s.commandBattery(0, 0)
			s.bootController()
			s.applyEnvelope()
		}
	}
	f.advanceTo(1)
	return f
}

func (f *scriptedFleet) getNorth() []*scriptedSite { return f.sites[:len(f.sites)/3] }

func (f *scriptedFleet) getOtherRegions() []*scriptedSite { return f.sites[len(f.sites)/3:] }

func (f *scriptedFleet) addRecord(record history.Record) {
	record.Time = f.now
	f.records = append(f.records, record)
}

func (s *scriptedSite) addRecord(record history.Record) {
	record.Site = s.id
	s.fleet.addRecord(record)
}

func (s *scriptedSite) advanceBattery() {
	now := s.fleet.now
	energy := float64(s.battery.Power) * max(0, min(now, s.battery.Until).Sub(s.batteryTime)).Hours()
	s.battery.ChargeWh -= energy + selfDischargeW*now.Sub(s.batteryTime).Hours()
	s.battery.ChargedWh += max(0, -energy)
	s.battery.DischargedWh += max(0, energy)
	s.batteryTime = now
}

func (s *scriptedSite) recordBattery(event history.BatteryEvent) {
	record := s.battery
	record.DrainW, record.IdleDrainW, record.Event = float64(record.Power+selfDischargeW), selfDischargeW, event
	s.addRecord(history.Record{Battery: &record})
}

func (s *scriptedSite) commandBattery(power units.Watts, timeout time.Duration) {
	s.advanceBattery()
	s.battery.Power, s.battery.Until = power, s.fleet.now.Add(timeout)
	s.recordBattery("")
}

// injectCharge sets the charge. The controller notices one tick later.
func (s *scriptedSite) injectCharge(chargeWh float64) {
	s.advanceBattery()
	s.battery.ChargeWh = chargeWh
	s.recordBattery(history.EventSetCharge)
	s.fleet.advanceTick()
	s.commandBattery(0, 0)
}

func (s *scriptedSite) bootController() {
	s.bootID, s.sequence, s.confirmedSequence, s.leaseEnd = s.bootID+1, 0, 0, 0
	s.addRecord(history.Record{Boot: &history.Boot{BootID: s.bootID, HasProxy: s.hasProxy}})
	s.produceReading()
}

func (s *scriptedSite) produceReading() {
	s.advanceBattery()
	s.sequence, s.readingTime = s.sequence+1, s.fleet.now
	produced := history.Reading{
		BootID:     s.bootID,
		Sequence:   s.sequence,
		Load:       s.load,
		Charge:     units.WattHours(s.battery.ChargeWh),
		MeterEpoch: s.battery.MeterEpoch,
		Charged:    units.WattHours(s.battery.ChargedWh),
		Discharged: units.WattHours(s.battery.DischargedWh),
	}
	s.readings = append(s.readings, produced)
	s.addRecord(history.Record{Reading: &produced})
	if s.cutCount == 0 {
		s.addRecord(
			history.Record{
				Confirmed: &history.Confirmed{BootID: s.bootID, First: s.confirmedSequence + 1, Last: s.sequence},
			},
		)
		s.confirmedSequence = s.sequence
	}
}

// applyEnvelope applies the fleet's current version, if the site is in contact.
func (s *scriptedSite) applyEnvelope() {
	if s.cutCount == 0 {
		s.envelope.Version, s.envelope.AnchorSequence = s.fleet.version, s.sequence
		s.leaseEnd = s.readingTime.Add(27700 * time.Millisecond)
		s.addRecord(history.Record{Apply: new(s.envelope)})
	}
}

func (f *scriptedFleet) advanceTick() {
	f.now = f.now.Add(tickInterval)
	f.version[1]++
	for _, s := range f.sites {
		if s.isStopped {
			continue
		}
		if f.now.Sub(runStart)%(2*time.Second) == 0 {
			s.produceReading()
		}
		if f.now.Sub(runStart)%(5*time.Second) == 0 {
			s.applyEnvelope()
		}
		if f.now == s.leaseEnd {
			s.addRecord(history.Record{Fallback: &history.Fallback{}})
		}
	}
	f.version[1]++
}

func (f *scriptedFleet) advanceTo(seconds float64) {
	for f.now < getInstant(seconds) {
		f.advanceTick()
	}
}

func (f *scriptedFleet) setShares(sites []*scriptedSite, share units.WattHours) {
	f.advanceTick()
	for _, s := range sites {
		s.envelope.Share = share
		s.applyEnvelope()
	}
}

// startFault applies fault to sites and returns the function that undoes it. Sites reconnect one tick after that.
func (f *scriptedFleet) startFault(fault history.Fault, sites ...*scriptedSite) (undoFault func()) {
	fault.Start, fault.AppliedAt = cmp.Or(fault.Start, f.now), f.now
	for _, s := range sites {
		fault.Sites = append(fault.Sites, s.id)
		s.cutCount, s.isStopped = s.cutCount+1, stopsSites(&fault)
	}
	return func() {
		fault.UndoAt, fault.End = f.now, f.now
		f.addRecord(history.Record{Fault: &fault})
		f.advanceTick()
		for _, s := range sites {
			s.cutCount, s.isStopped = s.cutCount-1, false
			if fault.Action == history.KillSites {
				s.bootController()
			}
			s.produceReading()
			s.applyEnvelope()
		}
	}
}

func (f *scriptedFleet) cutSites(sites ...*scriptedSite) (undoFault func()) {
	return f.startFault(history.Fault{Action: history.IsolateSites}, sites...)
}

// sendRequest records a request that is sent one tick from now and answered one tick later.
func (f *scriptedFleet) sendRequest(outcome history.Outcome, r history.Request) *history.Request {
	f.advanceTick()
	r.ScheduledAt, r.SentAt, r.Outcome = f.now, f.now, outcome
	f.advanceTick()
	if outcome == history.Saved {
		r.Version = f.version
	}
	f.addRecord(history.Record{Request: &r})
	return &r
}

func (s *scriptedSite) requestReserve(outcome history.Outcome, reserve units.WattHours) *history.Request {
	r := s.fleet.sendRequest(
		outcome,
		history.Request{Reserve: &history.ReserveChange{Site: s.id, ClientReserve: reserve}},
	)
	if outcome == history.Saved {
		s.envelope.ClientReserve = reserve
		s.applyEnvelope()
	}
	return r
}

func (s *scriptedSite) readSite(read history.Read) {
	read.Kind, read.Site, read.Auxiliary = history.ReadSite, s.id, read.Shown == nil
	s.fleet.sendRequest(history.Answered, history.Request{Read: &read})
}

// placeOrder saves an order and sends its envelopes. It commands no battery.
func (f *scriptedFleet) placeOrder(order history.Order) {
	f.sendRequest(history.Saved, history.Request{Order: &order})
	for _, s := range f.sites {
		s.applyEnvelope()
	}
}

func deliverPower(sites []*scriptedSite, power units.Watts) {
	for _, s := range sites {
		s.commandBattery(power/units.Watts(len(sites)), 5*time.Second)
	}
}

// finishRun ends the run 3 s from now and stores every reading once.
func (f *scriptedFleet) finishRun() {
	f.advanceTo(f.now.Sub(runStart).Seconds() + 3)
	f.run.End, f.run.DrainedAt, f.run.SettledAt = f.now, f.now, f.now
	f.addRecord(history.Record{Run: &f.run})
	for _, s := range f.sites {
		var totals history.EnergyTotals
		for index, stored := range s.readings[1:] {
			if previous := s.readings[index]; previous.MeterEpoch == stored.MeterEpoch {
				totals.Charged += stored.Charged - previous.Charged
				totals.Discharged += stored.Discharged - previous.Discharged
			}
		}
		s.addRecord(history.Record{Stored: &history.Stored{Readings: slices.Clone(s.readings), Totals: &totals}})
	}
}

func (f *scriptedFleet) checkHistory() (*Report, error) {
	if f.run.End == 0 {
		f.finishRun()
	}
	var checker Checker
	for _, record := range f.records {
		checker.Append(record)
	}
	return checker.Check()
}
