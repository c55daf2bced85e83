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
	SupportedVersion ClusterVersion = 4
)

// HasVersion3 reports whether entries may use the fields, operations and rules of cluster version 3. An entry that is
// applied without it must keep the effect that version 2 gave it.
func (s *State) HasVersion3() bool { return s.ClusterVersion >= 3 }

// HasVersion4 is HasVersion3 for cluster version 4.
func (s *State) HasVersion4() bool { return s.ClusterVersion >= 4 }

// SupportedRevision is the newest revision of the rules of cluster version 4. The leader puts it into its first entries,
// so that earlier entries of that version keep their effect.
const SupportedRevision = 1

// hasRevision1 is HasVersion3 for revision 1 of cluster version 4.
func (s *State) hasRevision1() bool { return s.RulesRevision >= 1 }

// IsUpgrading reports whether a voter may still run an earlier release. A new cluster starts at SupportedVersion.
func (s *State) IsUpgrading() bool { return s.ClusterVersion != 0 && !s.HasVersion4() }

func (s *State) raiseClusterVersion(command *Command) {
	s.ClusterVersion = max(s.ClusterVersion, command.ClusterVersion)
	s.RulesRevision = max(s.RulesRevision, command.RulesRevision)
	if command.IsFormat1 {
		s.ClusterVersion = max(s.ClusterVersion, format1ClusterVersion)
	}
	if s.HasVersion4() {
		s.deferEvictions()
	}
}

func (v ClusterVersion) checkSupport(revision uint32) error {
	if revision > SupportedRevision {
		return fmt.Errorf("rules revision is %d, and this program supports at most %d", revision, SupportedRevision)
	}
	if v > SupportedVersion {
		return fmt.Errorf("cluster version is %d, and this program supports at most %d", v, SupportedVersion)
	}
	return nil
}
