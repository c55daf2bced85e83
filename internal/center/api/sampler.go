package api

import (
	"context"
	"log/slog"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
)

// Sampler records the fleet series and logs the changes of alarms.
type Sampler struct {
	backend      Backend
	logger       *slog.Logger
	series       sampleBuffer
	loggedAlarms []client.Alarm
}

// NewSampler returns a sampler with an empty series.
func NewSampler(backend Backend, logger *slog.Logger) *Sampler {
	return &Sampler{backend: backend, logger: logger}
}

// RecordSample samples the present state. It does nothing unless this node leads, and must not run concurrently
// with itself.
func (s *Sampler) RecordSample(ctx context.Context) error {
	if status, _ := s.backend.WatchStatus(); !status.IsLeader {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, SampleInterval)
	defer cancel()
	alarms, err := readCommittedFleetView(ctx, s.backend, func(view *round.View) ([]client.Alarm, error) {
		s.series.addSample(newFleetSample(view))
		return findAlarms(view), nil
	})
	if err == nil {
		s.logAlarmChanges(alarms)
	}
	return err
}

// logAlarmChanges logs the differences from the previous call.
func (s *Sampler) logAlarmChanges(alarms []client.Alarm) {
	for _, alarm := range alarms {
		if !containsAlarm(s.loggedAlarms, alarm.Name) {
			s.logger.Warn("alarm raised",
				"alarm", alarm.Name, "severity", alarm.Severity, "detail", alarm.Message, "sites", alarm.SiteIDs)
		}
	}
	for _, alarm := range s.loggedAlarms {
		if !containsAlarm(alarms, alarm.Name) {
			s.logger.Info("alarm cleared", "alarm", alarm.Name)
		}
	}
	s.loggedAlarms = alarms
}
