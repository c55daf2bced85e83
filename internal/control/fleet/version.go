package fleet

import "fmt"

// ClusterVersion numbers the sets of log entries that a program can apply. A release that adds a field or an
// operation to the log takes the next number, and uses the addition only once State.ClusterVersion has reached it.
// Zero is the version of a cluster that has saved nothing.
type ClusterVersion uint32

const (
	// format1ClusterVersion is the version of every cluster that wrote log format 1 or snapshot format 1.
	format1ClusterVersion ClusterVersion = 1
	// MinWritableVersion is the lowest version for which this program can write entries.
	MinWritableVersion ClusterVersion = 2
	// SupportedVersion is the highest version that this program can apply.
	SupportedVersion ClusterVersion = 7
)

// hasVersion3 reports whether entries may use the fields, operations and rules of cluster version 3. An entry that is
// applied without it must keep the effect that version 2 gave it. Each rule of a version has a predicate that names it.
func (s *State) hasVersion3() bool { return s.ClusterVersion >= 3 }

// hasVersion4 is hasVersion3 for cluster version 4.
func (s *State) hasVersion4() bool { return s.ClusterVersion >= 4 }

// hasVersion5 is hasVersion3 for cluster version 5.
func (s *State) hasVersion5() bool { return s.ClusterVersion >= 5 }

// hasVersion6 is hasVersion3 for cluster version 6.
func (s *State) hasVersion6() bool { return s.ClusterVersion >= 6 }

// isNewOrHasVersion6 is hasVersion6 for a rule that the API checks, possibly before a new cluster's first entry.
func (s *State) isNewOrHasVersion6() bool { return s.ClusterVersion == 0 || s.hasVersion6() }

// hasVersion7 is hasVersion3 for cluster version 7.
func (s *State) hasVersion7() bool { return s.ClusterVersion >= 7 }

// HasCurrentVersion reports whether every voter applies the rules of SupportedVersion. A new cluster starts there.
func (s *State) HasCurrentVersion() bool { return s.ClusterVersion == 0 || s.hasVersion7() }

// IsUpgrading reports whether a voter may still run a version before 4. A new cluster starts at SupportedVersion.
func (s *State) IsUpgrading() bool { return s.ClusterVersion != 0 && !s.hasVersion4() }

func (s *State) advanceClusterVersion(command *Command) {
	trackedPresence := s.TracksPresence()
	s.ClusterVersion = max(s.ClusterVersion, command.ClusterVersion)
	if s.TracksPresence() && !trackedPresence {
		s.startTrackingPresence()
	}
	if command.IsFormat1 {
		s.ClusterVersion = max(s.ClusterVersion, format1ClusterVersion)
	}
	if s.DefersEviction() {
		s.deferEvictions()
	}
}

func (v ClusterVersion) checkSupport() error {
	if v > SupportedVersion {
		return fmt.Errorf("cluster version is %d, and this program supports at most %d", v, SupportedVersion)
	}
	return nil
}
