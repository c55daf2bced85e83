package controller

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	testCapacity  = 600 * units.KilowattHour
	testPower     = 300 * units.Kilowatt
	testFloor     = 200 * units.KilowattHour
	testGuardBand = testCapacity/guardBandDivisor + 1
	testClusterID = 7
)

// failer is the part of testing.T that rapid.T also has.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func assertEqual[T comparable](t failer, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func assertInRange[T ~int64 | ~int](t failer, name string, actual, low, high T) {
	t.Helper()
	if actual < low || actual > high {
		t.Fatalf("%s is %v, expected %v to %v", name, actual, low, high)
	}
}

// faultyDevice injects faults between a controller and its battery.
type faultyDevice struct {
	*simulated.Battery
	modifySample  func(*device.Sample)
	modifyCommand func(*device.Command)
	beforeWrite   func() error
}

var errInjected = errors.New("injected fault")

func (d *faultyDevice) ReadSample() (device.Sample, error) {
	sample, err := d.Battery.ReadSample()
	if d.modifySample != nil {
		d.modifySample(&sample)
	}
	return sample, err
}

func (d *faultyDevice) WriteCommand(command device.Command) error {
	if d.beforeWrite != nil {
		if err := d.beforeWrite(); err != nil {
			return err
		}
	}
	if d.modifyCommand != nil {
		d.modifyCommand(&command)
	}
	return d.Battery.WriteCommand(command)
}

type memorySpool struct {
	readings []wire.Reading
	// loads holds the results of LoadBacklog that the site has not received.
	loads []func(Time)
}

func removeRanges(readings []wire.Reading, ranges []wire.SequenceRange) []wire.Reading {
	return slices.DeleteFunc(slices.Clone(readings), func(reading wire.Reading) bool {
		return slices.ContainsFunc(ranges, func(r wire.SequenceRange) bool {
			return r.BootID == reading.BootID && r.First <= reading.Sequence && reading.Sequence <= r.Last
		})
	})
}

func (m *memorySpool) AppendReading(reading wire.Reading) { m.readings = append(m.readings, reading) }

func (m *memorySpool) ConfirmReadings(saved []wire.SequenceRange) {
	m.readings = removeRanges(m.readings, saved)
}

func (m *memorySpool) LoadBacklog(excluded []wire.SequenceRange, done func(Time, []wire.Reading, error)) error {
	readings := removeRanges(m.readings, excluded)
	m.loads = append(m.loads, func(now Time) { done(now, readings[:min(len(readings), 10)], nil) })
	return nil
}

func (m *memorySpool) SetCenter(wire.Center) {}

func (m *memorySpool) IsNearlyFull() bool { return false }

type memoryConnection struct {
	messages    []wire.Message
	abortReason error
	canSuspend  bool
}

func (m *memoryConnection) Send(message wire.Message) { m.messages = append(m.messages, message) }

func (m *memoryConnection) Abort(reason error) { m.abortReason = reason }

func (m *memoryConnection) Suspend(error) bool { return m.canSuspend }

func listMessages[T wire.Message](connection *memoryConnection) []T {
	var matches []T
	for _, message := range connection.messages {
		if match, ok := message.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

// fixture runs a Site and a simulated battery on virtual time, and acts as its node.
type fixture struct {
	t          failer
	now        units.Instant
	battery    *faultyDevice
	spool      *memorySpool
	connection *memoryConnection
	site       *Site
	records    []history.Record
	bootCount  uint64
	version    lease.Version
	// driver, if set, is between the site and battery.
	driver device.Device
	// inverterAddress is that of the server that driver uses.
	inverterAddress string
	socErrorPercent float64
	stopMarker      memoryStopMarker
	// checkpoint is the Config.PreviousReading of the next boot.
	checkpoint *wire.Reading
	// isNodeSilent suppresses the Receipt that otherwise follows each timer.
	isNodeSilent bool
}

func newFixture(t failer, charge units.WattHours) *fixture {
	return newFixtureWithBattery(
		t,
		siteconfig.Battery{Capacity: testCapacity, RatedPower: testPower, InitialCharge: charge},
	)
}

func newFixtureWithBattery(t failer, parameters siteconfig.Battery) *fixture {
	f := &fixture{t: t, now: units.Instant(time.Hour), spool: &memorySpool{}}
	battery, err := simulated.New(simulated.Config{
		Parameters: parameters, Recorder: f,
		Now:           func() units.Instant { return f.now },
		ConvertToTrue: func(instant units.Instant) units.Instant { return instant },
		SaveState:     func(simulated.State) error { return nil },
	}, simulated.State{})
	assertEqual(t, "error", err, nil)
	f.battery = &faultyDevice{Battery: battery}
	f.restartSite()
	return f
}

func (f *fixture) Append(record history.Record) {
	record.Time = f.now
	f.records = append(f.records, record)
}

func (f *fixture) getTime() Time { return Time{Instant: f.now, UnixMilli: int64(f.now) / 1e6} }

func (f *fixture) restartSite() {
	f.bootCount++
	bootID := lease.BootID(f.bootCount * 0x9e3779b97f4a7c15)
	f.site = New(
		f.getTime(),
		Config{
			BootID: bootID, Battery: cmp.Or[device.Device](f.driver, f.battery), Spool: f.spool, Record: f.Append,
			StopMarker:      &f.stopMarker,
			PreviousReading: f.checkpoint, DiscardCheckpoint: func() { f.checkpoint = nil },
		},
	)
	f.connectSite(testClusterID)
}

func (f *fixture) connectSite(clusterID lease.ClusterID) {
	f.site.HandleDisconnect()
	f.connection = &memoryConnection{}
	f.site.StartSession(f.getTime(), f.connection, &wire.Welcome{ClusterID: clusterID, Stamp: f.now}, 0, 0)
}

func (f *fixture) deliverMessage(message wire.Message) { f.site.HandleMessage(f.getTime(), message) }

func (f *fixture) completeLoads() {
	for _, complete := range f.spool.loads {
		complete(f.getTime())
	}
	f.spool.loads = nil
}

func (f *fixture) advanceTime(duration time.Duration) {
	end := f.now.Add(duration)
	for f.site.GetDeadline() <= end {
		f.now = max(f.now, f.site.GetDeadline())
		f.site.HandleTimer(f.getTime())
		if !f.isNodeSilent && f.site.session != nil {
			f.deliverMessage(&wire.Receipt{Stamp: f.now, Saved: f.site.session.upload.listLiveRanges()})
		}
	}
	f.now = max(f.now, end)
}

// getStatus returns the newest Status that the site sent.
func (f *fixture) getStatus() wire.Status {
	for _, message := range slices.Backward(f.connection.messages) {
		switch message := message.(type) {
		case *wire.Status:
			return *message
		case *wire.Report:
			return message.Status
		}
	}
	f.t.Fatalf("the site sent no Status")
	return wire.Status{}
}

func (f *fixture) createEnvelope(floor units.WattHours, setpoint units.Watts) lease.Envelope {
	f.version.Index++
	rated := f.battery.GetNameplate().RatedPower
	return lease.Envelope{
		ClusterID: testClusterID, Version: f.version, Anchor: f.getStatus().Anchor, Duration: lease.Duration,
		Floors: lease.Floors{ClientReserve: floor / 2, Share: floor - floor/2},
		Power:  lease.PowerRange{Min: -rated, Max: rated}, Setpoint: setpoint,
	}
}

func (f *fixture) grantEnvelope(envelope lease.Envelope) wire.Status {
	f.deliverMessage(&wire.Grant{Stamp: f.now, Envelope: envelope})
	return f.getStatus()
}

// renewLease grants the same floor and setpoint at every lease.RenewalInterval of duration.
func (f *fixture) renewLease(floor units.WattHours, setpoint units.Watts, duration time.Duration) {
	for range duration / lease.RenewalInterval {
		f.grantEnvelope(f.createEnvelope(floor, setpoint))
		f.advanceTime(lease.RenewalInterval)
	}
}

func (f *fixture) getTrueCharge() units.WattHours {
	return units.WattHours(f.battery.ComputeState().ChargeWh)
}

func (f *fixture) getTruePower() units.Watts { return f.battery.ComputeState().Power }

// computeMinCharge returns the lowest true charge so far. The charge starts to rise only at a record.
func (f *fixture) computeMinCharge() units.WattHours {
	lowest := f.getTrueCharge()
	for _, record := range f.records {
		if record.Battery != nil {
			lowest = min(lowest, units.WattHours(math.Floor(record.Battery.ChargeWh)))
		}
	}
	return lowest
}
