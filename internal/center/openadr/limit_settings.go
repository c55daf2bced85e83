package openadr

import (
	"cmp"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/scopetree"
)

// ImportLimitType is the payload type of a limit on the power that a grid connection imports.
const ImportLimitType = "IMPORT_CAPACITY_LIMIT"

// BoundsImport reports whether mappings give the charge limit only values of ImportLimitType, for a single site.
func BoundsImport(mappings []openadrstate.Mapping) (isBound bool) {
	for _, mapping := range mappings {
		if mapping.Action != client.OpenADRChargeLimit {
			continue
		}
		scope, _ := scopetree.Parse(mapping.Scope) // The API has checked it.
		if isBound = mapping.PayloadType == ImportLimitType && scope.SiteID != ""; !isBound {
			break
		}
	}
	return isBound
}

// FindDroppedLimitEvent returns the ID of a saved event that may set a limit of action after now, and whose program
// or targets next does not follow, or "". A disabled client keeps its last events as deleted ones.
func FindDroppedLimitEvent(
	state *openadrstate.State, next *openadrstate.Settings, action string, now fleet.UnixMilli,
) string {
	for _, saved := range state.Progress.Events {
		if saved.IsDeleted && state.Settings.URL != "" || isFollowed(next, []byte(saved.JSON)) {
			continue
		}
		parsed, _ := parseEvent(saved, next.Mappings) // An invalid event may keep a limit too.
		if (slices.Contains(parsed.possibleLimits, action) || parsed.failures[action] != nil) &&
			now < cmp.Or(parsed.end, endOfTime) {
			return saved.ID
		}
	}
	return ""
}
