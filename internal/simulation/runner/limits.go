package runner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/scenario"
)

// maxLimitRequestCount bounds the concurrent requests for limits. Each waits for its sites.
const maxLimitRequestCount = 64

// listLimitScopes returns the sites of each scope that event limits: each selected site, each group of its region, its
// region, or the fleet.
func (s *scheduler) listLimitScopes(event *firing) map[scopetree.Scope][]*scenario.Site {
	sitesByScope := map[scopetree.Scope][]*scenario.Site{}
	for _, index := range event.siteIndexes {
		site := &s.plan.Sites[index]
		sitesByScope[scopetree.Scope{SiteID: site.ID}] = []*scenario.Site{site}
	}
	for index := 0; event.Sites == nil && index < len(s.plan.Sites); index++ {
		site, scope := &s.plan.Sites[index], scopetree.Scope{Path: event.Region}
		if !site.IsInScope(event.Region) {
			continue
		}
		if event.EachGroup {
			scope.Path = cmp.Or(site.Group, site.Region)
		}
		sitesByScope[scope] = append(sitesByScope[scope], site)
	}
	return sitesByScope
}

// setLimits sends the limits of event, which replace those of earlier events on the same scopes. The result removes them.
func (s *scheduler) setLimits(ctx context.Context, event *firing) (removeLimits func()) {
	sitesByScope := s.listLimitScopes(event)
	scopes := slices.Collect(maps.Keys(sitesByScope))
	formatName := func(scope scopetree.Scope) string {
		return strings.NewReplacer("/", ".", ":", ".").Replace(scope.String())
	}
	_ = deployment.ForEachWithLimit(maxLimitRequestCount, scopes, func(scope scopetree.Scope) error {
		limit := history.Limit{Name: formatName(scope)}
		var rated units.Watts
		for _, site := range sitesByScope[scope] {
			limit.Sites, rated = append(limit.Sites, site.ID), rated+site.RatedPower
		}
		scalePower := func(percent *float64) units.Watts {
			return units.Watts(float64(rated) * *cmp.Or(percent, event.Percent) / 100)
		}
		limit.Power, limit.Default = scalePower(event.Percent), scalePower(event.DefaultPercent)
		if event.Start != nil {
			limit.ChangesAt, limit.LaterPower = s.end.Add(*event.Start-s.plan.Duration), scalePower(event.LaterPercent)
		}
		recordLimit := s.operator.SetLimit(ctx, event.scheduledAt, scope.String(), limit)
		s.running.Go(func() { recordLimit(s.end) })
		return nil
	})
	return func() {
		_ = deployment.ForEach(scopes, func(scope scopetree.Scope) error {
			s.operator.RemoveLimit(ctx, clock.Now(), formatName(scope))
			return nil
		})
	}
}
