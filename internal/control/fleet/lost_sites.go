package fleet

import (
	"strings"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// lostSitePrefix starts the ID of each retired site that ReserveIdentifiers adds.
const lostSitePrefix = "lost-"

// ListPlaceholderSites returns the ascending sites that may hold the readings of a site that a recovery has lost.
// Those of a recovery before cluster version 7 lack Site.IsLost.
func (s *State) ListPlaceholderSites() (sites []units.SiteIndex) {
	for index := range units.SiteIndex(len(s.Sites)) {
		if s.Ledger.Rows[index].State == escrow.Retired && strings.HasPrefix(s.Sites[index].ID, lostSitePrefix) {
			sites = append(sites, index)
		}
	}
	return sites
}
