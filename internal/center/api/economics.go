package api

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	maxTariffSize  = 64 << 10
	maxPricePerMWh = 1e9
)

func (s *Server) registerEconomics(api huma.API) {
	registerOperation(api, http.MethodGet, "/v1/tariffs", "list-tariffs", "Saved tariffs", s.listTariffs)
	registerOperation(
		api,
		http.MethodPut,
		"/v1/tariffs/{name}",
		"set-tariff",
		"Save or replace a tariff, given in OpenEI URDB form",
		s.setTariff,
	)
	registerOperation(
		api,
		http.MethodDelete,
		"/v1/tariffs/{name}",
		"delete-tariff",
		"Delete a tariff that no site has",
		s.deleteTariff,
	)
	registerOperation(
		api,
		http.MethodPatch,
		"/v1/terms",
		"update-terms",
		"Set the tariff, time zone and meter limits of sites",
		s.updateTerms,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/sites/{site_id}/terms",
		"get-site-terms",
		"Terms and present plan of a site",
		s.getSiteTerms,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/prices/{region}",
		"get-prices",
		"Wholesale prices of a region",
		s.getPrices,
	)
	registerOperation(
		api,
		http.MethodPatch,
		"/v1/prices/{region}",
		"set-prices",
		"Save wholesale prices of a region",
		s.setPrices,
	)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/earnings",
		"get-earnings",
		"A month's savings and revenue of the fleet or a site",
		s.getEarnings,
	)
	registerCSV(
		api,
		"/v1/earnings.csv",
		"export-earnings",
		"A month's savings and revenue as CSV, one row for each site",
		s.exportEarnings,
	)
}

// TariffPath is the path parameter that names a tariff, and the headers of a change.
type TariffPath struct {
	ChangeHeaders
	Name string `path:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
}

type setTariffInput struct {
	TariffPath
	Rate string `query:"rate" maxLength:"256" doc:"Label or name of the rate, if the body has several."`
	Body json.RawMessage
}

func (s *Server) setTariff(ctx context.Context, input *setTariffInput) (client.Change, error) {
	rate, err := tariff.Parse(input.Body, input.Rate)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	if len(rate.Source) > maxTariffSize {
		return client.Change{}, newFinalRefusal(
			client.CodeInvalid,
			"the rate takes %d bytes and the limit is %d",
			len(rate.Source),
			maxTariffSize,
		)
	}
	saved := &commercial.Tariff{Name: input.Name, Source: string(rate.Source)}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, Economics: &commercial.Update{SetTariff: saved}})
}

func (s *Server) deleteTariff(ctx context.Context, input *TariffPath) (client.Change, error) {
	return s.submitChange(
		ctx,
		fleet.Change{Key: input.Key, Economics: &commercial.Update{DeleteTariff: input.Name}},
	)
}

func (s *Server) listTariffs(ctx context.Context, _ *struct{}) (client.TariffList, error) {
	list := client.TariffList{Tariffs: []client.Tariff{}}
	saved, err := readAppliedView(s.backend, func(view *round.View) (commercial.Inputs, error) {
		return view.State.Economics, nil
	})
	if err != nil {
		return list, err
	}
	siteCounts := map[string]int{}
	for _, terms := range saved.Terms {
		siteCounts[terms.Tariff]++
	}
	for _, entry := range saved.Tariffs {
		rate, err := tariff.ParseSaved(entry.Source)
		if err != nil {
			return list, err
		}
		list.Tariffs = append(list.Tariffs, client.Tariff{
			Name:      entry.Name,
			RateName:  rate.Name,
			Utility:   rate.Utility,
			SiteCount: siteCounts[entry.Name],
			Unbilled:  append([]string{}, rate.Unbilled...),
		})
	}
	slices.SortFunc(list.Tariffs, func(a, b client.Tariff) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}

func parseMeterLimit(power *client.Watts) *lease.MeterLimit {
	if power == nil {
		return nil
	}
	return &lease.MeterLimit{IsSet: *power != client.NoLimit, Power: max(*power, 0)}
}

func convertMeterLimit(limit lease.MeterLimit) client.Watts {
	if !limit.IsSet {
		return client.NoLimit
	}
	return limit.Power
}

func parseTermsUpdate(body client.TermsUpdate) *commercial.TermsUpdate {
	return &commercial.TermsUpdate{
		Sites:      body.SiteIDs,
		Region:     body.Region,
		Tariff:     body.Tariff,
		TimeZone:   body.TimeZone,
		Efficiency: body.Efficiency,
		Import:     parseMeterLimit(body.ImportLimit),
		Export:     parseMeterLimit(body.ExportLimit),
		WearPerKWh: body.WearPerKWh,
	}
}

func (s *Server) updateTerms(ctx context.Context, input *changeInput[client.TermsUpdate]) (client.Change, error) {
	body := input.Body
	if (len(body.SiteIDs) == 0) == (body.Region == "") {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "expected either site IDs or a region")
	}
	if cmp.Or(body.Tariff, body.TimeZone) == nil && cmp.Or(body.ImportLimit, body.ExportLimit) == nil &&
		cmp.Or(body.Efficiency, body.WearPerKWh) == nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "the request changes no term")
	}
	if zone := body.TimeZone; zone != nil {
		// "Local" would differ between nodes.
		if _, err := time.LoadLocation(*zone); err != nil || *zone == "Local" {
			return client.Change{}, newFinalRefusal(
				client.CodeInvalid,
				"time_zone %q is not an IANA name such as America/Chicago",
				*zone,
			)
		}
	}
	update := parseTermsUpdate(body)
	return s.submitChange(ctx, fleet.Change{Key: input.Key, Economics: &commercial.Update{SetTerms: update}})
}

func (s *Server) getSiteTerms(ctx context.Context, input *SitePath) (client.SiteTerms, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.SiteTerms, error) {
		index, err := input.findSite(view)
		terms, plan := view.State.Economics.GetTerms(index), view.State.GetPlan(index)
		return client.SiteTerms{
			Tariff: terms.Tariff, TimeZone: terms.TimeZone, Efficiency: terms.Efficiency, WearPerKWh: terms.WearPerKWh,
			ImportLimit: convertMeterLimit(terms.Import), ExportLimit: convertMeterLimit(terms.Export),
			PlannedPower: plan.Setpoint, DemandLimit: convertMeterLimit(plan.Demand), IsOverridden: plan.IsOverridden,
		}, err
	})
}

// RegionPath is the path parameter that names a region or a group.
type RegionPath struct {
	Region string `path:"region" maxLength:"259" doc:"A region, or a group with each slash as %2F."`
}

// markets gives commercial.DayAhead for an absent market too.
var markets = map[client.Market]commercial.Market{
	client.DayAhead: commercial.DayAhead,
	client.RealTime: commercial.RealTime,
}

type setPricesInput struct {
	ChangeHeaders
	RegionPath
	Body client.Prices
}

func (s *Server) setPrices(ctx context.Context, input *setPricesInput) (client.Change, error) {
	body := input.Body
	if year := body.Start.UTC().Year(); year < 2000 || year > 2200 ||
		!body.Start.Equal(body.Start.Truncate(commercial.PriceInterval)) {
		return client.Change{}, newFinalRefusal(
			client.CodeInvalid,
			"start %s is not a multiple of %s in the years 2000 to 2200",
			body.Start.Format(time.RFC3339Nano),
			commercial.PriceInterval,
		)
	}
	for index, price := range body.PerMWh {
		if price != nil && math.Abs(*price) > maxPricePerMWh {
			return client.Change{}, newFinalRefusal(
				client.CodeInvalid,
				"prices_per_mwh[%d]: the magnitude of %g exceeds %g",
				index,
				*price,
				maxPricePerMWh,
			)
		}
	}
	update := &commercial.PriceUpdate{
		Region: input.Region, Start: fleet.UnixMilli(body.Start.UnixMilli()),
		Interval: time.Duration(body.IntervalMinutes) * time.Minute,
		PerMWh:   body.PerMWh, Market: markets[body.Market],
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, Economics: &commercial.Update{SetPrices: update}})
}

type getPricesInput struct {
	RegionPath
	Period
	Market client.Market `query:"market" enum:"day_ahead,real_time" doc:"day_ahead by default."`
}

func (s *Server) getPrices(ctx context.Context, input *getPricesInput) (client.Prices, error) {
	prices := client.Prices{IntervalMinutes: int(commercial.PriceInterval.Minutes()), Market: input.Market}
	book, err := readAppliedView(s.backend, func(view *round.View) (commercial.PriceBook, error) {
		prices.Start = cmp.Or(input.From, view.Time).Truncate(commercial.PriceInterval).UTC()
		scope, err := findScope(view, input.Region)
		if err != nil {
			return nil, err
		}
		return view.State.Economics.GetMarketPrices(scope, markets[input.Market]), nil
	})
	if err != nil {
		return prices, err
	}
	end := cmp.Or(input.To, prices.Start.Add(24*time.Hour))
	if err := checkEncodable(prices.Start, end); err != nil {
		return prices, err
	}
	length, limit := end.Sub(prices.Start), client.MaxPriceCount*commercial.PriceInterval
	if length <= 0 || length > limit {
		return prices, newFinalRefusal(
			client.CodeInvalid,
			"from and to span %s; expected more than 0 and at most %s",
			length,
			limit,
		)
	}
	for start := prices.Start; start.Before(end); start = start.Add(commercial.PriceInterval) {
		prices.PerMWh = append(prices.PerMWh, nil)
		if price, exists := book.GetPrice(start, commercial.PriceInterval); exists {
			prices.PerMWh[len(prices.PerMWh)-1] = &price
		}
	}
	return prices, nil
}
