package runner_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/verify"
)

const (
	// recentOrderAge is the time for which the power of a replaced order still counts as on target.
	recentOrderAge      = 500 * time.Millisecond
	powerSampleInterval = 10 * time.Millisecond
	// slowNodeRecoveryTime is the time from the start of a fault within which the fleet must be on target again.
	slowNodeRecoveryTime = 15 * time.Second
)

// defaultNodeFaults names the subtests that also run with a small fleet.
var defaultNodeFaults = []string{"delayed_leader", "follower_zone"}

// nodeFaultRun is the outcome of a scenario with one fault of nodes, at four orders a second.
type nodeFaultRun struct {
	report *verify.Report
	run    *history.Run
	fault  *history.Fault
	// orders and steps ascend by time. steps holds the changes of the fleet's true power.
	orders, steps []timedPower
	// applyTimes holds, by site, the times at which it applied an envelope.
	applyTimes map[string][]units.Instant
	// sessions holds, by site, its records of new sessions.
	sessions      map[string][]timedSession
	alarmMessages map[string]string
	nodeLogs      []string
}

type timedSession struct {
	at        units.Instant
	nodeIndex int
}

type timedPower struct {
	at    units.Instant
	power units.Watts
}

// runNodeFault runs a scenario that consists of center, the fleet and its load, and event.
func runNodeFault(t *testing.T, center, event string) *nodeFaultRun {
	if testing.Short() || !*isFullSize && !slices.Contains(defaultNodeFaults, path.Base(t.Name())) {
		t.Skip("each scenario runs in real time for about a minute; -full-size runs all of them")
	}
	regionSize, sitesPerProcess := 20, 10
	if *isFullSize {
		regionSize, sitesPerProcess = 1334, 100
	}
	outputDirectory, scenarioPath := t.ArtifactDir(), filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(scenarioPath, fmt.Appendf(nil, `%s
commitment_mwh: %.1f
fleet: {regions: {north: %[3]d, south: %[3]d, east: %[3]d}, sites_per_process: %d, capacity_kwh: {mean: 600, sigma: 0.5}}
load:
  orders: {per_second: 4, power_mw: [%.1f, %.1f]}
  reads: {per_second: 5}
events: [%s]
`, center, 0.2*float64(regionSize), regionSize, sitesPerProcess, -0.2*float64(regionSize), 0.3*float64(regionSize), event),
		0o600))
	output, _ := newCommand(
		t,
		buildPrograms(t),
		"sim",
		"run",
		scenarioPath,
		"--output",
		outputDirectory,
	).CombinedOutput()
	report, err := verify.CheckDirectory(outputDirectory)
	require.NoError(t, err, "%s", output)
	r := &nodeFaultRun{
		report: report, applyTimes: map[string][]units.Instant{}, sessions: map[string][]timedSession{},
		alarmMessages: map[string]string{},
	}
	r.readHistory(t, outputDirectory)
	logPaths, err := filepath.Glob(filepath.Join(outputDirectory, "deployment", "cluster", "node-*", "node.log"))
	require.NoError(t, err)
	require.NotEmpty(t, logPaths)
	for _, logPath := range logPaths {
		r.nodeLogs = append(r.nodeLogs, string(readStableFile(t, logPath)))
	}
	return r
}

func (r *nodeFaultRun) readHistory(t *testing.T, outputDirectory string) {
	type batteryRecord struct {
		at units.Instant
		*history.Battery
	}
	bySite := map[string][]batteryRecord{}
	scanHistory(t, outputDirectory, func(record history.Record) {
		switch {
		case record.Battery != nil:
			bySite[record.Site] = append(bySite[record.Site], batteryRecord{record.Time, new(*record.Battery)})
		case record.Request != nil && record.Request.Order != nil:
			r.orders = append(r.orders, timedPower{record.Request.ScheduledAt, record.Request.Order.Power})
		case record.Apply != nil:
			r.applyTimes[record.Site] = append(r.applyTimes[record.Site], record.Time)
		case record.Session != nil:
			session := timedSession{record.Time, int(record.Session.Node) - 1}
			r.sessions[record.Site] = append(r.sessions[record.Site], session)
		case record.Alarms != nil:
			for _, alarm := range record.Alarms.Active {
				r.alarmMessages[alarm.Name] = alarm.Message
			}
		}
		r.run, r.fault = cmp.Or(record.Run, r.run), cmp.Or(record.Fault, r.fault)
	})
	for _, records := range bySite {
		for index, record := range records {
			end := record.Until
			if index+1 < len(records) {
				end = min(end, records[index+1].at)
			}
			if end > record.at {
				r.steps = append(r.steps, timedPower{record.at, record.Power}, timedPower{end, -record.Power})
			}
		}
	}
	for _, list := range [][]timedPower{r.orders, r.steps} {
		slices.SortFunc(list, func(x, y timedPower) int { return cmp.Compare(x.at, y.at) })
	}
}

// measureOffTarget returns the longest time from start to end in which the true power matches no order of the last
// recentOrderAge, to within 1% or 0.05% of the highest order. It also returns the fraction of such time.
func (r *nodeFaultRun) measureOffTarget(start, end units.Instant) (longest time.Duration, fraction float64) {
	var power, minTolerance units.Watts
	for _, order := range r.orders {
		minTolerance = max(minTolerance, order.power.Abs()/2000)
	}
	var present, total time.Duration
	steps, orders := r.steps, r.orders
	for at := start; at < end; at = at.Add(powerSampleInterval) {
		for ; len(steps) > 0 && steps[0].at <= at; steps = steps[1:] {
			power += steps[0].power
		}
		for len(orders) > 1 && at.Sub(orders[1].at) > recentOrderAge {
			orders = orders[1:]
		}
		if slices.ContainsFunc(orders, func(order timedPower) bool {
			return order.at <= at && (power-order.power).Abs() <= max(order.power.Abs()/100, minTolerance)
		}) {
			present = 0
			continue
		}
		present, total = present+powerSampleInterval, total+powerSampleInterval
		longest = max(longest, present)
	}
	return longest, total.Seconds() / end.Sub(start).Seconds()
}

// listEnvelopeGaps returns, ascending, the time between each site's last envelope before at and its next one.
func (r *nodeFaultRun) listEnvelopeGaps(at units.Instant) (gaps []time.Duration) {
	for _, times := range r.applyTimes {
		times = append(slices.Clone(times), r.run.SettledAt)
		index, _ := slices.BinarySearch(times, at)
		gaps = append(gaps, times[index].Sub(times[index-1]))
	}
	slices.Sort(gaps)
	return gaps
}

// listSearchTimes returns, ascending, the time from the fault to the first session at a running node, for each site
// whose node the fault has stopped.
func (r *nodeFaultRun) listSearchTimes() (searchTimes []time.Duration) {
	for _, sessions := range r.sessions {
		sessions = append(slices.Clone(sessions), timedSession{r.run.SettledAt, -1})
		for index, session := range sessions[1:] {
			previous := sessions[index]
			if previous.at < r.run.End && session.at > r.fault.Start &&
				slices.Contains(r.fault.Nodes, previous.nodeIndex) {
				searchTimes = append(searchTimes, session.at.Sub(r.fault.Start))
			}
		}
	}
	slices.Sort(searchTimes)
	return searchTimes
}

// listNodesWithLog returns the indexes of the nodes whose log contains text.
func (r *nodeFaultRun) listNodesWithLog(text string) (indexes []int) {
	for index, log := range r.nodeLogs {
		if strings.Contains(log, text) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// countElections returns the number of terms of the control log that began after the start of the load.
func (r *nodeFaultRun) countElections(t *testing.T) int {
	var initialTerm, lastTerm int
	for line := range strings.Lines(strings.Join(r.nodeLogs, "")) {
		var entry struct {
			Time time.Time
			Msg  string
			Term int
		}
		if json.Unmarshal([]byte(line), &entry) != nil || entry.Msg != "control log status" {
			continue
		}
		if lastTerm = max(lastTerm, entry.Term); entry.Time.UnixMilli() < r.run.StartUnixMilli {
			initialTerm = max(initialTerm, entry.Term)
		}
	}
	require.Positive(t, initialTerm)
	return lastTerm - initialTerm
}

// assertViolationsEndAt permits only the violations of tracking that start before end.
func (r *nodeFaultRun) assertViolationsEndAt(t *testing.T, end units.Instant) {
	for _, violation := range r.report.Violations {
		isPermitted := violation.Promise == verify.Tracking && violation.Time < end.Sub(r.run.Start).Seconds()
		assert.True(t, isPermitted, "%+v", violation)
	}
}

const slowNodeCenter = "duration: 40s\nwarm_up: 8s\ngateways: 3\nnetwork: {round_trip: 100ms}"

func TestSlowNodeHandsOverItsWork(t *testing.T) {
	for name, parameters := range map[string]string{
		"throttled gateway": "replica: gateway, percent: 12.5",
		"delayed gateway":   "replica: gateway, delay: 300ms",
		"throttled leader":  "replica: leader, percent: 12.5",
		"delayed leader":    "replica: leader, delay: 300ms",
	} {
		t.Run(name, func(t *testing.T) {
			r := runNodeFault(t, slowNodeCenter, "{at: 5s, action: slow_replica, "+parameters+"}")
			recoveredAt := r.fault.Start.Add(slowNodeRecoveryTime)
			for start := r.fault.Start.Add(-5 * time.Second); start < r.run.End.Add(-time.Second); {
				end := start.Add(5 * time.Second)
				longest, fraction := r.measureOffTarget(start, min(end, r.run.End))
				t.Logf("from %3.0f s: off target for %2.0f%%, at most %v",
					start.Sub(r.fault.Start).Seconds(), 100*fraction, longest)
				start = end
			}
			assert.Equal(t, r.fault.Nodes, r.listNodesWithLog(`"is_slow":true`))
			assert.Contains(t, r.alarmMessages["node_slow"], fmt.Sprintf("node %d was much slower", r.fault.Nodes[0]+1))
			assert.Equal(t, strings.Contains(name, "leader"), r.countElections(t) > 0, "has an election")
			r.assertViolationsEndAt(t, recoveredAt)
			_, fraction := r.measureOffTarget(recoveredAt, r.run.End)
			assert.Less(t, fraction, 0.1, "fraction of the time off target")
		})
	}
}

func TestEquallySlowNodesKeepTheirWork(t *testing.T) {
	for name, parameter := range map[string]string{"delayed": "delay: 150ms", "throttled": "percent: 50"} {
		t.Run(name, func(t *testing.T) {
			r := runNodeFault(
				t,
				slowNodeCenter,
				"{at: 5s, action: slow_replica, replica: all, for: 25s, "+parameter+"}",
			)
			assert.Empty(t, r.listNodesWithLog(`"is_slow":true`))
			assert.Empty(t, r.listNodesWithLog("handing over"))
			assert.Zero(t, r.countElections(t))
			assert.NotContains(t, r.alarmMessages, "node_slow")
			r.assertViolationsEndAt(t, r.fault.End)
		})
	}
}

func TestFleetFollowsOrdersThroughTheLossOfAZone(t *testing.T) {
	center := "duration: 20s\nreplicas: 5\ngateways: 3\nzones: 3\n" +
		"network: {round_trip: 100ms, replica_round_trip: 70ms}\n"
	// The sites first move to the gateways, and then open their spare connections at a limited rate.
	maxGap := 4 * time.Second
	if *isFullSize {
		center += "warm_up: 50s"
		maxGap = 7 * time.Second // A site that no order moves gets only its renewals, up to 6 s apart.
	} else {
		center += "warm_up: 20s"
	}
	for _, zone := range []string{"leader_zone", "follower_zone"} {
		t.Run(zone, func(t *testing.T) {
			r := runNodeFault(t, center, "{at: 5s, action: kill_replica, cause: power_loss, replica: "+zone+"}")
			longest, fraction := r.measureOffTarget(r.fault.Start, r.run.End)
			// The other sites hide the absence of a few, unless an order needs the whole fleet.
			gaps := r.listEnvelopeGaps(r.fault.AppliedAt.Add(recentOrderAge))
			t.Logf("off target for %.0f%%, at most %v; without an envelope: p95 %v, p99 %v, at most %v",
				100*fraction, longest, gaps[len(gaps)*95/100], gaps[len(gaps)*99/100], gaps[len(gaps)-1])
			assert.Less(t, gaps[len(gaps)-1], maxGap, "longest time without an envelope")
			searchTimes := r.listSearchTimes()
			require.NotEmpty(t, searchTimes, "sites of the lost zone")
			t.Logf("%d sites without a node: median %v, at most %v",
				len(searchTimes), searchTimes[len(searchTimes)/2], slices.Max(searchTimes))
			assert.Less(t, slices.Max(searchTimes), 3*time.Second, "longest time without a node")
			assert.Empty(t, r.report.Violations)
			assert.LessOrEqual(t, longest, 2*time.Second, "longest time off target")
		})
	}
}
