package api

import (
	"cmp"
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func (s *Server) sendSignal(ctx context.Context, input *changeInput[client.SignalValue]) (client.Change, error) {
	body := input.Body
	err := s.checkSoldEnergyOption(body.TakesSoldEnergy)
	if err != nil {
		return client.Change{}, err
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetSignal: &fleet.SignalValue{
		Region: body.Region, Power: body.Power, Source: body.Source, Sequence: body.Sequence,
		Timeout:         cmp.Or(time.Duration(body.TimeoutMS)*time.Millisecond, client.DefaultSignalTimeout),
		TakesSoldEnergy: body.TakesSoldEnergy,
	}})
}

func (s *Server) listSignals(context.Context, *struct{}) (client.SignalList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.SignalList, error) {
		list := client.SignalList{Signals: []client.Signal{}}
		for _, signal := range view.State.Signals {
			if !signal.IsExpired {
				list.Signals = append(list.Signals, client.Signal{
					Region: signal.Region, Power: signal.Power, Actor: signal.Actor,
					StartedAt: signal.StartedAt.Time(), SavedAt: signal.SavedAt.Time(),
					ExpiresAt: signal.GetExpiry().Time(),
				})
			}
		}
		return list, nil
	})
}
