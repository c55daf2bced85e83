package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// readLoadStart returns the local time of the first row, or else the error.
func readLoadStart(text, zone string) string {
	options := LoadOptions{Options: Options{Location: mustLoadLocation(zone)}}
	if !strings.Contains(text, "@") {
		text += ",kW|@0,1|@1,2"
	}
	file, err := ReadLoad(strings.NewReader(expandTimes(text)), options)
	if err != nil {
		return err.Error()
	}
	return file.Start.In(options.Location).Format("15:04")
}

func TestFileThatNamesNoOtherZoneKeepsItsLocalTimes(t *testing.T) {
	for zone, texts := range map[string][]string{
		"America/New_York": {
			"Start (UTC-5/-4)", "Central Maine Power time-of-use interval data|Time", "Building A (WEST)|Time",
			"Green Mountain Power usage by hour|Time", "Meter 12 (EAST)|Time", "Local time (DST)",
			"West Campus load by hour|Time", "Pacific time-of-use plan|Time", "Central Valley Foods usage by hour|Time",
			"Time (Eastern)",
			"Time,UTC offset,kW|@0,-240,1|@1,-240,2", "Time,UTC offset,kW|@0,-400,1|@1,-400,2",
			"Eastern Time (GMT-04:00)", "Load by hour at Grand Central|Time", "Export time: 2026-08-01 UTC|Time",
			"All times are local (UTC offset varies)|Time",
		},
		"America/Chicago":   {"Time,UTC offset,kW|@0,-300,1|@1,-300,2"},
		"America/Sao_Paulo": {"Time (BRT)", "Time,UTC offset,kW|@0,-300,1|@1,-300,2"},
		"Asia/Dubai":        {"Time (GST)", "Times in GST|Time"},
		"Asia/Kathmandu":    {"Start (UTC+5.75)", "Start (UTC+5.45)"},
		"Asia/Kolkata":      {"Start (UTC+5.5)", "Start (UTC+5.30)"},
		"Asia/Singapore":    {"Time (SGT)"},
		"Australia/Sydney":  {"Start (UTC+11/UTC+10)"},
		"Europe/London":     {"Start (GMT/GMT+1)"},
	} {
		for _, text := range texts {
			assert.Equal(t, "00:00", readLoadStart(text, zone), text)
		}
	}
}

func TestOtherZoneOrSeasonIsAppliedOrRefused(t *testing.T) {
	const cell = "Eastern Time (GMT-05:00)"
	for expected, texts := range map[string][]string{
		"may mean a fixed UTC offset": {
			cell, "Start New York time (GMT-5)", "Time,Time zone,kW|@0," + cell + ",1|@1," + cell + ",2",
		},
		"is not America/New_York": {
			"Start (UTC+1/+2)", "Start (UTC-4/-3)", "Time (SGT)", "Time (WEST)", "All times are Pacific|Time", "Time (Central)",
			"Pacific Time (US & Canada)|Time", "Time zone: Pacific|Time",
			"Time,UTC offset,kW|@0,-480,1|@1,-480,2", "time_pacific", "Times in Central European Time|Time",
			"Time zone: U.S. Central|Time", "Time zone: Central US|Time", "Time zone: Canada/Pacific|Time",
			"All times listed are Pacific|Time", "Times reported in Pacific|Time", "Times Are Pacific Unless Noted|Time",
			"Times are Central with daylight saving|Time", "Load by hour (Pacific)|Time", "All times West Coast|Time",
			"Schedule (HST)|Time", "Prices (GST)|Time", "Schedule (WEST)|Time", "time_wet",
			"Time zone: Pacific plant time|Time", "Central Maine Power; times in HST|Time",
			"Run date: 2026-08-01 UTC timestamps|Time", "Generation date 2026-08-01 (UTC)|Time",
			"Local times converted to UTC|Time", "Export date 2026-08-01 UTC; delivery hours in CET|Time",
		},
		"03:00":                  {"Times in Mountain Standard Time|Time"},
		"may mean standard time": {"Time (EST)", "Times in EST|Time"},
		"00:00": {
			"Report generated 01/08/2027 2:00 PM Eastern Standard Time|Time",
			"Times are Eastern Standard Time, adjusted for daylight saving|Time",
		},
		"20:00": {
			"Central Maine Power; times in UTC|Time", "Times in UTC (export date 2026-08-01 UTC)|Time",
			"Time,Fuseau,kW|@0,UTC,1|@1,UTC,2",
			"Times in UTC; not local|Time", "Exported 2026-08-01; times in UTC|Time", "Export for 2026-08-01 (UTC)|Time",
		},
		"01:00": {
			"Trading time (UTC-5)", "Starting time (UTC-5)",
			"Start time (GMT-5)", "Trading date (UTC/GMT-5)", "Time EST (UTC-5)", "Local standard time (UTC-5)",
			"Start (Eastern Standard Time)", "All times are Eastern Standard Time (EST)|Time", "Local standard time",
			"Times are in standard time|Local time", "Eastern Standard Time, no daylight saving|Time",
			"Time,Time zone,kW|@0,Eastern Standard Time,1|@1,Eastern Standard Time,2",
		},
	} {
		for _, text := range texts {
			assert.Contains(t, readLoadStart(text, "America/New_York"), expected, text)
		}
	}
}
