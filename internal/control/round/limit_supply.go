package round

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/protocol/units"
)

// forcedHorizon is the time for which the plan expects a site to need its present power for its import or export limit,
// whatever its forecast.
const forcedHorizon = time.Hour

// ceilingKey identifies a capability.Ceiling. The innermost limit determines the others.
type ceilingKey struct {
	innermost string
	isForced  [2]bool
}

// ceilingBuilder derives the limits of a supply. It copies them, because the pages of a reading may see different books.
type ceilingBuilder struct {
	limits   map[string]*capability.SharedLimit
	ceilings map[ceilingKey]*capability.Ceiling
	now      units.UnixMilli
	// laterForced is the buffer for one site.
	laterForced capability.ForcedPowers
}

// addSite counts a site in its limits. supplied holds its element of the supply, if it has one.
func (b *ceilingBuilder) addSite(view *View, index units.SiteIndex, isUnanswered bool, supplied []capability.Site) {
	book := &view.State.Limits
	position, exists := book.FindPosition(index)
	limits := book.ListNextLimits(index)
	if !exists && len(limits) == 0 {
		return
	}
	if b.limits == nil {
		b.limits, b.ceilings = map[string]*capability.SharedLimit{}, map[ceilingKey]*capability.Ceiling{}
	}
	b.now = view.getCalendarTime()
	if exists && (isUnanswered || view.getLimitedSiteState(&book.Rows[position]) != allowance.Movable) {
		held, _ := book.NewCounter(b.now).GetCounted(position)
		for _, limit := range book.ListCountingLimits(position) {
			shared := b.getLimit(&book.Limits[limit].Limit)
			shared.Held = shared.Held.Add(held)
		}
		for element := range supplied {
			supplied[element].Power = view.RestrictToAllowance(index, supplied[element].Power)
		}
		return
	}
	if len(supplied) == 0 || len(limits) == 0 {
		return
	}
	key, forced := ceilingKey{innermost: book.Limits[limits[0]].Name}, getForcedPower(view.getConnectionRange(index))
	if forced != (allowance.Powers{}) {
		forced = forced.Min(allowance.ConvertRange(view.estimateUsableRange(index)))
	}
	highest := supplied[0].ForecastForcedPowers(&b.laterForced)
	if needed := forced.Max(highest); needed != (allowance.Powers{}) {
		for direction, part := range view.getLimitedPower(index) {
			key.isForced[direction] = needed[direction] > part
		}
	}
	if b.ceilings[key] == nil {
		ceiling := &capability.Ceiling{IsForced: key.isForced}
		for _, limit := range limits {
			ceiling.Limits = append(ceiling.Limits, b.getLimit(&book.Limits[limit].Limit))
		}
		b.ceilings[key] = ceiling
	}
	supplied[0].Ceiling = b.ceilings[key]
	for _, limit := range supplied[0].Ceiling.Limits {
		limit.RatedPower -= supplied[0].Power.Min
		for direction, isForced := range key.isForced {
			if isForced {
				limit.Forced[direction] += forced[direction]
				limit.ForcedRatedPower[direction] -= supplied[0].Power.Min
			}
			if isForced && highest[direction] > 0 {
				limit.AddLaterForced(&b.laterForced, direction)
			}
		}
	}
}

// finishCeilings follows the last call of addSite.
func (b *ceilingBuilder) finishCeilings() {
	capability.PrepareCeilings(slices.Collect(maps.Values(b.ceilings)), b.now)
}

func (b *ceilingBuilder) getLimit(limit *allowance.Limit) *capability.SharedLimit {
	if b.limits[limit.Name] == nil {
		b.limits[limit.Name] = &capability.SharedLimit{Limit: *limit, ForcedUntil: b.now.Add(forcedHorizon)}
	}
	return b.limits[limit.Name]
}
