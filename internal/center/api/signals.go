package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

const outdatedValueWarning = "the value is not applied, because its source sent a higher sequence within the last " +
	"minute; a sender that restarts its numbers needs a new source"

func (s *Server) sendSignal(ctx context.Context, input *changeInput[client.SignalValue]) (client.Change, error) {
	body := input.Body
	err := s.checkSoldEnergyOption(body.TakesSoldEnergy)
	if body.Award != "" && body.TakesSoldEnergy {
		err = newFinalRefusal(
			client.CodeInvalid,
			"take_sold_energy does not apply to an award, which has its own energy",
		)
	}
	if err != nil {
		return client.Change{}, err
	}
	// The Go client numbers each call anew, also one that repeats a key.
	unnumbered := body
	unnumbered.Source, unnumbered.Sequence = "", 0
	ctx = withFingerprint(ctx, fleet.OperationStartSignal, unnumbered)
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, SetSignal: &fleet.SignalValue{
		Region: body.Region, Power: body.Power, Source: body.Source, Sequence: body.Sequence,
		Timeout:         cmp.Or(time.Duration(body.TimeoutMS)*time.Millisecond, client.DefaultSignalTimeout),
		TakesSoldEnergy: body.TakesSoldEnergy, Award: body.Award,
	}})
	if err == nil && change.State != client.StateSuperseded && !body.TakesSoldEnergy && body.Award == "" {
		change.Warnings = presenter.AppendText(change.Warnings, s.describeCurtailment(ctx, body.Region, body.Power))
	}
	return change, err
}

// describeCurtailment says when sold energy will curtail the saved value of the signal of region. It returns "" if the
// value expires first, or if it exceeds the rated power, which has its own warning.
func (s *Server) describeCurtailment(ctx context.Context, region string, power client.Watts) string {
	var scope int
	var hasPromisedEnergy bool
	s.backend.ReadApplied(func(view *round.View) {
		scope, _ = view.State.FindScope(region)
		if view.State.HasSoldEnergy() {
			excessWarnings, _ := checkSignalPower(view, &fleet.SignalValue{Region: region, Power: power})
			hasPromisedEnergy = len(excessWarnings) == 0
		}
	})
	if !hasPromisedEnergy {
		return ""
	}
	warning, isChecked := runEstimate(ctx, s, func() string { return s.estimateCurtailment(scope) })
	if !isChecked {
		return "the leader was too busy to check whether open schedules curtail this value"
	}
	return warning
}

// estimateCurtailment returns "" unless sales curtail the signal of scope. It needs capabilityLimiter.estimates.
func (s *Server) estimateCurtailment(scope int) string {
	duration, isCurtailed := s.capabilityLimiter.readEstimateInputs(s.backend).EstimateSignal(scope)
	if !isCurtailed {
		return ""
	}
	return fmt.Sprintf(
		"the value will be curtailed after %s, because %s",
		duration.Truncate(time.Second),
		presenter.SoldEnergyReason,
	)
}

// findSignal returns the signal whose newest value actor sent under key, or nil.
func findSignal(view *round.View, actor, key string) *fleet.Signal {
	for _, signal := range view.State.Signals {
		if signal.Key == key && signal.Actor == actor && signal.Version != (lease.Version{}) {
			return &signal
		}
	}
	return nil
}

func (s *Server) listSignals(context.Context, *struct{}) (client.SignalList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.SignalList, error) {
		list := client.SignalList{Signals: []client.Signal{}}
		for _, signal := range view.State.Signals {
			if !signal.IsExpired {
				list.Signals = append(list.Signals, client.Signal{
					Region: view.State.GetScopePath(
						signal.Scope,
					),
					Award:     signal.Award,
					Power:     signal.Power,
					Actor:     signal.Actor,
					StartedAt: signal.StartedAt.Time(),
					SavedAt:   signal.SavedAt.Time(),
					ExpiresAt: signal.GetExpiry().Time(),
				})
			}
		}
		return list, nil
	})
}
