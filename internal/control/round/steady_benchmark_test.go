package round

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// createReport returns the next periodic report of an ideal site, which acknowledges its newest envelope.
func (f *testFleet) createReport(site units.SiteIndex) contact.StatusRecord {
	status, saved := &f.sites[site].status, &f.State.Sites[site]
	status.Sequence++
	status.Anchor.Sequence++
	status.Version, status.LeaseSequence, status.Setpoint = saved.Version, saved.Anchor.Sequence, saved.Setpoint
	status.SampledAt, status.LeaseEnd = f.now, f.now.Add(lease.ContactDuration)
	status.Power = saved.Setpoint + units.Watts(status.Sequence%3)
	status.Charge -= units.WattHours(status.Sequence % 2)
	return contact.StatusRecord{
		Site: site, Status: *status, Node: 1,
		SampledAt: f.now, ContactAt: f.now.Add(-lease.ReportInterval), ReceivedAt: f.now,
	}
}

// BenchmarkSteadyReports times the leader's serial steps for one report interval under a held order. Each result is in
// nanoseconds for a site and second, so 1,000 is the whole lock at a million sites.
func BenchmarkSteadyReports(b *testing.B) {
	const stepCount = int(lease.ReportInterval / scanInterval)
	for _, siteCount := range []int{benchmarkSiteCount, 4 * benchmarkSiteCount} {
		b.Run(fmt.Sprint(siteCount), func(b *testing.B) {
			f, sites := newLargeFleet(siteCount), rand.New(rand.NewPCG(1, 2)).Perm(siteCount)
			f.setRampless(true) // Its wait also completes the first leases.
			f.submitChange(
				fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Watts(siteCount) * testRatedPower / 4}},
			)
			f.advanceTime(2 * testStep)
			var records []contact.StatusRecord
			sums, longest := map[string]time.Duration{}, time.Duration(0)
			timeStep := func(name string, run func()) {
				start := time.Now()
				run()
				sums[name], longest = sums[name]+time.Since(start), max(longest, time.Since(start))
			}
			runInterval := func() {
				for step := range stepCount {
					f.now, records = f.now.Add(scanInterval), records[:0]
					for _, site := range sites[step*siteCount/stepCount : (step+1)*siteCount/stepCount] {
						records = append(records, f.createReport(units.SiteIndex(site)))
					}
					var plan Proposal
					timeStep("store", func() { f.Contacts.Store(records) })
					timeStep("plan", func() { plan = f.Plan(f.getTime()) })
					for _, command := range plan.Commands {
						f.index++
						timeStep("apply", func() { f.Apply(f.index, f.term, command, f.now) })
					}
				}
			}
			for range 8 { // The renewals spread over their interval.
				runInterval()
			}
			sums, longest = map[string]time.Duration{}, 0
			for b.Loop() {
				runInterval()
			}
			for name, sum := range sums {
				b.ReportMetric(float64(sum)/float64(b.N*siteCount)/lease.ReportInterval.Seconds(), name+"-ns")
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-step-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
