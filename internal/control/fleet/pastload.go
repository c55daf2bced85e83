package fleet

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// OperationSetPastLoad is the Operation of a PastLoadUpdate.
const OperationSetPastLoad Operation = "set_past_load"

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
func (e *Economics) GetPastLoad(site units.SiteIndex) SavedPastLoad {
	if int(site) < len(e.PastLoads) {
		return e.PastLoads[site]
	}
	return SavedPastLoad{}
}

func (t *transaction) setPastLoad(update *PastLoadUpdate) *Refusal {
	site, refusal := t.findActiveSite(update.Site)
	if refusal != nil {
		return refusal
	}
	all := make([]SavedPastLoad, len(t.Sites))
	copy(all, t.Economics.PastLoads)
	all[site] = SavedPastLoad{Revision: t.Version, Load: update.Load}
	t.Economics.PastLoads = all
	return nil
}
