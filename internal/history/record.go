// Package history defines the records that batteries, sites, clients and the fault injector write
// during a run, and their JSON Lines files. It imports no protocol logic. See docs/history.md.
package history

import "zephra.example/zephra/internal/protocol/units"

// FormatVersion is the version of the file format.
const FormatVersion = 1

// Record is one line of a history. Exactly one pointer field is set. Every units.Instant is on the
// recording host's true monotonic clock, never on a site's skewed clock. The battery records of one
// site are in time order within one file, and so are its controller records. Others need no order.
type Record struct {
	Time units.Instant `json:"t"`
	// Site is the site ID of the records from Battery to StoredRun.
	Site string `json:"site,omitempty"`

	// Written by the simulated battery.
	Battery *Battery `json:"battery,omitempty"`

	// Written by the site controller.
	Boot      *Boot      `json:"boot,omitempty"`
	Session   *Session   `json:"session,omitempty"`
	Apply     *Apply     `json:"apply,omitempty"`
	Fallback  *Fallback  `json:"fallback,omitempty"`
	Reading   *Reading   `json:"reading,omitempty"`
	Confirmed *Confirmed `json:"confirmed,omitempty"`

	// Written by the site's process.
	SocketFailure *SocketFailure `json:"socket_failure,omitempty"`

	// Written by a process with several sites, under the ID of its first.
	Stall *Stall `json:"stall,omitempty"`

	// Written by a gateway with synthetic sites.
	CohortChange *CohortChange `json:"cohort_change,omitempty"`

	// Written by the scenario runner.
	Member      *Member      `json:"member,omitempty"`
	Stored      *Stored      `json:"stored,omitempty"`
	StoredRun   *StoredRun   `json:"stored_run,omitempty"`
	Request     *Request     `json:"request,omitempty"`
	Fault       *Fault       `json:"fault,omitempty"`
	Failure     *Failure     `json:"failure,omitempty"`
	Run         *Run         `json:"run,omitempty"`
	Usage       *Usage       `json:"usage,omitempty"`
	Alarms      *Alarms      `json:"alarms,omitempty"`
	Settlement  *Settlement  `json:"settlement,omitempty"`
	AwardReport *AwardReport `json:"award_report,omitempty"`

	// Written by a traced node or site process.
	Trace *Trace `json:"trace,omitempty"`

	// Written only in a run on several machines.
	Probe *Probe `json:"probe,omitempty"`
	Mark  *Mark  `json:"mark,omitempty"`

	// Written by OpenWriter.
	Header *Header `json:"header,omitempty"`
}

// Recorder accepts records. Writer, Shard and verify.Checker implement it, and all are safe for concurrent use.
type Recorder interface {
	// Append adds record. The caller does not modify its Request, Fault or Run afterwards.
	Append(record Record)
}

// Header is the first record of a file. It is repeated each time that the file is reopened.
type Header struct {
	Version int `json:"version"`
	// Clock identifies the monotonic clock of the records that follow.
	Clock string `json:"clock"`
}

// Version is the pair (recovery epoch, log index) of an envelope or of a saved change.
type Version [2]uint64

// Before reports whether v is older than other.
func (v Version) Before(other Version) bool {
	return v[0] < other[0] || v[0] == other[0] && v[1] < other[1]
}
