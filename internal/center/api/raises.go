package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func (s *Server) registerRaises(api huma.API) {
	const path = "/v1/reserve-raises"
	registerOperation(api, http.MethodGet, path, "list-reserve-raises", "Progress of temporary raises", s.listRaises)
	registerOperation(api, http.MethodPost, path, "start-reserve-raise", "Raise reserves temporarily", s.startRaise)
	registerOperation(api, http.MethodDelete, path+"/{raise_id}", "end-reserve-raise", "End a raise early", s.endRaise)
}

func (s *Server) startRaise(
	ctx context.Context, input *changeInput[client.ReserveRaiseRequest],
) (client.Change, error) {
	body := input.Body
	if (body.Reserve == 0) == (body.ReservePercent == 0) {
		return client.Change{}, newFinalRefusal(client.CodeInvalid,
			"reserve_wh is %d and reserve_percent is %g, expected exactly one above 0",
			body.Reserve, body.ReservePercent)
	}
	readyBy, readyByErr := parseOptionalTime("ready_by", body.ReadyBy)
	until, untilErr := parseOptionalTime("until", body.Until)
	if err := cmp.Or(readyByErr, untilErr); err != nil {
		return client.Change{}, err
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, StartRaise: &fleet.RaiseRequest{
		Sites: body.SiteIDs, Region: body.Region, ReadyBy: readyBy, Until: until,
		Reserve: fleet.Amount{Energy: body.Reserve, Percent: body.ReservePercent},
	}})
}

type endRaiseInput struct {
	ChangeHeaders
	RaiseID fleet.RaiseID `path:"raise_id" minimum:"1"`
}

func (s *Server) endRaise(ctx context.Context, input *endRaiseInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, EndRaise: input.RaiseID})
}

func (s *Server) listRaises(ctx context.Context, _ *struct{}) (client.ReserveRaiseList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.ReserveRaiseList, error) {
		raises := []client.ReserveRaise{}
		for _, raise := range view.State.Raises.Open {
			raises = append(raises, convertRaise(view, &raise))
		}
		return client.ReserveRaiseList{Raises: raises}, nil
	})
}

func describeLateRaises(view *round.View) string {
	var descriptions []string
	for _, raise := range view.State.Raises.Open {
		if converted := convertRaise(view, &raise); converted.State == "late" {
			descriptions = append(
				descriptions,
				fmt.Sprintf("raise %d was due at %s, and %d of its %d sites lack their reserve",
					raise.ID, raise.ReadyBy.FormatRFC3339(), converted.PendingCount, converted.SiteCount),
			)
		}
	}
	return strings.Join(descriptions, "; ")
}

func convertRaise(view *round.View, raise *fleet.Raise) client.ReserveRaise {
	converted := client.ReserveRaise{ID: uint64(raise.ID), Actor: raise.Actor, RaiseTerms: client.RaiseTerms{
		Region: raise.Region, Reserve: raise.Reserve.Energy, ReservePercent: raise.Reserve.Percent,
		ReadyBy: raise.ReadyBy.Time(), Until: raise.Until.Time(),
	}}
	converted.SiteCount, converted.PendingCount = view.CountRaiseSites(raise)
	switch {
	case raise.HasEnded:
		converted.State = "ending"
	case converted.PendingCount == 0:
		converted.State = "ready"
	case view.Time.After(converted.ReadyBy):
		converted.State = "late"
	default:
		converted.State = "charging"
	}
	return converted
}
