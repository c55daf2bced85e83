package round

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// DrainCause says why a site that an operator has taken out of service is still shown as draining.
type DrainCause string

// Values of DrainCause. All but the first mean that the site's share has moved.
const (
	DrainHoldsShare DrainCause = "holds_share"
	DrainNoContact  DrainCause = "no_contact"
	DrainOldRelease DrainCause = "old_release"
	DrainNotAtRest  DrainCause = "not_at_rest"
)

// GetDrainCause returns "" for a site that is in service, and for one whose controller has just measured a rest under
// the newest stop (S5). A status of an earlier stop proves nothing, because a return to service may be on its way.
func (v *View) GetDrainCause(site units.SiteIndex) DrainCause {
	service, record := v.State.Ledger.Rows[site].Service, &v.Records[site]
	switch stopVersion := v.State.Sites[site].StopVersion; {
	case service == escrow.InService:
		return ""
	case service == escrow.Draining:
		return DrainHoldsShare
	case !record.IsReachable(v.Now):
		return DrainNoContact
	case !v.State.StopsSitesOutOfService():
		return DrainOldRelease
	case !v.State.Sites[site].HasStop() || record.Status.Version.Before(stopVersion):
		return DrainNotAtRest
	case !record.Status.HasStop():
		return DrainOldRelease
	case record.Status.Limit != wire.LimitStopped:
		return DrainNotAtRest
	}
	return ""
}

// GetService returns the service state that operators see. Work on a site starts when it is out of service.
func (v *View) GetService(site units.SiteIndex) escrow.ServiceState {
	if v.GetDrainCause(site) != "" {
		return escrow.Draining
	}
	return v.State.Ledger.Rows[site].Service
}

// hasConfirmedServiceStop reports whether the newest status of a site, of any age, shows a lasting rest under its present
// stop for being out of service.
func (v *View) hasConfirmedServiceStop(site units.SiteIndex) bool {
	return v.State.Sites[site].HasStop() && v.Records[site].Status.Limit == wire.LimitStopped &&
		v.hasAppliedInEpoch(site, v.State.Sites[site].StopVersion)
}
