package round

import (
	"os"
	"strings"
	"time"

	"zephra.example/zephra/internal/allocator"
	"zephra.example/zephra/internal/dispatch"
	"zephra.example/zephra/internal/units"
)

// steerVariant selects a design of journal/contingency-charging.md.
var steerVariant, steerHorizonText, _ = strings.Cut(os.Getenv("STEER"), ":")
var steerHorizon, _ = time.ParseDuration(steerHorizonText)

func (l *leader) updateExperiment(view *View, sites []allocator.Site, requirement allocator.Requirement) {
	if steerVariant == "" {
		return
	}
	l.allocation.isShort = allocator.FindShortRegions(sites, requirement)
	allocator.IsSplit = view.FindSplit() != ""
	var spare units.Watts
	for index := range l.dispatch.sites {
		spare += l.dispatch.sites[index].Available.Max
	}
	if targets := l.State.Orders.GetTargets(); len(targets) > 0 {
		allocator.SparePower = float64(spare-targets[0].Power) / 2
	} else {
		allocator.SparePower = 1e18
	}
}

func (l *leader) steerExperimentally(view *View, index units.SiteIndex, site *dispatch.Site) {
	if steerHorizon == 0 {
		return
	}
	status := &view.Records[index].Status
	power := max(status.Charge-status.RestLevel, 0).Over(steerHorizon)
	isLow := power < l.State.Sites[index].RatedPower
	switch {
	case steerVariant == "buffer":
		site.Sustained.Max = site.Available.Clamp(max(status.Charge-status.RestLevel, 0).Over(sustainHorizon) - l.State.Sites[index].RatedPower*units.Watts(steerHorizon/time.Second)/60)
	case steerVariant == "horizon":
		site.Sustained.Max = site.Available.Clamp(power)
	case steerVariant == "discharge" && isLow:
		site.Offer = &dispatch.Offer{}
	case steerVariant == "assist" && site.Region < len(l.allocation.isShort) && l.allocation.isShort[site.Region]:
		site.Preferred, site.Offer = site.Sustained.Min, &dispatch.Offer{ChargeCost: -1, SpareMax: site.Sustained.Min}
	case isLow:
		site.Offer = &dispatch.Offer{ChargeCost: -1}
	}
}
