package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func (s *Server) registerRaises(api huma.API) {
	const path = "/v1/reserve-raises"
	registerOperation(api, http.MethodGet, path, "list-reserve-raises", "Progress of temporary raises", s.listRaises)
	registerOperation(api, http.MethodPost, path, "start-reserve-raise", "Raise reserves temporarily", s.startRaise)
	registerOperation(api, http.MethodDelete, path+"/{raise_id}", "end-reserve-raise", "End a raise early", s.endRaise)
}

type startRaiseInput struct {
	ChangeHeaders
	Body    client.ReserveRaiseRequest
	RawBody []byte
}

// hasNullSiteIDs reports whether site_ids is null, which is how some encoders write an empty list.
func (i *startRaiseInput) hasNullSiteIDs() bool {
	var fields struct {
		SiteIDs json.RawMessage `json:"site_ids"`
	}
	return i.Body.SiteIDs == nil && json.Unmarshal(i.RawBody, &fields) == nil && fields.SiteIDs != nil
}

func (s *Server) startRaise(ctx context.Context, input *startRaiseInput) (client.Change, error) {
	body := input.Body
	if body.Region == "" && input.hasNullSiteIDs() {
		return client.Change{}, newFinalRefusal(client.CodeInvalid,
			"site_ids is null; list at least one site, or omit the field to raise the whole fleet")
	}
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
			raises = append(raises, presenter.ConvertRaise(view, &raise))
		}
		return client.ReserveRaiseList{Raises: raises}, nil
	})
}
