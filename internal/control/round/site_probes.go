package round

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// siteProbeDelay is the age of a check from which its own sites are probed. Periodic reports exclude a split no
	// earlier than minReportWait, so earlier answers would have to be renewed.
	siteProbeDelay = lease.ReportInterval
	// siteProbeLead leaves time for four probes before a site's contact is too old to be evidence.
	siteProbeLead = 4 * probeRepeatInterval
)

// planSiteProbes returns probes for the sites of pending lowerings that lack recent evidence, unless the whole fleet is
// probed as often. One lost report outdates a site's evidence, so periodic reports never cover thousands of sites at
// once. See journal/lowering-evidence.md.
func (l *leader) planSiteProbes(view *View) contact.SiteProbes {
	checks := &l.checks
	if len(checks.lowerings) == 0 || l.getProbeInterval() <= probeRepeatInterval {
		return nil
	}
	interval := probeRepeatInterval
	if view.Watermarks.AreMostNodesLate(view.Now) {
		interval = lease.ReportInterval // The answers to the previous probes may still be queued.
	}
	if view.Now.Sub(checks.sitesProbedAt) < interval {
		return nil
	}
	checks.sitesProbedAt = view.Now
	probes, isListed := contact.SiteProbes{}, make([]bool, len(view.Records))
	for index := range checks.lowerings {
		lowering := &checks.lowerings[index]
		if view.Now.Sub(lowering.check.startedAt) < siteProbeDelay {
			break
		}
		for _, site := range lowering.Sites {
			record := &view.Records[site]
			if !isListed[site] && record.IsKnown() &&
				!checks.hasAnswered(lowering.check, record, view.Now.Add(siteProbeLead)) {
				isListed[site] = true
				sites := append(probes[record.Node].Sites, site)
				probes[record.Node] = contact.SiteProbe{Token: checks.token, Sites: sites}
			}
		}
	}
	return probes
}
