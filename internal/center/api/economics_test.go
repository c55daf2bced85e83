package api_test

import (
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
		{"GET /v1/earnings.csv", ",0.00,0.00,0.00,-2.00,1.000,1.500,2.500,5.0,5.0,complete\n"},
		{"GET /v1/earnings?month=2027-13", "query.month"},
	} {
		_, body := sendRequest(t, cluster, 2, cluster.Profile.Token, test.request)
		require.Contains(t, string(body), test.expected, test.request)
	}
}
