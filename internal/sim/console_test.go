package sim_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/config"
	"zephra.example/zephra/internal/web/webtest"
)

// startDemo runs zephra demo until the test ends, and returns the console URL and the profile that it prints.
func startDemo(t *testing.T, siteCount int) (consoleURL string, profile client.Config) {
	t.Helper()
	demo := newCommand(t, buildPrograms(t), "demo", "--sites", strconv.Itoa(siteCount))
	demo.Stderr = t.Output()
	demo.Cancel = func() error { return demo.Process.Signal(syscall.SIGINT) }
	pipe, err := demo.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, demo.Start())
	t.Cleanup(func() { _ = demo.Wait() })
	output := bufio.NewReader(pipe)
	for found := false; !found; {
		line, err := output.ReadString('\n')
		require.NoError(t, err)
		consoleURL, found = strings.CutPrefix(strings.TrimSpace(line), "Open the console: ")
	}
	profile, err = config.LoadProfile(readProfilePath(t, output))
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return consoleURL, profile
}

func TestDemoConsoleInjectsFaults(t *testing.T) {
	t.Parallel()
	browser := webtest.StartBrowser(t)
	consoleURL, _ := startDemo(t, 40)
	browser.OpenURL(consoleURL)
	browser.WaitForText("north 12 / 12")
	require.NotContains(t, webtest.RunAction(browser, chromedp.Location()), "token")

	browser.ClickText("Cut off north")
	browser.WaitForText("The fleet is split.* north 0 / 12")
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
	browser.WaitForText(`to \d\d:\d\d:\d\d 6 MWh `)
	require.Regexp(t, `(?s)^start,end,.*,6000000,`, browser.DownloadFile("Download CSV"))

	browser.ClickText("Fleet")
	browser.ClickText("Kill the leader")
	browser.WaitForText(`(?=.*:\d+ Leader).*:\d+ Unreachable`)
	browser.ClickText("Heal north")
	browser.WaitForText("north 12 / 12")
	webtest.RunAction(browser, chromedp.Click(`//button[starts-with(., "Restart node")]`))
	browser.WaitForText("Follower .* Follower")
}

// TestMeasureConsole produces the figures of docs/console.md.
func TestMeasureConsole(t *testing.T) {
	if os.Getenv("ZEPHRA_MEASURE_CONSOLE") == "" {
		t.Skip("set ZEPHRA_MEASURE_CONSOLE=1 to time the console on 4,000 connected sites")
	}
	const connectedCount, repetitionCount = 4_000, 5
	browser := webtest.StartBrowser(t)
	consoleURL, profile := startDemo(t, connectedCount)
	operator, err := client.New(profile)
	require.NoError(t, err)
	browser.OpenURL(consoleURL)
	origin, _, _ := strings.Cut(consoleURL, "#")
	openRoute := func(route string) func() { return func() { browser.OpenURL(origin + "#" + route) } }
	siteCount := connectedCount
	for _, targetCount := range []int{connectedCount, 40_000, 100_000} {
		var sites []client.SiteSpec
		for ; siteCount < targetCount; siteCount++ {
			sites = append(sites, client.SiteSpec{ID: fmt.Sprint("registered-", siteCount), Region: "registered", Capacity: 600_000, RatedPower: 200_000})
		}
		if len(sites) > 0 {
			_, err := operator.AddSites(t.Context(), sites)
			require.NoError(t, err)
			terms, err := operator.GetSiteTerms(t.Context(), "north-0")
			require.NoError(t, err)
			_, err = operator.UpdateTerms(t.Context(), client.TermsUpdate{Region: "registered", Tariff: &terms.Tariff, TimeZone: &terms.TimeZone})
			require.NoError(t, err)
		}
		steps := []struct {
			name            string
			run             func()
			expectedPattern string
			durations       []time.Duration
		}{
			// The sign-in page sends no API request, so it is a control for the machine's load.
			{name: "sign-in", run: func() { browser.OpenURL("https://" + profile.Endpoints[0]) }, expectedPattern: "API token"},
			{name: "fleet", run: openRoute("/"), expectedPattern: "Values at .* Leader"},
			{name: "savings, after fleet", run: func() {}, expectedPattern: "Trading revenue"},
			{name: "site", run: openRoute("/sites/detail?id=north-7"), expectedPattern: "Trading revenue .* Values at"},
			{name: "dispatch", run: openRoute("/dispatch"), expectedPattern: "#1 Active"},
			{name: "alarms", run: openRoute("/alarms"), expectedPattern: "Readings of"},
			{name: "audit log", run: openRoute("/audit"), expectedPattern: "Outcome Reason"},
			{name: "standby report", run: openRoute("/standby"), expectedPattern: "Lowest leased"},
			{name: "sites", run: openRoute("/sites"), expectedPattern: "000 matching"},
			{name: "next page", run: func() { browser.ClickText("Next") }, expectedPattern: `Reading \w+-50 `},
			{name: "search", run: func() { browser.FillField("search", "west-699") }, expectedPattern: " 1 matching"},
		}
		for range repetitionCount {
			for index, step := range steps {
				start := time.Now()
				step.run()
				browser.WaitForText(step.expectedPattern)
				steps[index].durations = append(step.durations, time.Since(start).Round(time.Millisecond))
			}
		}
		for _, step := range steps {
			t.Logf("%d sites, %s: %v", siteCount, step.name, step.durations)
		}
	}
}
