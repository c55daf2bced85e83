package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// silentSite is a site whose statement was saved when a leader's term began.
type silentSite struct {
	index      units.SiteIndex
	anchorTime fleet.UnixMilli
	statement  *fleet.SavedStatement
}

func listSilentSites(state *fleet.State) (sites []silentSite) {
	for index := range units.SiteIndex(len(state.Sites)) {
		if site := &state.Sites[index]; site.Statement != nil {
			sites = append(sites, silentSite{index, site.AnchorTime, site.Statement})
		}
	}
	return sites
}

// countEnergy returns the site's stated energy from start to end.
func (s *silentSite) countEnergy(start, end fleet.UnixMilli) siteEnergy {
	energy, _ := sumStatement(s.statement, start, end)
	return siteEnergy{energy: energy, isOffsetStated: s.anchorTime < start}
}

// continueSilentSites counts each site that was silent under the earlier leader from the start of the calls, as that
// leader did. Its register can then refute that energy whenever it returns, and no more. command holds this leader's
// first sample.
func (m *callMeters) continueSilentSites(view *View, command *fleet.Command) {
	active, now, samples := view.State.Calls.ListActive(), command.Time, m.inherited.Samples
	if len(m.inherited.Registers) == 0 {
		if hasUnobservedGap(active, now) {
			return // Nothing has counted the statements in the outage.
		}
		samples.AddCommand(command, active)
	}
	for _, call := range active {
		m.served += float64(max(call.Run.WattSeconds, 0)) + float64(call.GetPower())*m.gap.Seconds()
	}
	m.inheritedTime = (now - active[0].Start).GetOffset()
	var starts []fleet.UnixMilli
	if view.State.CorrectsCallPeriods() {
		starts = m.restorePeriods(active, float64(samples.Surplus)/max(samples.Duration.Seconds(), 1e-3))
	}
	for _, silent := range view.leader.silentAtElection {
		stated, exists := m.takeStatedRegister(&silent, &view.State.CallCheckpoint, command)
		if !exists {
			continue
		}
		site := silent.countEnergy(active[0].Start, now)
		// A refuted charge goes first to the calls that lack it, so only a discharge needs its periods.
		if site.energy > 0 && len(starts) > 0 {
			for position := range m.periods {
				if part := silent.countEnergy(starts[position], starts[position+1]); part.energy != 0 {
					m.periods[position].silentSites[silent.index] = part
				}
			}
			site = silent.countEnergy(starts[len(starts)-1], now)
		}
		site.offset, site.epoch = float64(stated.WattSeconds)-site.energy, stated.Epoch
		site.hasOffset, site.isInherited = true, true
		m.sites[silent.index] = site
		m.samples.Sampled += int64(site.energy)
	}
}

// restorePeriods adds a period between each two starts of active, and returns those starts. No entry holds the power of
// the trades in those periods, so it is taken to be tradedPower.
func (m *callMeters) restorePeriods(active fleet.CallLog, tradedPower float64) []fleet.UnixMilli {
	starts := []fleet.UnixMilli{active[0].Start}
	for index, call := range active {
		if duration := (call.Start - starts[len(starts)-1]).GetOffset(); duration > 0 {
			period := callPeriod{
				calls: listCalledPowers(active[:index]), duration: duration,
				silentSites: map[units.SiteIndex]siteEnergy{},
			}
			period.served = float64(sumCalledPowers(period.calls)) * duration.Seconds()
			period.samples.Surplus = int64(tradedPower * duration.Seconds())
			m.served = max(m.served-period.served, 0)
			m.periods, starts = append(m.periods, period), append(starts, call.Start)
		}
	}
	return starts
}

// takeStatedRegister returns the site's register at the time of command according to its statement, and removes the
// site's energy from the inherited samples. It reports false unless this leader's record or checkpoint holds a stated
// register.
func (m *callMeters) takeStatedRegister(
	silent *silentSite, checkpoint *fleet.CallCheckpoint, command *fleet.Command,
) (stated fleet.Register, exists bool) {
	site, readAt := &m.sites[silent.index], checkpoint.ReadAt.Add(command.ClockSteps.Accepted)
	saved, isSaved := findSiteValue(checkpoint.Registers, silent.index)
	isComparable := isSaved && (!site.hasOffset || site.epoch == saved.Epoch)
	isInherited := len(m.inherited.Registers) > 0
	if isInherited {
		readAt = command.Time.Add(-m.inherited.Samples.Duration)
	}
	switch {
	case isInherited && !isComparable:
		return stated, false
	case site.isOffsetStated:
		stated = fleet.Register{Epoch: site.epoch, WattSeconds: int64(site.offset)}
	case isComparable && silent.anchorTime < readAt:
		stated = saved
		stated.WattSeconds += int64(silent.countEnergy(readAt, command.Time).energy)
	default:
		return stated, false
	}
	if isInherited {
		m.inherited.Samples.Sampled -= stated.WattSeconds - saved.WattSeconds
	}
	return stated, true
}
