package runner_test

import (
	"bufio"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/web/webtest"
)

// startConsole runs zephra console until the stage ends, times it until it prints its URL, and returns that URL.
func (r *timingRun) startConsole() string {
	command := newCommand(r.t, r.executable, "console")
	pipe, err := command.StdoutPipe()
	require.NoError(r.t, err)
	start := time.Now()
	require.NoError(r.t, command.Start())
	r.t.Cleanup(func() { _ = command.Wait() })
	url := readConsoleURL(r.t, bufio.NewReader(pipe))
	r.addDuration("`console`, until it serves", time.Since(start))
	r.commandLines = append(r.commandLines, "console")
	return url
}

// measureConsole times a full load of each page, until its data is visible.
func measureConsole(r *timingRun) {
	var consoleURL string
	for range timingRepetitionCount {
		consoleURL = r.startConsole()
	}
	browser := webtest.StartBrowser(r.t)
	browser.OpenURL(consoleURL)
	origin, _, _ := strings.Cut(consoleURL, "#")
	openRoute := func(route string) func() { return func() { browser.OpenURL(origin + "#" + route) } }
	for range timingRepetitionCount {
		for _, step := range []struct {
			name            string
			run             func()
			expectedPattern string
		}{
			// The sign-in page sends no API request, so it is a control for the machine's load.
			{"Sign-in page, without API requests", func() { browser.OpenURL("https://" + r.readAddresses().API) }, "API token"},
			{"Fleet page, with its savings figure", openRoute("/"), "(?=.*Trading revenue).*Values at .* Leader"},
			{"Site page", openRoute("/sites/detail?id=north-7"), "Trading revenue .* Values at"},
			{"Dispatch page", openRoute("/dispatch"), "#1 Active"},
			{"Raises page", openRoute("/raises"), "No temporary raises"},
			{"Alarms page", openRoute("/alarms"), "Readings of.* History (?!.*Loading)"},
			{"Audit log page", openRoute("/audit"), "Outcome Reason"},
			{"Search of the audit log", func() { browser.FillField("search", "WEST-0") }, "add_sites west-0"},
			{"Standby report page", openRoute("/standby"), "Lowest leased"},
			{"Sites page, sorted by margin", openRoute("/sites?sort=margin"), "000 matching"},
			{"Sites that need attention", openRoute("/sites?condition=any"), " matching"},
			{"Sites page", openRoute("/sites"), "000 matching"},
			{"Next page of sites", func() { browser.ClickText("Next") }, `Reading \w+-50 `},
			{"Search of sites", func() { browser.FillField("search", "west-0") }, " 1 matching"},
		} {
			start := time.Now()
			step.run()
			browser.WaitForText(step.expectedPattern)
			r.addDuration(step.name, time.Since(start))
		}
	}
}
