package verify

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

// minSplitRegionSize is the least number of sites with which one region can split the fleet (E5).
const minSplitRegionSize = 10

// splitBound takes one side of each uncertainty in the rule for a split.
type splitBound struct {
	getOutages func(*site) intervalSet
	// getDrains returns the times at which a site is left out of the totals.
	getDrains func(*site) intervalSet
	// getSilentShare and getCountedShare bound a site's confirmed share in the silent part and in the total.
	getSilentShare  func(*site, interval) float64
	getCountedShare func(*site, units.Instant) float64
}

// findSureSplits returns the times at which the fleet was split, whatever the center had confirmed.
func (a *analysis) findSureSplits() intervalSet {
	getOutages := func(s *site) intervalSet {
		if s.mayBeRetired || len(s.serviceChanges) > 0 {
			return nil
		}
		return s.sureOutages
	}
	getCountedShare := func(s *site, t units.Instant) float64 {
		if t >= s.retiredAt {
			return 0
		}
		return s.getHighestShare(a.includeCalls(interval{t, t}))
	}
	getDrains := func(*site) intervalSet { return nil }
	getSilentShare := func(s *site, outage interval) float64 { return s.getLeastConfirmedShare(outage.start) }
	return a.findSplits(splitBound{getOutages, getDrains, getSilentShare, getCountedShare})
}

// findPossibleSplits returns the times at which a split may explain a refusal.
func (a *analysis) findPossibleSplits() intervalSet {
	getOutages := func(s *site) (outages intervalSet) {
		for _, outage := range s.possibleOutages {
			if outage.start < s.retiredAt {
				outages = append(outages, interval{outage.start, min(outage.end, s.retiredAt)})
			}
		}
		return extendIntervals(outages, recoveryTime)
	}
	getSilentShare := func(s *site, outage interval) float64 { return s.getHighestShare(a.includeCalls(outage)) }
	return a.findSplits(splitBound{getOutages, (*site).listDrains, getSilentShare, (*site).getLeastConfirmedShare})
}

// includeCalls extends window back to the first standby call. Share that a call released counts as its site's until
// the refill (E5).
func (a *analysis) includeCalls(window interval) interval {
	if len(a.calls) > 0 {
		window.start = min(window.start, a.calls[0].SentAt)
	}
	return window
}

func (s *site) getGrantedShare(t units.Instant) float64 {
	if t >= s.retiredAt {
		return 0
	}
	return float64(s.findState(t).Share)
}

func (s *site) getHighestShare(window interval) (shareWh float64) {
	for index := s.findStateIndex(window.start); index <= s.findStateIndex(window.end); index++ {
		shareWh = max(shareWh, float64(s.states[index].Share))
	}
	return shareWh
}

// getLeastConfirmedShare returns the share that the site has held for long enough to have reported it.
func (s *site) getLeastConfirmedShare(t units.Instant) float64 {
	return min(s.getHeldShare(t), s.getHeldShare(max(t.Add(-evidenceAge), s.confirmedSince)))
}

// findSplits returns the times at which the silent sites are too large a part of the fleet, by count or by share, or of
// a region (E5).
func (a *analysis) findSplits(bound splitBound) intervalSet {
	settings := &a.run.Settings
	// Each sum is 100 times the silent part, less the percentage times the total.
	var byCount []step
	byRegion, regionSizes := make([][]step, len(a.regions)), make([]int, len(a.regions))
	for _, s := range a.sites {
		outages, service := bound.getOutages(s), intervalSet{{0, s.retiredAt}}
		regionSizes[s.region]++
		byCount = appendPulses(byCount, outages, 100)
		byCount = appendPulses(byCount, service, -settings.SplitFleetPercent)
		byRegion[s.region] = appendPulses(byRegion[s.region], outages, 100)
		byRegion[s.region] = appendPulses(byRegion[s.region], service, -settings.SplitRegionPercent)
		byCount = appendPulses(byCount, bound.getDrains(s), settings.SplitFleetPercent)
		byRegion[s.region] = appendPulses(byRegion[s.region], bound.getDrains(s), settings.SplitRegionPercent)
	}
	listSteps := func(part []*site) []step { return a.listShareSteps(part, bound) }
	byShare := slices.Concat(parallel.MapParts(a.sites, listSteps)...)
	const countError = 1e-3
	splits := slices.Concat(findExcess(byCount, countError), findExcess(byShare, roundingWh))
	for region, size := range regionSizes {
		if size >= minSplitRegionSize {
			splits = append(splits, findExcess(byRegion[region], countError)...)
		}
	}
	return mergeIntervals(splits)
}

// listShareSteps returns the changes that sites make to the sum by share of findSplits.
func (a *analysis) listShareSteps(sites []*site, bound splitBound) (changes []step) {
	for _, s := range sites {
		for _, outage := range bound.getOutages(s) {
			changes = appendPulses(changes, intervalSet{outage}, 100*bound.getSilentShare(s, outage))
		}
		var countedWh float64
		for index := range s.states {
			t := s.states[index].start
			if shareWh := bound.getCountedShare(s, t); shareWh != countedWh {
				changes = append(changes, step{t, a.run.Settings.SplitFleetPercent * (countedWh - shareWh)})
				countedWh = shareWh
			}
		}
	}
	return changes
}
