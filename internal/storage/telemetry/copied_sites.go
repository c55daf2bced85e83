package telemetry

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// ListCopiedSites returns those of lostSites whose readings all belong to a site with a higher index too, as of the
// entries that this voter has applied. A site that a recovery has lost sends its readings again once it is added, so
// sums must omit the first copy (P6). Both lists ascend.
func (s *Service) ListCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex {
	if len(lostSites) == 0 || !s.isStarted() {
		return nil
	}
	return s.store.listCopiedSites(lostSites)
}

func (s *store) listCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex {
	type siteRun struct {
		site units.SiteIndex
		*run
	}
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	runsByBoot, uncopiedCounts := map[lease.BootID][]siteRun{}, map[units.SiteIndex]int{}
	for _, site := range lostSites {
		state := s.sites.findValue(site)
		for index := 0; state != nil && index < len(state.runs); index++ {
			lost := siteRun{site, &state.runs[index]}
			runsByBoot[lost.bootID] = append(runsByBoot[lost.bootID], lost)
			uncopiedCounts[site]++
		}
	}
	if len(runsByBoot) == 0 {
		return nil
	}
	for site, state := range s.sites.iterateValues() {
		for index := range state.runs {
			if r := &state.runs[index]; len(runsByBoot[r.bootID]) > 0 {
				runsByBoot[r.bootID] = slices.DeleteFunc(runsByBoot[r.bootID], func(lost siteRun) bool {
					isCopied := lost.site < site && r.first <= lost.first && lost.last <= r.last
					if isCopied {
						uncopiedCounts[lost.site]--
					}
					return isCopied
				})
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(lostSites), func(site units.SiteIndex) bool {
		count, hasReadings := uncopiedCounts[site]
		return !hasReadings || count > 0
	})
}
