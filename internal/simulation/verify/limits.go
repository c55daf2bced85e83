package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// limitTimeout is the time in which a limit on undisturbed sites must be enforced, even with slow inverters.
	limitTimeout = 10 * time.Second
	// Within limitUseTimeout of an order that the fleet cannot meet, a scope must use limitUseFraction of its limit.
	limitUseTimeout  = 2 * time.Second
	limitUseFraction = 0.95
	// limitStepMargin is the time around a step's boundary in which the stricter step may apply.
	limitStepMargin = 20 * time.Second
	// fallbackRampTime is the time in which an inverter reaches the power of its fallback.
	fallbackRampTime = 2 * time.Second
)

// limit is a request for a limit that may be saved.
type limit struct {
	request
	sites      []*site
	ratedPower units.Watts
	// replacement bounds the time at which a later request ended it.
	replacement interval
}

// siteLimits holds what concerns the limits of one site.
type siteLimits struct {
	limits []*limit
	// allowances holds those of the applied envelopes that have one.
	allowances map[history.Version]*history.Allowance
}

func (s *site) addAllowance(apply *history.Apply) {
	if apply.Allowance == nil {
		return
	}
	if s.allowances == nil {
		s.allowances = map[history.Version]*history.Allowance{}
	}
	s.allowances[apply.Version] = apply.Allowance
}

// applyAllowance returns what the allowance of current, if it has one, leaves of powers at t.
func (s *site) applyAllowance(current *state, t units.Instant, powers tracking.PowerRange) tracking.PowerRange {
	switch held := s.allowances[current.Version]; {
	case held == nil:
		return powers
	case current.mode == modeHold:
		return tracking.PowerRange{}
	case current.mode == modeLeased && (held.End == 0 || t < current.anchoredAt.Add(held.End)):
		return powers.LimitTo(tracking.PowerRange{Low: -held.Charge, High: held.Discharge})
	default:
		return powers.LimitTo(tracking.PowerRange{Low: -held.FallbackCharge, High: held.FallbackDischarge})
	}
}

// indexLimits gives each site its limits.
func (a *analysis) indexLimits() error {
	newest := map[string][]*limit{}
	for _, r := range a.requests {
		name := r.RemovedLimit
		if r.Limit != nil {
			name = r.Limit.Name
		}
		if name == "" || r.Outcome == history.Refused {
			continue
		}
		for _, earlier := range newest[name] {
			earlier.replacement.start = min(earlier.replacement.start, r.SentAt)
			if r.Outcome == history.Saved {
				earlier.replacement.end = min(earlier.replacement.end, r.repliedAt)
			}
		}
		if r.Limit == nil {
			continue
		}
		added := &limit{request: r, replacement: interval{endOfTime, endOfTime}}
		for _, id := range r.Limit.Sites {
			s, err := a.findSite(id)
			if err != nil {
				return err
			}
			added.sites, s.limits = append(added.sites, s), append(s.limits, added)
			added.ratedPower += s.RatedPower
		}
		a.limits, newest[name] = append(a.limits, added), append(newest[name], added)
	}
	return nil
}

// getDeliverableShare returns the site's part, by rated power, of the stored energy that its limits surely let pass
// within the call duration (G3). It is infinite without a limit.
func (s *site) getDeliverableShare(window interval) float64 {
	shareWh := math.Inf(1)
	for _, l := range s.limits {
		if window.overlaps(interval{l.SentAt, l.replacement.end}) {
			power := min(l.getBound(window.start), l.getBound(endOfTime))
			shareWh = min(shareWh, s.maxShareWh*float64(power)/float64(l.ratedPower))
		}
	}
	return shareWh
}

// getSureFraction returns the part of its rated power that its limits surely leave the site throughout window. A silent
// site may hold all of a limit, up to its own rated power (G2).
func (s *site) getSureFraction(window interval) float64 {
	fraction := 1.0
	for _, l := range s.limits {
		if !window.overlaps(interval{l.SentAt, l.replacement.end}) {
			continue
		}
		var held units.Watts
		for _, other := range l.sites {
			if other.isDisturbed(window, nil) {
				held += other.RatedPower
			}
		}
		power := min(l.getBound(window.start), l.getBound(window.end.Add(limitStepMargin)))
		fraction = min(fraction, float64(max(power-held, 0))/float64(max(l.ratedPower-held, 1)))
	}
	return fraction
}

// getBound returns the limit at t, in each direction.
func (l *limit) getBound(t units.Instant) units.Watts {
	if l.Limit.ChangesAt != 0 && t >= l.Limit.ChangesAt {
		return l.Limit.LaterPower
	}
	return l.Limit.Power
}

// powerSums holds the summed power of a limit's discharging and charging batteries from time on.
type powerSums struct {
	time              units.Instant
	discharge, charge units.Watts
}

// sumPowers returns the sums in window of the segments that isIncluded accepts. It must omit the replacement of
// self-discharge (G3).
func (l *limit) sumPowers(window interval, isIncluded func(*site, *segment) bool) []powerSums {
	sums := []powerSums{{time: window.start}}
	if window.contains(interval{l.Limit.ChangesAt, l.Limit.ChangesAt}) {
		sums = append(sums, powerSums{time: l.Limit.ChangesAt})
	}
	for _, s := range l.sites {
		var previous units.Watts
		for index := s.battery.findIndex(window.start); index < len(s.battery) && s.battery[index].start < window.end; index++ {
			var power units.Watts
			if part := &s.battery[index]; isIncluded(s, part) {
				power = part.getGridPower()
			}
			sums = append(sums, powerSums{
				max(
					s.battery[index].start,
					window.start,
				),
				max(power, 0) - max(previous, 0),
				min(previous, 0) - min(power, 0),
			})
			previous = power
		}
	}
	slices.SortStableFunc(sums, func(x, y powerSums) int { return cmp.Compare(x.time, y.time) })
	totals := sums[:1]
	for _, change := range sums[1:] {
		if last := totals[len(totals)-1]; last.time < change.time {
			totals = append(totals, powerSums{change.time, last.discharge, last.charge})
		}
		totals[len(totals)-1].discharge += change.discharge
		totals[len(totals)-1].charge += change.charge
	}
	return totals
}

func (a *analysis) isLimitDisturbed(l *limit, window interval) bool {
	return a.disruptions.overlaps(window.extendBack(recoveryTime)) || slices.ContainsFunc(l.sites, func(s *site) bool {
		return s.isDisturbed(window.extendBack(recoveryTime), nil) || s.battery.hasInjectedEvent(window) ||
			s.decommissionedAt <= window.end || s.mayBeDrained(window)
	})
}

// checkLimits checks that each limit is enforced in time, then holds, and can be used (G2).
func (a *analysis) checkLimits() {
	var delays []time.Duration
	for _, l := range a.limits {
		if l.Outcome != history.Saved {
			continue
		}
		window := interval{cmp.Or(l.Limit.EnforcedAt, endOfTime), min(l.replacement.start, a.run.SettledAt)}
		if due := (interval{l.SentAt, l.repliedAt.Add(limitTimeout)}); due.end <= window.end &&
			!a.isLimitDisturbed(l, due) &&
			a.countCheck(Limit, window.start > due.end) {
			a.addViolation(Limit, due.end, "limit %s is not enforced within %s", l.Limit.Name, limitTimeout)
		}
		if window.start >= window.end {
			continue
		}
		a.checkLimitDefault(l, window)
		sums := l.sumPowers(window, (*site).isRunning)
		index := slices.IndexFunc(
			sums,
			func(sum powerSums) bool { return max(sum.discharge, sum.charge) > l.getBound(sum.time) },
		)
		if a.countCheck(Limit, index >= 0) {
			sum := sums[index]
			a.addViolation(
				Limit,
				sum.time,
				"the sites of limit %s discharge %d W and charge %d W, expected at most %d W",
				l.Limit.Name,
				sum.discharge,
				sum.charge,
				l.getBound(sum.time),
			)
		}
		delays = append(delays, a.checkLimitUse(l, window, sums)...)
	}
	if slices.Sort(delays); len(delays) > 0 {
		a.report.LimitUse = new(summarizeDurations(delays))
	}
}

// checkLimitDefault checks the sums of the commands that the sites have started in fallback.
func (a *analysis) checkLimitDefault(l *limit, window interval) {
	sums := l.sumPowers(window, func(s *site, part *segment) bool {
		return s.isRunning(part) && s.findState(part.start).mode == modeFallback &&
			s.findState(part.start.Add(-fallbackRampTime)).mode == modeFallback
	})
	index := slices.IndexFunc(sums, func(sum powerSums) bool {
		return max(sum.discharge, sum.charge) > l.Limit.Default
	})
	if a.countCheck(Limit, index >= 0) {
		a.addViolation(Limit, sums[index].time,
			"limit %s has sites in fallback at %d W and -%d W, expected at most its default of %d W",
			l.Limit.Name, sums[index].discharge, sums[index].charge, l.Limit.Default)
	}
}

// isSaturating reports whether r is an order of the fleet for more than its rated power, and the only target in window.
func (a *analysis) isSaturating(r request, window interval) bool {
	if r.Order == nil || r.Outcome != history.Saved || r.Order.Region != "" || r.Order.Start != 0 ||
		r.Order.Duration != 0 && r.Order.Duration < limitUseTimeout {
		return false
	}
	var rated units.Watts
	for _, s := range a.sites {
		rated += s.RatedPower
	}
	return r.Order.Power >= rated && !a.mayHaveCall(window) &&
		!slices.ContainsFunc(a.requests, func(other request) bool {
			isFleetOrder := other.Order != nil && other.Order.Region == "" && other.Order.Start == 0
			isTarget := other.Order != nil || other.Signal != nil || other.Schedule != nil
			return isTarget && other.Request != r.Request && other.SentAt < window.end &&
				(!isFleetOrder || other.repliedAt > window.start)
		})
}

// checkLimitUse returns the time from each saturating order in window until the sites of l reach limitUseFraction of it.
// It skips an order for which they lack the charge, or have another limit.
func (a *analysis) checkLimitUse(l *limit, window interval, sums []powerSums) (delays []time.Duration) {
	for _, r := range a.requests {
		due := interval{r.ScheduledAt, r.ScheduledAt.Add(limitUseTimeout)}
		if !window.contains(due) || !a.isSaturating(r, due) || a.isLimitDisturbed(l, due) ||
			(l.Limit.ChangesAt-due.start).Sub(0).Abs() < limitStepMargin {
			continue
		}
		var available units.Watts
		for _, s := range l.sites {
			isOther := func(other *limit) bool {
				return other != l && due.overlaps(interval{other.SentAt, other.replacement.end})
			}
			if !slices.ContainsFunc(s.limits, isOther) {
				available += s.findState(
					due.end,
				).describeBattery(
					s.Capacity,
					s.RatedPower,
					s.getCharge(due.end),
				).ComputeRange().High
			}
		}
		bound, reachedAt := l.getBound(due.start), window.end
		if available < bound {
			continue
		}
		for index, sum := range sums {
			isPast := index+1 < len(sums) && sums[index+1].time <= due.start
			if !isPast && float64(sum.discharge) >= limitUseFraction*float64(bound) {
				reachedAt = max(sum.time, due.start)
				break
			}
		}
		if delays = append(delays, reachedAt.Sub(due.start)); a.countCheck(Limit, reachedAt > due.end) {
			a.addViolation(Limit, due.end, "the sites of limit %s use less than %g of its %d W, %s after an order",
				l.Limit.Name, limitUseFraction, bound, limitUseTimeout)
		}
	}
	return delays
}
