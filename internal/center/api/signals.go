package api

import (
	"cmp"
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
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

// findSignalChange returns the state of the change that actor sent under key, if it is the newest value of a signal.
// Earlier values have no saved result.
func findSignalChange(view *round.View, actor, key string) (_ client.Change, isFound bool) {
	for _, signal := range view.State.Signals {
		if signal.Key == key && signal.Actor == actor && signal.Version != (lease.Version{}) {
			state := client.ChangeState(view.GetSignalProgress(&signal))
			return client.Change{Key: key, State: state, Version: client.Version(signal.Version)}, true
		}
	}
	return client.Change{}, false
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
