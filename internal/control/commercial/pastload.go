package commercial

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// PastLoad is the saved form of planner.PastLoad, which the API has validated. End is in UTC.
type PastLoad struct {
	End        time.Time              `json:",omitzero"`
	Hourly     []units.Watts          `json:",omitempty"`
	MonthPeaks map[string]units.Watts `json:",omitempty"`
}

// PastLoadUpdate replaces the PastLoad of a site.
type PastLoadUpdate struct {
	Site string
	Load PastLoad
}

// SavedPastLoad is a PastLoad with the version of the change that saved it.
type SavedPastLoad struct {
	Revision lease.Version
	Load     PastLoad
}

// GetPastLoad returns the zero value for a site without an import.
func (i *Inputs) GetPastLoad(site units.SiteIndex) SavedPastLoad {
	if int(site) < len(i.PastLoads) {
		return i.PastLoads[site]
	}
	return SavedPastLoad{}
}

// SetPastLoad replaces the past load of one of siteCount sites.
func (i *Inputs) SetPastLoad(site units.SiteIndex, siteCount int, saved SavedPastLoad) {
	all := make([]SavedPastLoad, siteCount)
	copy(all, i.PastLoads)
	all[site] = saved
	i.PastLoads = all
}
