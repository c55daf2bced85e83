package runner_test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// incident is a fleet of 12 sites, each in its own process, with Prometheus and Alertmanager.
type incident struct {
	*clusterOperator
	target          *deployment.Deployment
	receiver        webhookReceiver
	alertmanagerURL string
}

func startIncident(t *testing.T) *incident {
	directory := t.ArtifactDir()
	i := &incident{clusterOperator: newClusterOperator(t, directory)}
	source, err := scenario.Parse([]byte(
		"{duration: 5m, replicas: 3, commitment_mwh: 1, fleet: {regions: {north: 6, south: 6}, sites_per_process: 1}}"))
	require.NoError(t, err)
	options := deployment.Options{Executable: i.executable, Directory: directory}
	i.target, err = deployment.Prepare(scenario.NewSetup(source), options)
	require.NoError(t, err)
	t.Cleanup(i.target.Stop)
	i.alertmanagerURL = i.startMonitoring(&i.receiver)
	require.NoError(t, runner.Launch(t.Context(), i.target, func(string) {}))
	return i
}

func (i *incident) getProfilePath(name string) string {
	return filepath.Join(i.directory, name+".yaml")
}

func (i *incident) runWithProfile(name string, expectedCode int, commandLine string) string {
	i.t.Helper()
	arguments := append(strings.Fields(commandLine), "--profile", i.getProfilePath(name))
	return runProgram(i.t, expectedCode, i.executable, arguments...)
}

func (i *incident) waitForNotification(pattern string) {
	i.t.Helper()
	i.waitUntil(func(t *assert.CollectT) { require.Regexp(t, pattern, i.receiver.getLines()) })
}

// waitForAlarm waits until the history has exactly one alarm that contains search, and it has ended or not.
func (i *incident) waitForAlarm(search string, hasEnded bool) (alarm client.Alarm) {
	i.t.Helper()
	i.waitUntil(func(t *assert.CollectT) {
		page, err := i.target.Client.ListAlarmHistory(i.t.Context(), client.AlarmQuery{Search: search})
		require.NoError(t, err)
		require.Len(t, page.Alarms, 1)
		alarm = page.Alarms[0]
		require.Equal(t, hasEnded, !alarm.End.IsZero())
	})
	return alarm
}

func TestIncidentIsPagedAcknowledgedAndKeptThroughCrashes(t *testing.T) {
	i := startIncident(t)
	i.runCommand(0, "tokens", "create", "desk", "--role", "trader", "--output", i.getProfilePath("desk"))
	i.runCommand(0, "tokens", "create", "clinic", "--role", "client", "--sites", "north-0,south-1",
		"--output", i.getProfilePath("clinic"))
	controller := i.target.GetSiteHosts([]int{0})[0]
	controller.Kill()
	i.runWithProfile("desk", 0, "orders place --region south --power 7MW")

	i.waitForNotification("/pager firing order_missed regions south\n")
	require.Equal(t, []string{"north-0"}, i.waitForAlarm("site_offline", false).SiteIDs)
	require.Regexp(t, `CONDITIONS\nnorth-0 .* out_of_contact fallback\n1 of 1 `,
		i.runWithProfile("operator", 0, "sites list --condition fallback --sort margin --max-margin 1GWh"))
	missed := i.waitForAlarm("order_missed", false)
	i.runCommand(0, "alarms", "acknowledge", fmt.Sprint(missed.ID), "--note", "Oversold")
	i.waitUntil(func(t *assert.CollectT) {
		response, err := http.Get(i.alertmanagerURL + "/api/v2/alerts?active=false&unprocessed=false")
		require.NoError(t, err)
		defer response.Body.Close()
		inhibitedAlerts, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(inhibitedAlerts), "order_missed")
	})

	status, err := i.target.Client.GetClusterStatus(t.Context())
	require.NoError(t, err)
	i.target.Nodes[status.LeaderID-1].Kill()
	i.waitForNotification(fmt.Sprintf("/pager firing replica_down nodes %d\n", status.LeaderID))
	require.Regexp(t, fmt.Sprintf(`order_missed +%d .* operator: Oversold `, missed.ID), i.runCommand(0, "alarms"))

	require.NoError(t, i.target.Nodes[status.LeaderID-1].Restart())
	require.NoError(t, controller.Restart())
	i.runWithProfile("desk", 0, "orders cancel 1")
	i.waitForNotification("/pager resolved replica_down")
	ended := map[string]client.Alarm{}
	for _, name := range []string{"order_missed", "site_offline", "replica_down"} {
		ended[name] = i.waitForAlarm(name, true)
	}
	require.Equal(t, missed.Start, ended["order_missed"].Start)

	for _, node := range i.target.Nodes {
		node.Kill()
	}
	require.NoError(t, deployment.ForEach(i.target.Nodes, (*deployment.Node).Restart))
	for name, expected := range ended {
		require.Equal(t, expected, i.waitForAlarm(name, true))
	}
	require.Regexp(
		t,
		`order_missed .*Z +operator: Oversold`,
		i.runCommand(0, "alarms", "history", "--search", "OVERSOLD"),
	)
	require.Contains(t, i.runCommand(0, "audit", "--search", "OVERSOLD"), "acknowledge_alarm")
	require.Contains(t, i.runWithProfile("desk", 1, "reserve set south-1 0%"), "forbidden")
	require.Contains(t, i.runWithProfile("clinic", 1, "sites show south-2"), "forbidden")
	require.Regexp(t, `\nnorth-0 .*\nsouth-1 .*\n2 of 2 `, i.runWithProfile("clinic", 0, "sites list"))
}
