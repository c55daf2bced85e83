package runner_test

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/center/web/webtest"
)

// startDemo runs zephra demo until the test ends, and returns the console URL that it prints.
func startDemo(t *testing.T, siteCount int) (consoleURL string) {
	t.Helper()
	demo := newCommand(t, buildPrograms(t), "demo", "--sites", strconv.Itoa(siteCount))
	demo.Stderr = t.Output()
	demo.Cancel = func() error { return demo.Process.Signal(syscall.SIGINT) }
	pipe, err := demo.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, demo.Start())
	t.Cleanup(func() { _ = demo.Wait() })
	output := bufio.NewReader(pipe)
	consoleURL = readConsoleURL(t, output)
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return consoleURL
}

func readConsoleURL(t *testing.T, output *bufio.Reader) (consoleURL string) {
	t.Helper()
	for found := false; !found; {
		line, err := output.ReadString('\n')
		require.NoError(t, err)
		consoleURL, found = strings.CutPrefix(strings.TrimSpace(line), "Open the console: ")
	}
	return consoleURL
}

// One tab stays on the leader while a partition leaves it without a majority, and another is on the majority's side.
func TestConsoleOnBothSidesOfAPartition(t *testing.T) {
	f := launchFleet(t, "testdata/partition.yaml", t.ArtifactDir())
	minority, majority := webtest.StartBrowser(t), webtest.StartBrowser(t)
	status, err := f.target.Client.GetClusterStatus(t.Context())
	require.NoError(t, err)
	for browser, nodeID := range map[*webtest.Browser]uint64{minority: status.LeaderID, majority: status.LeaderID%3 + 1} {
		server, err := web.StartLocalServer(0, f.newNodeClient(nodeID), nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		browser.OpenURL(server.URL)
		browser.WaitForText("Enforced reserve Met")
	}
	undo, err := f.target.Partition([]int{int(status.LeaderID) - 1}, nil, false)
	require.NoError(t, err)
	minority.WaitForText(`Disconnected .* center: no quorum.* Enforced reserve Unknown .* Replicas No quorum`)
	minority.ClickText("Dispatch")
	minority.FillField("power_mw", "200kW")
	minority.ClickText("Place order")
	minority.WaitForText("^(?!.*dial tcp).* Not sent: (no quorum|the center does not answer)")

	majority.ClickText("Dispatch")
	majority.FillField("power_mw", "100kW")
	majority.ClickText("Place order")
	majority.ClickText("Confirm")
	majority.WaitForText("Enforced The change is in effect")

	require.NoError(t, undo.Run())
	minority.WaitForText("^(?!.*#2).* Live .* #1 Active Whole fleet 100 kW")
}

func TestDemoConsoleInjectsFaults(t *testing.T) {
	t.Parallel()
	browser := webtest.StartBrowser(t)
	consoleURL := startDemo(t, 40)
	browser.OpenURL(consoleURL)
	// Sites that are cut off before the order is confirmed return to no power, and then add none.
	browser.WaitForText(
		`Fleet power (2|1\.9\d*|2\.0\d*) MW Target 2 MW .* north 12 / 12( [\d.]+ [kM]Wh){3} -?[1-9][\d.]* [kM]W `,
	)
	require.NotContains(t, webtest.RunAction(browser, chromedp.Location()), "token")

	browser.ClickText("Cut off north")
	browser.WaitForText(`The fleet is split.* region "north" is cut off.* north 0 / 12 [^/]* Last contact `)
	// Their plans make some sites charge at some times of day.
	browser.WaitForText(`Target 2 MW for order #1 Silent sites add (0 kW to [1-9]|-[\d.]+ [kM]W to \d)[\d.]* [kM]W`)
	browser.ClickText("Alarms")
	browser.WaitForText("Warning Split ")
	browser.ClickText("Dispatch")
	browser.FillField("commitment_mwh", "1")
	browser.ClickText("Set")
	browser.ClickText("Confirm")
	browser.WaitForText("Refused split")
	browser.ClickText("Close")
	browser.ClickText("Audit log")
	browser.WaitForText("operator .* Refused .* split.* place_order .* Saved")
	browser.ClickText("Standby report")
	browser.WaitForText(`to \d\d:\d\d:\d\d In progress ([\d.]+ [kM]Wh to )?6 MWh `)
	require.Regexp(t, `(?s)^start,end,.*,6000000,`, browser.DownloadFile("Download CSV"))

	browser.ClickText("Dispatch")
	browser.FillField("power_mw", "900kW")
	browser.FillField("minutes", "12s")
	browser.ClickText("Place order")
	browser.WaitForText("This replaces order #1")
	browser.ClickText("Confirm")
	browser.WaitForText("Enforced The change is in effect")
	browser.ClickText("Close")

	browser.ClickText("Fleet")
	browser.ClickTwice("Kill the leader", "Kill the leader")
	browser.WaitForText(`(?=.*:\d+ Leader).*:\d+ Unreachable`)
	browser.WaitForText(`Restart node \d (?!and)`)
	browser.ClickText("Heal north")
	browser.WaitForText("north 12 / 12")
	browser.ClickText(webtest.RunAction(browser,
		chromedp.Evaluate[string](`document.body.innerText.match(/Restart node \d/)[0]`)))
	browser.WaitForText("Follower .* Follower")
	browser.ClickText("Dispatch")
	// The order ran across the failover. Its full energy is 3 kWh.
	browser.WaitForText(
		`#2 Completed Whole fleet 900 kW (8[6-9]|9[0-3])\d(\.\d)? kW mean (2\.[89]\d*|3(\.[01]\d*)?) kWh`,
	)
}
