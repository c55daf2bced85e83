package dst

import (
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxContactAge is the 6 s of L6 on a slow clock.
	maxContactAge      = 6060 * time.Millisecond
	maxEvidenceAge     = 5 * time.Second
	minSplitRegionSize = 10
)

// contactEvidence is the contact that had truly occurred when a command was proposed (E5).
type contactEvidence struct {
	isSilent map[units.SiteIndex]bool
	isSplit  bool
}

// checkProposal checks L6, and saves the evidence for any lowering that command causes once it is committed.
func (s *simulation) checkProposal(state *fleet.State, command *fleet.Command, data []byte) {
	for _, renewal := range command.Renewals {
		h, saved := s.registered[renewal.Site], state.Ledger.Rows[renewal.Site].Anchor
		isNewer := state.ResolveAnchor(renewal).BootID != saved.BootID || renewal.Value.Sequence > saved.Sequence
		if age := s.now.Sub(h.contactAt); isNewer && age > maxContactAge {
			reportViolation("L6", "%s is renewed %v after its last two-way contact", h.definition.ID, age)
		}
	}
	if len(command.Requests)+len(command.Shares)+len(command.ReleasedReserves) == 0 && !command.Call.Spends {
		return
	}
	since := s.now.Add(-maxEvidenceAge)
	for index := range command.Requests {
		since = max(since, s.findRequest(command.Requests[index].Change.Key).acceptedAt)
	}
	evidence := &contactEvidence{isSilent: map[units.SiteIndex]bool{}}
	// The last element of each slice is for the whole fleet.
	fleetIndex := len(state.Regions)
	siteCounts, silentCounts := make([]float64, fleetIndex+1), make([]float64, fleetIndex+1)
	var shareWh, silentShareWh float64
	for index := range state.Ledger.Rows {
		row := &state.Ledger.Rows[index]
		isSilent := s.registered[index].contactAt < since
		if isSilent {
			evidence.isSilent[units.SiteIndex(index)] = true
		}
		isRemoved := row.Service == escrow.OutOfService || row.Service == escrow.Draining && row.State == escrow.Expired
		if row.State == escrow.NeverLeased || row.State == escrow.Retired || isRemoved {
			continue
		}
		share := max(row.Confirmed, state.Sites[index].ShareBeforeCalls) // A call's release counts until the refill.
		shareWh += float64(share)
		if isSilent {
			silentShareWh += float64(share)
		}
		for _, scope := range []int{row.Region, fleetIndex} {
			siteCounts[scope]++
			if isSilent {
				silentCounts[scope]++
			}
		}
	}
	evidence.isSplit = 100*silentCounts[fleetIndex] > state.Split.FleetPercent*siteCounts[fleetIndex] ||
		100*silentShareWh > state.Split.FleetPercent*shareWh
	for region, siteCount := range siteCounts[:fleetIndex] {
		evidence.isSplit = evidence.isSplit ||
			siteCount >= minSplitRegionSize && 100*silentCounts[region] > state.Split.RegionPercent*siteCount
	}
	s.log.evidence[string(data)] = evidence
}

// checkLowering checks a committed lowering at the site lowered, or of a fleet setting if lowered is nil.
func (e *contactEvidence) checkLowering(lowered *siteHost) {
	switch {
	case e == nil:
		reportViolation("E5", "an entry without requests or shares lowers a reserve")
	case e.isSplit:
		reportViolation("P4", "a lowering is saved although the fleet was split")
	case lowered != nil && e.isSilent[lowered.index]:
		reportViolation("E5", "a reserve of %s is lowered without contact after the request", lowered.definition.ID)
	}
}
