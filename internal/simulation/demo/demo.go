// Package demo runs a temporary cluster and fleet on loopback, and shows its live status.
package demo

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/term"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// Bounds of the siteCount parameter of Run.
const (
	minSiteCount = 10
	// maxSiteCount is what three nodes without gateways start with on one machine.
	maxSiteCount = 10_000
)

const usageFormat = `
Open the console: %s

Try the CLI in another terminal:
  export ZEPHRA_PROFILE=%s PATH=%s:"$PATH"
  zephra status
  zephra sites show north-0
  zephra orders place --power %gMW --for 5m
  zephra reserve set north-0 40%%
  zephra earnings
  zephra --help
Press Ctrl-C to stop the demo and delete its files.
`

// ComputeDefaultSiteCount returns 125 sites for each available core, and at most 4,000.
func ComputeDefaultSiteCount() int { return min(125*runtime.GOMAXPROCS(0), 4_000) }

// Run starts three replicas and siteCount sites with the zephra program at executable, places an order,
// and writes the fleet's status to output until ctx ends. It leaves no process and no file.
func Run(ctx context.Context, executable string, siteCount int, output *os.File) error {
	if siteCount < minSiteCount || siteCount > maxSiteCount {
		return fmt.Errorf("the site count is %d, expected %d to %d", siteCount, minSiteCount, maxSiteCount)
	}
	directory, err := os.MkdirTemp("", "zephra-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	economics, err := ReadExamples()
	if err != nil {
		return err
	}
	target, err := deployment.Prepare(
		newPlan(siteCount, economics),
		deployment.Options{Executable: executable, Directory: directory},
	)
	if err != nil {
		return err
	}
	defer target.Stop()
	if err := runner.Launch(ctx, target, func(step string) { fmt.Fprintln(output, step) }); err != nil {
		return err
	}
	power := units.Watts(siteCount) * 50 * units.Kilowatt
	fmt.Fprintf(output, "ordering a discharge of %g MW for one hour\n", power.MW())
	order := client.OrderRequest{Power: power, DurationMS: time.Hour.Milliseconds()}
	if _, err := target.Client.PlaceOrder(ctx, order); err != nil {
		return err
	}
	console, err := web.StartLocalServer(0, target.Client, newFaultHandler(target))
	if err != nil {
		return err
	}
	defer console.Close()
	usage := fmt.Sprintf(
		usageFormat,
		console.URL,
		quoteForShell(target.GetProfilePath()),
		quoteForShell(filepath.Dir(executable)),
		(2 * power).MW(),
	)
	return showStatus(ctx, target, usage, output)
}

func newPlan(siteCount int, economics []scenario.Economics) *scenario.Setup {
	source := scenario.NewDefault()
	source.Economics = economics
	source.CommitmentMWh = (units.WattHours(siteCount) * 150 * units.KilowattHour).MWh()
	regionSize := siteCount * 7 / 40
	source.Fleet.Regions = map[string]int{
		"north":   siteCount - 4*regionSize,
		"south":   regionSize,
		"east":    regionSize,
		"west":    regionSize,
		"central": regionSize,
	}
	source.Fleet.SitesPerProcess = 50
	source.Fleet.CapacityKWh.Sigma = 0.5
	source.Fleet.ClockOffset = scenario.Range[time.Duration]{Min: -5 * time.Second, Max: 5 * time.Second}
	// The demo never runs this event. It routes every site through a relay, so that the console can cut off any region.
	source.Events = []scenario.Event{
		{Action: scenario.IsolateSites, Sites: &scenario.SiteSelector{Percent: new(100.0)}},
	}
	return scenario.NewSetup(source)
}

// showStatus redraws a terminal every second. To any other output it appends a status every five seconds.
func showStatus(ctx context.Context, target *deployment.Deployment, usage string, output *os.File) error {
	const clearScreenSequence = "\x1b[H\x1b[J"
	isTerminal := term.IsTerminal(int(output.Fd()))
	for tick := 0; load.SleepUntil(ctx, clock.Now().Add(time.Second)); tick++ {
		var frame bytes.Buffer
		if isTerminal {
			frame.WriteString(clearScreenSequence)
		} else if tick%5 != 0 {
			continue
		}
		if status, err := target.Client.GetFleetStatus(ctx); err == nil {
			cli.WriteFleetStatus(&frame, status)
		} else {
			fmt.Fprintln(&frame, "status is unavailable:", err)
		}
		if err := target.CheckExits(); err != nil {
			fmt.Fprintln(&frame, "warning:", err)
		}
		if isTerminal || tick == 0 {
			frame.WriteString(usage)
		}
		if _, err := fmt.Fprintln(output, &frame); err != nil {
			return err
		}
	}
	return nil
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
