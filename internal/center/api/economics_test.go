package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEconomicsRequestsOnAFollower(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	prices := "PATCH /v1/prices/" + requireValue(operator.GetSite(t.Context(), "site-0"))(t).Region
	const pastLoad = "PUT /v1/sites/site-0/past-load "
	for _, test := range []struct{ request, expected string }{
		{`PUT /v1/tariffs/flat [{"energyratestructure": [[{"rate": 0.1, "max": 100000000000000000000000000000000000000}]]}]`, `"state":"saved"`},
		{`PUT /v1/tariffs/=A1 {"energyratestructure": [[{"rate": 0.1}]]}`, "path.name"},
		{`PUT /v1/tariffs/empty {"items": []}`, "no URDB rate"},
		{`PATCH /v1/terms {"site_ids": ["site-0"]}`, "changes no term"},
		{`PATCH /v1/terms {"site_ids": ["site-0"], "efficiency": 0}`, "body.efficiency"},
		{prices + ` {"start": "2027-07-14T15:01:00Z", "interval_minutes": 60, "prices_per_mwh": [1]}`, "not a multiple of 5m"},
		{prices + ` {"start": "2027-07-14T15:00:00Z", "interval_minutes": 7, "prices_per_mwh": [1]}`, "body.interval_minutes"},
		{prices + ` {"start": "2027-07-14T14:00:00Z", "interval_minutes": 60, "prices_per_mwh": [null, -2000]}`, `"state":"saved"`},
		{pastLoad + `{"hourly_load_w": [1, 2]}`, "has 2 values, expected 168 or 336"},
		{pastLoad + `{"month_peaks_w": {"July": 1}}`, "not a month"},
		{pastLoad + `{"month_peaks_w": {"2026-07": -1}}`, "is -1, expected 0 to"},
		{pastLoad + `{"month_peaks_w": {"2026-07": 410000}}`, `"state":"saved"`},
		{"GET /v1/sites/site-0/past-load", `{"month_peaks_w":{"2026-07":410000}}`},
		{pastLoad + `{}`, `"state":"saved"`},
		{"GET /v1/sites/site-0/past-load", `{}`},
		{"PUT /v1/sites/absent/past-load {}", "does not exist"},
		{"GET /v1/earnings.csv", ",0.00,0.00,0.00,-2.00,1.000,1.500,2.500,5.0,5.0,complete,0.000,0.000,1.500\n"},
		{"GET /v1/earnings?month=2027-13", "query.month"},
	} {
		_, body := sendRequest(t, cluster, 2, cluster.Profile.Token, test.request)
		require.Contains(t, string(body), test.expected, test.request)
	}
}

func TestChangeOfATariffWarnsOfTheMonthsThatItReprices(t *testing.T) {
	cluster, _ := startFleet(t, 2)
	const setTariff = `PUT /v1/tariffs/flat {"energyratestructure": [[{"rate": %g}]]}`
	for _, test := range []struct {
		request  string
		reprices bool
	}{
		{fmt.Sprintf(setTariff, 0.1), false},
		{`PATCH /v1/terms {"site_ids": ["site-0"], "tariff": "flat", "time_zone": "UTC"}`, false},
		{fmt.Sprintf(setTariff, 0.1), false},
		{fmt.Sprintf(setTariff, 0.2), true},
		{`PATCH /v1/terms {"site_ids": ["site-0"], "tariff": "flat", "efficiency": 0.9}`, false},
		{`PATCH /v1/terms {"site_ids": ["site-0"], "time_zone": "Asia/Tokyo"}`, true},
		{`PATCH /v1/terms {"region": "south", "tariff": ""}`, false},
		{`PATCH /v1/terms {"region": "north", "tariff": ""}`, true},
	} {
		cluster.ReportSite(0, 400_000, 0)
		status, body := sendRequest(t, cluster, 2, cluster.Profile.Token, test.request)
		require.EqualValues(t, 200, status, "%s: %s", test.request, body)
		hasWarning := strings.Contains(string(body), "past earnings of 1 of the sites in 2027-07, 2027-06 and")
		require.Equal(t, test.reprices, hasWarning, "%s: %s", test.request, body)
	}
}
