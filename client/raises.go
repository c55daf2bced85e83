package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const reserveRaisesPath = "/v1/reserve-raises"

// RaiseTerms are the amount and the times of a temporary raise. Exactly one of Reserve and ReservePercent is set.
type RaiseTerms struct {
	Region         string    `json:"region,omitempty" maxLength:"259" doc:"A region or a group."`
	Reserve        WattHours `json:"reserve_wh,omitempty" minimum:"0" maximum:"1000000000000"`
	ReservePercent float64   `json:"reserve_percent,omitempty" minimum:"0" maximum:"100" doc:"Of each capacity."`
	ReadyBy        time.Time `json:"ready_by" doc:"A time in the past means at once."`
	Until          time.Time `json:"until" doc:"At most 30 days from now."`
}

// ReserveRaiseRequest raises the client reserves of SiteIDs and Region or, without either, of the fleet.
// A nil SiteIDs counts as absent, so check the length of a computed list.
type ReserveRaiseRequest struct {
	RaiseTerms
	SiteIDs []string `json:"site_ids,omitempty" minItems:"1" maxItems:"100000"`
}

// ReserveRaise is a temporary raise that is not complete.
type ReserveRaise struct {
	RaiseTerms
	ID           uint64 `json:"id"`
	State        string `json:"state" enum:"charging,late,ready,ending"`
	Actor        string `json:"actor"`
	SiteCount    int    `json:"site_count"`
	PendingCount int    `json:"pending_count" doc:"Sites that lack the reserve or, while ending, still have it."`
}

// ReserveRaiseList holds the raises that are not complete, oldest first.
type ReserveRaiseList struct {
	Raises []ReserveRaise `json:"raises"`
}

// StartReserveRaise saves a raise that lowers no reserve and ends by itself. Without Region, it refuses a SiteIDs
// that is empty but not nil.
func (c *Client) StartReserveRaise(ctx context.Context, request ReserveRaiseRequest) (Change, error) {
	if request.SiteIDs != nil && len(request.SiteIDs) == 0 && request.Region == "" {
		const reason = "SiteIDs is empty; list at least one site, or leave it nil to raise the whole fleet"
		return Change{}, &Error{Code: CodeInvalid, Reason: reason, Outcome: OutcomeRefused, Final: true}
	}
	return c.submitChange(ctx, http.MethodPost, reserveRaisesPath, request)
}

// ListReserveRaises returns the raises that are not complete.
func (c *Client) ListReserveRaises(ctx context.Context) (ReserveRaiseList, error) {
	return getResource[ReserveRaiseList](ctx, c, reserveRaisesPath, nil)
}

// EndReserveRaise ends a raise early. The change is pending until every site has its regular reserve again.
func (c *Client) EndReserveRaise(ctx context.Context, id uint64) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, fmt.Sprint(reserveRaisesPath, "/", id), nil)
}
