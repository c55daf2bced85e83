package siteconfig

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidSunSpecSettingsAreRefused(t *testing.T) {
	for message, modify := range map[string]func(*Site){
		"clock_offset_ms is 5":             func(s *Site) { s.ClockOffsetMillis = 5 },
		"clock_drift_ppm is -200":          func(s *Site) { s.ClockDriftPPM = -200 },
		"battery and sunspec":              func(s *Site) { s.Battery.Events = []BatteryEvent{{Action: ActionFail}} },
		"positive_direction is \"\"":       func(s *Site) { s.SunSpec.Meter = &Meter{} },
		"expected another device":          func(s *Site) { s.SunSpec.Solar = &Endpoint{} },
		"both set":                         func(s *Site) { s.Battery.Capacity = 1 },
		`sunspec.address is "b"`:           func(s *Site) { s.SunSpec.Address = "b" },
		"sunspec.efficiency is 90":         func(s *Site) { s.SunSpec.Efficiency = 90 },
		"sunspec.start_delay_ms is 2001":   func(s *Site) { s.SunSpec.StartDelayMillis = 2001 },
		"sunspec.soc_error_percent is -1":  func(s *Site) { s.SunSpec.SoCErrorPercent = new(-1.0) },
		`"a" already uses sunspec.address`: func(s *Site) { s.SunSpec = &SunSpec{Address: "a:502", UnitID: 1} },
	} {
		config, path := Config{Nodes: []string{"node:1"}, CAFile: "ca.pem"}, filepath.Join(t.TempDir(), "site.json")
		for _, id := range []string{"a", "b"} {
			config.Sites = append(
				config.Sites,
				Site{
					ID:              id,
					CertificateFile: id,
					KeyFile:         id,
					DataDirectory:   id,
					SunSpec:         &SunSpec{Address: id + ":502"},
				},
			)
		}
		modify(&config.Sites[1])
		require.NoError(t, Save(path, config))
		_, err := Load(path)
		require.ErrorContains(t, err, message)
	}
}
