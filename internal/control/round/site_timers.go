package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// timerResolution is the step to which siteTimers round a time up.
const timerResolution = 10 * time.Millisecond

// siteTimers holds at most one timer for each site. The zero value has none.
type siteTimers struct {
	// dueAt is by site index, and zero for a site without a timer.
	dueAt []units.Instant
	// buckets ascend by time. A bucket may list a site whose timer has since been moved.
	buckets []timerBucket
}

type timerBucket struct {
	dueAt units.Instant
	sites []units.SiteIndex
}

// roundUp returns the first multiple of step that is not before at.
func roundUp(at units.Instant, step time.Duration) units.Instant {
	return (at.Add(step) - 1) / units.Instant(step) * units.Instant(step)
}

// start makes the timer of site fire no later than at, rounded up.
func (t *siteTimers) start(site units.SiteIndex, at units.Instant) {
	at = roundUp(max(at, 1), timerResolution)
	for int(site) >= len(t.dueAt) {
		t.dueAt = append(t.dueAt, 0)
	}
	if running := t.dueAt[site]; running != 0 && running <= at {
		return
	}
	t.dueAt[site] = at
	position, exists := slices.BinarySearchFunc(t.buckets, at, func(bucket timerBucket, at units.Instant) int {
		return cmp.Compare(bucket.dueAt, at)
	})
	if !exists {
		t.buckets = slices.Insert(t.buckets, position, timerBucket{dueAt: at})
	}
	t.buckets[position].sites = append(t.buckets[position].sites, site)
}

// fire ends the timers that are due at now, and adds their sites to due.
func (t *siteTimers) fire(now units.Instant, due *siteSet) {
	for len(t.buckets) > 0 && t.buckets[0].dueAt <= now {
		bucket := t.buckets[0]
		t.buckets[0], t.buckets = timerBucket{}, t.buckets[1:]
		for _, site := range bucket.sites {
			if t.dueAt[site] == bucket.dueAt {
				t.dueAt[site] = 0
				due.add(site)
			}
		}
	}
}

// getNextAt returns a time that is not after the first timer. It is latest if that is earlier.
func (t *siteTimers) getNextAt(latest units.Instant) units.Instant {
	if len(t.buckets) == 0 {
		return latest
	}
	return min(t.buckets[0].dueAt, latest)
}
