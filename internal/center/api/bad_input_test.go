package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
)

func TestOversizedSiteIDInAListIsInvalid(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	for _, format := range []string{
		`PATCH /v1/terms {"site_ids":[%q],"time_zone":"UTC"}`,
		`POST /v1/reserve-raises {"site_ids":[%q],"reserve_percent":50,` +
			`"ready_by":"2027-07-15T00:00:00Z","until":"2027-07-16T00:00:00Z"}`,
		`POST /v1/tokens {"site_ids":[%q],"name":"a","role":"client","sha256":"` + strings.Repeat("0", 64) + `"}`,
	} {
		status, body := sendRequest(t, cluster, 1, cluster.Profile.Token, fmt.Sprintf(format, strings.Repeat("a", 65)))
		require.Equal(t, http.StatusUnprocessableEntity, status, "%s", body)
		require.Contains(t, string(body), "site_ids[0]")
	}
}

func TestPeriodAtTheLimitsOfRFC3339GetsAResponse(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	for _, path := range []string{
		"settlement", "settlement.csv", "prices/north", "fleet/energy", "standby-report", "audit", "capability",
		"sites/site-0/energy", "sites/site-0/readings",
	} {
		for _, query := range []string{
			"to=9999-12-31T23:59:59Z", "from=9999-12-31T23:59:59Z", "to=0000-01-01T00:00:00Z",
			"from=0000-01-01T00:00:00%2B01:00",
		} {
			status, body := sendRequest(t, cluster, 1, cluster.Profile.Token, "GET /v1/"+path+"?"+query)
			require.Contains(t, []int{http.StatusOK, http.StatusUnprocessableEntity}, status, "%s: %s", path, body)
		}
	}
}

func TestLookupOfARefusedServiceChangeReturnsTheRefusal(t *testing.T) {
	_, operator := startFleet(t, 1)
	_, refusal := operator.SetSiteService(client.WithIdempotencyKey(t.Context(), "drain"), "unknown", false)
	assertRefused(t, client.CodeNotFound, refusal)
	_, err := operator.GetChange(t.Context(), "drain")
	require.Equal(t, refusal, err)
}

func TestHeadRequestIsNotAudited(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	token := cluster.CreateToken(t, config.RoleClient, "site-0")
	status, _ := sendRequest(t, cluster, 1, token, `HEAD /v1/sites {"site_id":"site-1","client_reserve_wh":0}`)
	require.Equal(t, http.StatusOK, status)
	status, _ = sendRequest(t, cluster, 1, token, orderRequest) // Its record follows any of the first request.
	require.Equal(t, http.StatusForbidden, status)
	var operations string
	require.Eventually(t, func() bool {
		page, _ := operator.ListAuditRecords(t.Context(), client.AuditQuery{})
		operations = fmt.Sprint(page.Records)
		return strings.Contains(operations, "POST /v1/orders")
	}, time.Minute, 10*time.Millisecond)
	require.NotContains(t, operations, "HEAD")
}

func TestCallReferenceWithAControlCharacterIsInvalid(t *testing.T) {
	_, operator := startFleet(t, 1)
	call := client.StandbyCallRequest{Power: 1, DurationMS: 60_000, Reference: "a\x1b[2J"}
	_, err := operator.PlaceStandbyCall(t.Context(), call)
	assertRefused(t, client.CodeInvalid, err)
}

func TestDryRunRefusesAnImportThatExceedsTheLog(t *testing.T) {
	_, operator := startFleet(t, 1)
	csv := []byte("site_id,region,capacity_kwh,rated_power_kw,maker_minimum_kwh,client_reserve_kwh\n")
	for index := range 70_000 {
		csv = fmt.Appendf(csv, "%064d,%064d,600,250,30,30\n", index, 0)
	}
	_, err := operator.PreviewImport(t.Context(), csv)
	require.ErrorContains(t, err, "bytes in the log")
}

func TestEmptySiteListDoesNotRaiseTheFleet(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	request := client.ReserveRaiseRequest{SiteIDs: []string{}, RaiseTerms: client.RaiseTerms{
		ReservePercent: 50, ReadyBy: apitest.StartTime, Until: apitest.StartTime.Add(time.Hour),
	}}
	terms, err := json.Marshal(request.RaiseTerms)
	require.NoError(t, err)
	for _, list := range []string{"[]", "null"} {
		status, body := sendRequest(t, cluster, 1, cluster.Profile.Token,
			fmt.Sprintf(`POST /v1/reserve-raises {"site_ids": %s,%s`, list, terms[1:]))
		require.Equal(t, http.StatusUnprocessableEntity, status, "%s", body)
		require.Contains(t, string(body), "site_ids")
	}
	_, err = operator.StartReserveRaise(t.Context(), request)
	require.ErrorContains(t, err, "SiteIDs is empty")
	require.Empty(t, requireValue(operator.ListReserveRaises(t.Context()))(t).Raises)

	status, body := sendRequest(t, cluster, 1, cluster.Profile.Token,
		fmt.Sprintf(`POST /v1/reserve-raises {"site_ids":null,"region":"north",%s`, terms[1:]))
	require.Less(t, status, http.StatusMultipleChoices, "%s", body)
	request.Region = "north"
	requireValue(operator.StartReserveRaise(t.Context(), request))(t)
	request.Region, request.SiteIDs = "", nil
	requireValue(operator.StartReserveRaise(t.Context(), request))(t)
}
