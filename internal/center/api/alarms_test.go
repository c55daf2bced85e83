package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// alarmFixture is a fleet of two sites, site-0 in the north and site-1 in the south.
type alarmFixture struct {
	t        *testing.T
	cluster  *apitest.Cluster
	operator *client.Client
}

func startAlarmFixture(t *testing.T) alarmFixture {
	cluster, _ := startFleet(t, 2)
	return alarmFixture{t: t, cluster: cluster, operator: cluster.NewClient(t, apitest.GatewayID)}
}

// runSeconds makes both sites report no power, those of faultySites with a fault, and runs every node's recorder.
func (f alarmFixture) runSeconds(secondCount int, faultySites ...units.SiteIndex) {
	for range secondCount {
		f.cluster.ReportSite(0, 400_000, 0)
		f.cluster.ReportSite(1, 400_000, 0)
		for _, site := range faultySites {
			f.cluster.UpdateView(func(view *round.View) { view.Records[site].Status.Flags = wire.FlagDeviceFault })
		}
		for _, recorder := range f.cluster.AlarmRecorders {
			require.NoError(f.t, recorder.SaveTransitions(f.t.Context()))
		}
		f.cluster.AdvanceTime(time.Second)
	}
}

func formatAlarms(alarms []client.Alarm) (lines []string) {
	for _, alarm := range alarms {
		line := fmt.Sprintf("%d %s %v from %v", alarm.ID, alarm.Name, alarm.Regions, alarm.Start.Sub(apitest.StartTime))
		if !alarm.End.IsZero() {
			line += fmt.Sprint(" to ", alarm.End.Sub(apitest.StartTime))
		}
		if alarm.Acknowledgement != nil {
			line += " " + alarm.Acknowledgement.Actor + ":" + alarm.Acknowledgement.Note
		}
		lines = append(lines, line)
	}
	return lines
}

func (f alarmFixture) listActive() []string {
	return formatAlarms(requireValue(f.operator.ListAlarms(f.t.Context()))(f.t).Alarms)
}

func (f alarmFixture) listHistory(query client.AlarmQuery) (lines []string) {
	for query.Limit = 2; ; {
		page := requireValue(f.operator.ListAlarmHistory(f.t.Context(), query))(f.t)
		lines = append(lines, formatAlarms(page.Alarms)...)
		query.PageToken = page.NextPageToken
		if query.PageToken == "" {
			return lines
		}
	}
}

func TestAcknowledgementSurvivesFlappingAndHidesNoNewFailure(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1, 0)
	requireValue(f.operator.AcknowledgeAlarm(t.Context(), 1, "Fuse"))(t)
	f.cluster.SetLeader(2)
	f.runSeconds(8)
	f.runSeconds(1, 0)
	require.Equal(t, []string{"1 device_fault [north] from 0s dispatcher:Fuse"}, f.listActive())

	f.runSeconds(1, 0, 1)
	require.Equal(t, []string{"2 device_fault [north south] from 10s"}, f.listActive())
	requireValue(f.operator.AcknowledgeAlarm(t.Context(), 2, ""))(t)
	f.runSeconds(19, 0)
	require.Equal(t, []string{"2 device_fault [north] from 10s dispatcher:"}, f.listActive())
	for alarmID, expected := range map[uint64]string{1: "has ended", 2: `by "dispatcher"`, 3: "does not exist"} {
		_, err := f.operator.AcknowledgeAlarm(t.Context(), alarmID, "")
		require.ErrorContains(t, err, expected)
	}
	f.runSeconds(1, 0, 1)
	require.Equal(t, []string{"3 device_fault [north south] from 30s"}, f.listActive())
	_, err := f.operator.AcknowledgeAlarm(t.Context(), 3, "two\nlines")
	assertRefused(t, client.CodeInvalid, err)

	page := requireValue(f.operator.ListAuditRecords(t.Context(), client.AuditQuery{Outcome: client.OutcomeSaved}))(t)
	require.Len(t, page.Records, 4, "expected two added sites and two acknowledgements")
}

func TestHistoryIsTheSameBeforeAndAfterArchiving(t *testing.T) {
	f := startAlarmFixture(t)
	requireValue(f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 100_000, Region: "south"}))(t)
	f.runSeconds(2)
	f.runSeconds(3, 0)
	requireValue(f.operator.AcknowledgeAlarm(t.Context(), 1, "Fuse"))(t)
	f.runSeconds(11)
	f.runSeconds(1, 1)
	f.runSeconds(13)
	require.Empty(t, f.listActive(), "the order has been missed for less than its delay")
	f.runSeconds(1)
	expected := []string{
		"2 device_fault [south] from 16s to 17s", "1 device_fault [north] from 2s to 5s dispatcher:Fuse",
		"3 order_missed [south] from 0s",
	}
	require.Equal(t, expected[2:], f.listActive())
	checkHistory := func() {
		require.Equal(t, expected, f.listHistory(client.AlarmQuery{}))
		require.Equal(t, expected[1:2], f.listHistory(client.AlarmQuery{Search: "fUSE"}))
		from, to := apitest.StartTime.Add(2*time.Second), apitest.StartTime.Add(16*time.Second)
		require.Equal(t, expected[1:2], f.listHistory(client.AlarmQuery{From: from, To: to}))
	}
	checkHistory()

	var unarchived []alarmlog.Alarm
	f.cluster.UpdateView(func(view *round.View) { unarchived = view.State.Alarms.Alarms })
	require.NoError(t, f.cluster.AlarmRecorders[0].ArchiveAlarms(t.Context()))
	checkHistory()
	// A leader that fails after the copy leaves the ended alarms in both stores.
	f.cluster.UpdateView(func(view *round.View) {
		require.Len(t, view.State.Alarms.Alarms, 1)
		view.State.Alarms.Alarms = unarchived
	})
	checkHistory()
}

func TestOverdueRefillRaisesAnAlarm(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		deadline := fleet.UnixMilli(apitest.StartTime.UnixMilli()).Add(2 * time.Second)
		view.State.Refill = fleet.Refill{Commitment: 1_000, Deadline: deadline}
		view.State.Ledger.Policy = escrow.Policy{Commitment: 1_000}
		view.State.Ledger.Policy.Contingency.Kind = escrow.ContingencyNone
	})
	f.runSeconds(3)
	require.Equal(t, []string{"1 refill_overdue [] from 2s"}, f.listActive())
	require.True(t, requireValue(f.operator.GetFleetStatus(t.Context()))(t).Contingency.Met, "none is required")
}

func TestSmallRegionIsCutOffWithoutASplit(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1)
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Split = fleet.SplitThresholds{FleetPercent: 100, RegionPercent: 100}
	})
	f.cluster.AdvanceTime(10 * time.Second)
	f.cluster.ReportSite(0, 400_000, 0)
	require.NoError(t, f.cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	require.Equal(t, []string{"1 region_cut_off [south] from 11s"}, f.listActive())
}

func TestExportLimitOfZeroRaisesAnAlarmUnderACommitment(t *testing.T) {
	f := startAlarmFixture(t)
	for _, test := range []struct {
		commitment client.WattHours
		limit      client.Watts
		isExpected bool
	}{{0, 0, false}, {0, 100_000, false}, {1000, 0, true}, {1000, 100_000, false}} {
		requireValue(f.operator.UpdateSettings(t.Context(), client.SettingsUpdate{Commitment: &test.commitment}))(t)
		requireValue(
			f.operator.UpdateTerms(t.Context(), client.TermsUpdate{Region: "north", ExportLimit: &test.limit}),
		)(t)
		f.runSeconds(70)
		alarms := strings.Join(f.listActive(), "\n")
		require.Equal(t, test.isExpected, strings.Contains(alarms, "export_blocked [north]"), alarms)
	}
}
