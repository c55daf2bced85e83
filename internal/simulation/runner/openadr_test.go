package runner_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// One leader is killed during the call, and the next one after the server has stored the report but not answered.
func TestOpenADRCallAndReportSurviveFailovers(t *testing.T) {
	directory := t.ArtifactDir()
	o, server := newClusterOperator(t, directory), openadrtest.StartServer(t)
	source, err := scenario.Parse([]byte(
		"{duration: 5m, replicas: 5, commitment_mwh: 1, fleet: {regions: {north: 6, south: 6}, sites_per_process: 6}}"))
	require.NoError(t, err)
	options := deployment.Options{Executable: o.executable, Directory: directory}
	target, err := deployment.Prepare(scenario.NewSetup(source), options)
	require.NoError(t, err)
	t.Cleanup(target.Stop)
	require.NoError(t, runner.Launch(t.Context(), target, func(string) {}))
	killLeader := func() {
		status, err := target.Client.GetClusterStatus(t.Context())
		if assert.NoError(t, err) {
			target.Nodes[status.LeaderID-1].Kill()
		}
	}
	waitForOutput := func(pattern string, arguments ...string) {
		o.waitUntil(func(t *assert.CollectT) { require.Regexp(t, pattern, o.runCommand(0, arguments...)) })
		require.NotContains(t, o.runCommand(0, append(arguments, "--json")...), openadrtest.Secret)
	}
	settings, err := json.Marshal(server.Settings)
	require.NoError(t, err)
	settingsPath := filepath.Join(t.TempDir(), "openadr.json")
	require.NoError(t, os.WriteFile(settingsPath, settings, 0o600))
	o.runCommand(0, "openadr", "set", settingsPath)

	server.UpdateState(func(state *openadrtest.State) { state.OnReport = sync.OnceFunc(killLeader) })
	server.SetCall("peak", "0001-01-01T00:00:00Z", "PT6S", 600)
	waitForOutput(`active .* peak/7/`, "standby-calls", "list")
	killLeader()
	waitForOutput(`peak .* (true|yes)`, "openadr", "show")
	list, err := target.Client.ListStandbyCalls(t.Context())
	require.NoError(t, err)
	require.Len(t, list.Calls, 1)
	require.Equal(t, client.CallCompleted, list.Calls[0].State)
	require.Len(t, server.ListReports(), 1)
	require.Regexp(t, `AGGREGATED_REPORT.*"id":7,.*"values":\[-1[.\]]`, string(server.ListReports()[0]))

	server.UpdateState(func(state *openadrtest.State) { state.FailingURL = "/" })
	waitForOutput(`failing`, "openadr", "show")
	o.waitUntil(func(t *assert.CollectT) {
		page, err := target.Client.ListAlarmHistory(o.t.Context(), client.AlarmQuery{Search: "openadr_unreachable"})
		require.NoError(t, err)
		require.Len(t, page.Alarms, 1)
	})
	waitForOutput(`set_openadr`, "audit")
	waitForOutput(`\(openadr\) +place_standby_call`, "audit")
	o.runCommand(0, "openadr", "disable")
	waitForOutput(`disabled`, "openadr", "show")

	target.Stop()
	var logs []byte
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if filepath.Base(path) == "node.log" {
			logs = append(logs, readStableFile(t, path)...)
		} else if err == nil && entry.Type().IsRegular() {
			require.False(t, bytes.Contains(readStableFile(t, path), []byte(openadrtest.Secret)), path)
		}
		return err
	}))
	require.Contains(t, string(logs), "node started")
	require.NotContains(t, string(logs), openadrtest.Secret)
}
