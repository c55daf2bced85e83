package api_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestAlarmsFollowTheirConditions(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	requireAlarms := func(expected ...string) {
		t.Helper()
		var actual []string
		for _, alarm := range requireValue(operator.ListAlarms(t.Context()))(t).Alarms {
			actual = append(append(actual, alarm.Name), alarm.SiteIDs...)
		}
		require.Equal(t, expected, actual)
	}
	cluster.ReportSite(0, 400_000, 0)
	cluster.ReportSite(1, 400_000, 0)
	requireValue(
		operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-1", Reserve: 500_000}}),
	)(t)
	requireAlarms()
	requireValue(operator.UpdateSettings(t.Context(), client.SettingsUpdate{
		Commitment:  new(client.WattHours(100_000)),
		Contingency: &client.Contingency{Mode: client.ContingencyFixed, Energy: 10_000},
	}))(t)
	requireAlarms("contingency_unmet")
	var raise fleet.Command
	raise.Shares.Add(0, 200_000)
	cluster.ApplyCommand(raise)
	cluster.ReportSite(0, 400_000, 0)
	requireAlarms()

	cluster.ReportSite(0, 99_999, 0)
	requireAlarms("reserve_deficit", "reserve_overrides_orders", "site_below_floor", "site-0", "contingency_unmet")
	cluster.ReportSite(0, 400_000, 0)
	cluster.UpdateView(func(view *round.View) {
		view.Records[1].Status.Charge, view.Records[1].Status.Flags = 0, wire.FlagSpoolNearlyFull|wire.FlagChargeInvalid
	})
	requireAlarms("spool_nearly_full", "site-1", "device_fault", "site-1")
	cluster.AdvanceTime(contact.Timeout)
	cluster.UpdateView(func(view *round.View) { view.State.AwaitsCommitment = true })
	requireAlarms("split", "awaits_commitment")
	cluster.UpdateView(func(view *round.View) { view.State.Sites[1].HasAdoptedReserve = true })
	requireAlarms("split", "awaits_commitment", "site-1")
}

func TestMetricsAndProbesAnswerWithoutQuorum(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	cluster.ReportSite(0, 50_000, 7_000)
	requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 9_000}))(t)
	cluster.SetLeader(2)
	getBody := func(expectedStatus int, token, path string) string {
		status, body := sendRequest(t, cluster, 2, token, "GET "+path)
		require.Equal(t, expectedStatus, status, path)
		return string(body)
	}
	getBody(http.StatusOK, "", "/readyz")
	getBody(http.StatusUnauthorized, "", "/metrics")
	metrics := getBody(http.StatusOK, cluster.ReadOnlyToken, "/metrics")
	require.Contains(t, metrics, "zephra_certificate_expiry_timestamp_seconds 1.8472032e+09")
	require.Contains(t, metrics, "zephra_authority_expiry_timestamp_seconds 2.4467328e+09")
	require.Contains(t, metrics, `zephra_power_watts{region="north"} 7000`)
	require.Contains(t, metrics, `zephra_alarm_active{alarm="site_below_floor",severity="critical"} 1`)
	rules := string(requireValue(os.ReadFile("../../../deploy/prometheus/alerts.yml"))(t))
	names := regexp.MustCompile(`zephra_\w+`).FindAllString(rules, -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Regexp(t, `\n`+name+`[ {]`, metrics)
	}

	cluster.SetLeader(1)
	require.NotContains(t, getBody(http.StatusOK, cluster.ReadOnlyToken, "/metrics"), "zephra_power_watts")

	cluster.SetLeader(0)
	getBody(http.StatusOK, "", "/healthz")
	getBody(http.StatusServiceUnavailable, "", "/readyz")
	metrics = getBody(http.StatusOK, cluster.ReadOnlyToken, "/metrics")
	require.Contains(t, metrics, "zephra_node_ready 0")
	require.NotContains(t, metrics, "zephra_power_watts")
}

func TestAuditLogHasOneRecordForEachOutcome(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	gateway := cluster.NewClient(t, apitest.GatewayID)
	for range 2 {
		requireValue(
			gateway.SetClientReserves(
				client.WithIdempotencyKey(t.Context(), "repeated"),
				[]client.ClientReserve{{SiteID: "site-0"}, {SiteID: "absent"}},
			),
		)(t)
	}
	sendRequest(t, cluster, 2, cluster.ReadOnlyToken, orderRequest)
	sendRequest(t, cluster, 2, "", orderRequest)
	sendRequest(t, cluster, 2, "", "GET /v1/fleet")
	sendRequest(t, cluster, apitest.GatewayID, cluster.Profile.Token, `POST /v1/orders {"power":1}`)
	cluster.SetLeader(0)
	sendRequest(t, cluster, 3, cluster.Profile.Token, orderRequest)
	cluster.SetLeader(1)

	listRecords := func(query client.AuditQuery) (lines []string) {
		for query.Limit = 2; ; {
			page, err := operator.ListAuditRecords(t.Context(), query)
			assert.NoError(t, err)
			for _, record := range page.Records {
				lines = append(
					lines,
					fmt.Sprintf(
						"%s|%s|%s|%s|%s",
						record.Actor,
						record.Operation,
						record.SiteID,
						record.Outcome,
						record.Code,
					),
				)
			}
			query.PageToken = page.NextPageToken
			if query.PageToken == "" {
				return lines
			}
		}
	}
	expected := []string{
		"dispatcher|set_reserves|site-0|saved|",
		"dispatcher|add_sites|site-0|saved|",
		"analyst|POST /v1/orders||refused|forbidden",
		"dispatcher|set_reserves|absent|refused|not_found",
		"(anonymous)|POST /v1/orders||refused|unauthenticated",
		"dispatcher|POST /v1/orders||refused|invalid",
		"dispatcher|POST /v1/orders||refused|no_quorum",
	}
	require.EventuallyWithT(
		t,
		func(t *assert.CollectT) { assert.ElementsMatch(t, expected, listRecords(client.AuditQuery{})) },
		30*time.Second,
		100*time.Millisecond,
	)
	require.Equal(t, expected[:2], listRecords(client.AuditQuery{SiteID: "site-0"}))
	require.Equal(t, expected[2:3], listRecords(client.AuditQuery{Actor: "analyst", Outcome: client.OutcomeRefused}))
	require.Empty(t, listRecords(client.AuditQuery{Actor: "analys"}))
}

func TestStandbyReportAlignsAndLimitsItsPeriod(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	_, body := sendRequest(
		t,
		cluster,
		apitest.GatewayID,
		cluster.ReadOnlyToken,
		"GET /v1/standby-report.csv?from=2027-07-14T08:20:00-07:00&to=2027-07-14T15:45:00Z",
	)
	require.Equal(
		t,
		"start,end,unobserved_ms,max_commitment_wh,min_enforced_wh,min_leased_wh,max_deficit_wh,min_commitment_wh,max_called_wh,status,"+
			"max_undeliverable_wh,max_undeliverable_commitment_wh\n"+
			"2027-07-14T15:15:00Z,2027-07-14T15:30:00Z,900000,,,,,,,before_records,,\n"+
			"2027-07-14T15:30:00Z,2027-07-14T15:45:00Z,900000,,,,,,,before_records,,\n",
		string(body),
	)
	_, err := operator.GetStandbyReport(t.Context(), time.Time{}, time.Time{}, 7)
	assertRefused(t, client.CodeInvalid, err)
	_, err = operator.GetStandbyReport(t.Context(), apitest.StartTime.AddDate(0, 0, -94), time.Time{}, 0)
	assertRefused(t, client.CodeInvalid, err)
}
