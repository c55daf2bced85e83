// Package sampling records the recent series of the fleet's totals, and logs the changes of alarms.
package sampling

import (
	"context"
	"log/slog"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/round"
)

const (
	// Interval is the period of Sampler.RecordSample.
	Interval       = 2 * time.Second
	maxSampleCount = int(time.Hour / Interval)
)

// Sampler records the fleet series and logs the changes of alarms.
type Sampler struct {
	backend      controllog.Backend
	logger       *slog.Logger
	series       sampleBuffer
	loggedAlarms []client.Alarm
}

// NewSampler returns a sampler with an empty series.
func NewSampler(backend controllog.Backend, logger *slog.Logger) *Sampler {
	return &Sampler{backend: backend, logger: logger}
}

// RecordSample samples the present state. It does nothing unless this node leads, and must not run concurrently
// with itself.
func (s *Sampler) RecordSample(ctx context.Context) error {
	if !controllog.IsLeader(s.backend) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, Interval)
	defer cancel()
	alarms, err := controllog.ReadCommittedFleet(ctx, s.backend, func(view *round.View) []client.Alarm {
		s.series.addSample(presenter.NewFleetSample(view))
		return alarming.ListActive(view)
	})
	if err == nil {
		s.logAlarmChanges(alarms)
	}
	return err
}

// logAlarmChanges logs the differences from the previous call.
func (s *Sampler) logAlarmChanges(alarms []client.Alarm) {
	for _, alarm := range alarms {
		if !alarming.Contains(s.loggedAlarms, alarm.Name) {
			s.logger.Warn("alarm raised",
				"alarm", alarm.Name, "severity", alarm.Severity, "detail", alarm.Message, "sites", alarm.SiteIDs)
		}
	}
	for _, alarm := range s.loggedAlarms {
		if !alarming.Contains(alarms, alarm.Name) {
			s.logger.Info("alarm cleared", "alarm", alarm.Name)
		}
	}
	s.loggedAlarms = alarms
}

// ListSamples returns the samples that are later than after, oldest first.
func (s *Sampler) ListSamples(after time.Time) []client.FleetSample {
	return s.series.listSamples(after)
}
