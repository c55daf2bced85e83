package timing

import (
	"cmp"
	"math"
	"slices"
)

const maxRenewalGroupCount = 100

// LateRenewal describes the late renewals that ended in one second.
type LateRenewal struct {
	EndS    float64 `json:"end_s"`
	MaxGapS float64 `json:"max_gap_s"`
	Count   int     `json:"count"`
	// Site has the longest gap. Events lists its sessions and envelopes in that gap.
	Site   string `json:"site"`
	Events string `json:"events"`
	// These count the sites by machine, and by their node at the start and at the end of the gap.
	Machines   map[string]int `json:"machines"`
	StartNodes map[string]int `json:"start_nodes"`
	EndNodes   map[string]int `json:"end_nodes"`
	// ReconnectedCount counts the sites that opened a session during the gap.
	ReconnectedCount int `json:"reconnected_count"`
}

// Gap is one late renewal.
type Gap struct {
	// Site and Events are those of LateRenewal.
	Site, Events, Machine  string
	EndS, DurationS        float64
	StartNodeID, EndNodeID int
	HasReconnected         bool
}

func groupLateRenewals(gaps []Gap) (groups []LateRenewal) {
	slices.SortFunc(
		gaps,
		func(x, y Gap) int { return cmp.Or(cmp.Compare(x.EndS, y.EndS), cmp.Compare(x.Site, y.Site)) },
	)
	for _, gap := range gaps {
		if second := math.Floor(gap.EndS); len(groups) == 0 || groups[len(groups)-1].EndS != second {
			groups = append(groups, LateRenewal{
				EndS: second, Machines: map[string]int{}, StartNodes: map[string]int{}, EndNodes: map[string]int{},
			})
		}
		group := &groups[len(groups)-1]
		if gap.DurationS > group.MaxGapS {
			group.MaxGapS, group.Site, group.Events = gap.DurationS, gap.Site, gap.Events
		}
		group.Count++
		group.Machines[gap.Machine]++
		group.StartNodes[formatNode(gap.StartNodeID)]++
		group.EndNodes[formatNode(gap.EndNodeID)]++
		if gap.HasReconnected {
			group.ReconnectedCount++
		}
	}
	return groups[:min(len(groups), maxRenewalGroupCount)]
}
