package dst

import (
	"fmt"
	"strings"
)

// knownFailure is an open bug that a seed of the default sweeps shows with separate streams.
type knownFailure struct {
	profile string
	seed    uint64
	// message is a part of the violation.
	message string
}

// The causes are in journal/failing-seeds.md.
var knownFailures = []knownFailure{
	{Day.Name, 0, "expected 0.062 MW, actual 0.061 MW"},
	{Groups.Name, 10, "region region-0 was off a feasible target"},
}

// excludeKnownFailure returns the error of a run, unless knownFailures expects it. A seed that no longer fails as
// expected is an error too, so that a fix removes its entry.
func excludeKnownFailure(profile Profile, seed uint64, err error) error {
	if !profile.HasSeparateStreams || profile.SkipsTracking || profile.hasSlowInverters || *isTraced ||
		profile.HasLargeFleetRules {
		return err
	}
	for _, known := range knownFailures {
		switch {
		case known.profile != profile.Name || known.seed != seed:
		case err == nil:
			return fmt.Errorf("no longer fails with %q: remove it from knownFailures", known.message)
		case strings.Contains(err.Error(), known.message):
			return nil
		}
	}
	return err
}
