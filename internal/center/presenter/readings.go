package presenter

import (
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// maxUnixMilli is the end of the year 9999, the last time that RFC 3339 can express.
const maxUnixMilli = 253_402_300_799_999

var (
	modeNames  = map[wire.Mode]string{wire.ModeHold: "hold", wire.ModeLeased: "leased", wire.ModeFallback: "fallback"}
	limitNames = [...]string{
		wire.LimitNone:          "none",
		wire.LimitFloor:         "floor",
		wire.LimitRecharge:      "recharge",
		wire.LimitFull:          "full",
		wire.LimitPower:         "power",
		wire.LimitUnknownCharge: "unknown_charge",
		wire.LimitNoLease:       "no_lease",
		wire.LimitImport:        "import",
		wire.LimitExport:        "export",
		wire.LimitDemand:        "demand",
		wire.LimitNoContact:     "no_contact",
		wire.LimitDevice:        "device",
		wire.LimitUnknownLoad:   "unknown_load",
		wire.LimitIsland:        "island",
		wire.LimitStopping:      "stopping",
		wire.LimitStopped:       "stopped",
		wire.LimitOperatorStop:  "operator_stop",
		wire.LimitAllowance:     "allowance",
		"other",
	}
	flagNames = []struct {
		flag wire.Flags
		name string
	}{
		{wire.FlagChargeInvalid, "charge_invalid"},
		{wire.FlagMeterInvalid, "meter_invalid"},
		{wire.FlagSpoolNearlyFull, "spool_nearly_full"},
		{wire.FlagDeviceFault, "device_fault"},
		{wire.FlagTimeEstimated, "time_estimated"},
		{wire.FlagLoadUnknown, "load_unknown"},
		{wire.FlagIslanded, "islanded"},
		{wire.FlagRefilling, "refilling"},
	}
)

// getLimitIndex returns the index of limit in limitNames. A limit that a newer site added maps to "other".
func getLimitIndex(limit wire.Limit) int { return min(int(limit), len(limitNames)-1) }

func convertFlags(flags wire.Flags) (names []string) {
	for _, entry := range flagNames {
		if flags&entry.flag != 0 {
			names = append(names, entry.name)
		}
	}
	return names
}

// ConvertUnixMilli clamps the value, so that one site with a broken clock cannot make a response unencodable.
func ConvertUnixMilli(unixMilli int64) time.Time {
	return time.UnixMilli(min(max(unixMilli, 0), maxUnixMilli)).UTC()
}

// describeAge returns the timestamp and staleness of data that has the given age at now.
// It rounds the staleness up, so that it is never understated (T4).
func describeAge(now time.Time, age time.Duration) (timestamp time.Time, stalenessMS int64) {
	return ConvertUnixMilli(now.Add(-age).UnixMilli()), max(age, 0).Milliseconds() + 1
}

func newFreshness(now time.Time, age time.Duration, siteUnixMilli int64) client.Freshness {
	timestamp, stalenessMS := describeAge(now, age)
	return client.Freshness{
		Timestamp:     timestamp,
		SiteTimestamp: ConvertUnixMilli(siteUnixMilli),
		StalenessMS:   stalenessMS,
	}
}

// ConvertLiveReading returns nil unless the site has a status with a known age.
func ConvertLiveReading(view *round.View, site units.SiteIndex) *client.LiveReading {
	record := &view.Records[site]
	if !record.IsKnown() || record.IsUndated {
		return nil
	}
	status := &record.Status
	return &client.LiveReading{
		Freshness: newFreshness(view.Time, view.Now.Sub(record.SampledAt), status.SiteUnixMilli),
		BootID:    uint64(status.Anchor.BootID), Sequence: status.Anchor.Sequence,
		Charge: status.Charge, Power: status.Power + status.BackupPower, Load: status.Load,
		Equipment: convertEquipment(view, site), Level: convertChargeLevel(view, site),
		Mode: modeNames[status.Mode], Limit: limitNames[getLimitIndex(status.Limit)], Flags: convertFlags(status.Flags),
		Applied: client.Version(status.Version),
	}
}

// ReadingConverter dates the stored readings of one site. It stays valid after its view.
type ReadingConverter struct {
	record    contact.StatusRecord
	now       units.Instant
	fleetTime time.Time
	calendar  fleet.Calendar
	readAt    time.Time
}

// NewReadingConverter copies a site's live status and the clocks of view. readAt must not be later than the view, so
// that staleness is never understated.
func NewReadingConverter(view *round.View, site units.SiteIndex, readAt time.Time) ReadingConverter {
	return ReadingConverter{
		record: view.Records[site], now: view.Now, fleetTime: view.Time, calendar: view.State.Calendar, readAt: readAt,
	}
}

// ConvertStoredReading returns reading with its present staleness.
func (c *ReadingConverter) ConvertStoredReading(reading telemetry.Reading) client.Reading {
	elapsed := time.Since(c.readAt)
	now := c.fleetTime.Add(elapsed)
	calendarAge := now.Sub(ConvertUnixMilli(reading.CorrectedUnixMilli))
	freshness := newFreshness(now, calendarAge, reading.SiteUnixMilli)
	freshness.StalenessMS = client.UnknownStalenessMS
	calendarAge += c.calendar.BoundRepeatedTime(fleet.UnixMilli(reading.CorrectedUnixMilli))
	if age, isBounded := c.record.BoundReadingAge(&reading.Reading, calendarAge, c.now.Add(elapsed)); isBounded {
		_, freshness.StalenessMS = describeAge(now, age)
	}
	return client.Reading{
		Freshness: freshness,
		BootID:    uint64(reading.BootID), Sequence: reading.Sequence,
		Charge: reading.Charge, Power: reading.Power, Load: reading.Load,
		MeterEpoch: reading.MeterEpoch, Charged: reading.Charged, Discharged: reading.Discharged,
		Flags: convertFlags(reading.Flags),
	}
}
