// Package openadrstate holds the replicated settings and events of the OpenADR client.
package openadrstate

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Actor names the client in the audit log and in its calls.
const Actor = "(openadr)"

// Settings configure the OpenADR client. An empty URL disables it.
type Settings struct {
	// ClientSecret is plain text, which only cluster version 2 saved.
	URL, ProgramID, ClientName, ClientID, ClientSecret, CACertificate string

	Targets     []string
	PollSeconds int
	Mappings    []Mapping
	// EncryptedSecret is the client secret under the voters' secret key.
	EncryptedSecret []byte `json:",omitempty"`
}

// Mapping gives a payload type an action. Scale converts between the payload's unit and the action's.
type Mapping struct {
	PayloadType, Action string
	Scale               float64
	// OfflineDurationMS is that of the mapping's standby calls. It needs cluster version 6.
	OfflineDurationMS int64 `json:",omitempty"`
	// Scope and Default are those of the mapping's limit. They need cluster version 6.
	Scope      string      `json:",omitempty"`
	HasDefault bool        `json:",omitempty"`
	Default    units.Watts `json:",omitempty"`
}

// String returns the mapping as audit records show it.
func (m Mapping) String() string {
	text := fmt.Sprintf("{%s %s %v", m.PayloadType, m.Action, m.Scale)
	if m.OfflineDurationMS != 0 {
		text += fmt.Sprint(" offline_duration=", m.GetOfflineDuration())
	}
	if m.Scope != "" {
		text += " scope=" + m.Scope
	}
	if m.HasDefault {
		text += fmt.Sprintf(" default_w=%d", m.Default)
	}
	return text + "}"
}

// GetOfflineDuration returns OfflineDurationMS as a duration.
func (m Mapping) GetOfflineDuration() time.Duration {
	return time.Duration(m.OfflineDurationMS) * time.Millisecond
}

// Event is an event of the utility's server, and the progress of the work for it.
type Event struct {
	ID, JSON string
	// ReceivedAt is the start of an event that starts "now".
	ReceivedAt                       units.UnixMilli
	IsDeleted, IsApplied, IsReported bool
	// Problem is the reason why a part of the event is not followed.
	Problem string

	// The next fields need cluster version 4. AwaitsReport keeps the event's calls in the call log.
	AwaitsReport bool `json:",omitempty"`
	// ReportSentAt is the time of a report request whose outcome is unknown.
	ReportSentAt units.UnixMilli `json:",omitempty"`
	// MissedUntil is the end of the newest interval that asked for a call and was over when it was received.
	MissedUntil units.UnixMilli `json:",omitempty"`
	// AwaitsProgram is set from the receipt of an event with unknown units until the server answers for the program.
	AwaitsProgram bool `json:",omitempty"`
	// StartsOnReceipt makes ReceivedAt follow the accepted clock steps, and ReceiptShift is their sum.
	StartsOnReceipt bool          `json:",omitempty"`
	ReceiptShift    time.Duration `json:",omitempty"`

	// The remaining fields need cluster version 6. OutrankedUntil is the event's end, if other events had prevailed at all
	// of its calls by then.
	OutrankedUntil units.UnixMilli `json:",omitempty"`
	// MayRepeat is set if the event may have run in the time that a recovery has lost.
	MayRepeat bool `json:",omitempty"`

	// FormerLimits needs cluster version 7. It marks the directions of which an earlier version had a limit.
	FormerLimits [2]bool `json:",omitzero"`
}

// PayloadUnits are the units that a descriptor states for a payload type.
type PayloadUnits struct{ PayloadType, Units string }

// Progress is the outcome of the leader's polls. Events are in the order of their last modification.
type Progress struct {
	// Revision counts the saved changes. An update that was derived from another revision is ignored.
	Revision  uint64
	HasPolled bool
	Failure   string
	Events    []Event

	// The remaining fields need cluster version 4. ProgramUnits apply where an event states no units. They have an
	// entry, possibly with empty Units, for each payload type that was mapped when the server answered for the program.
	ProgramUnits []PayloadUnits `json:",omitempty"`
	// PricedMappings, unless nil, are the earlier mappings from which the saved prices were derived.
	PricedMappings []Mapping `json:",omitempty"`
	// ListedEpoch is the newest recovery epoch in which the server has listed its events, or 0. It needs cluster version 6.
	ListedEpoch uint64 `json:",omitempty"`
}

// ConvertToVersion3 returns p without the fields that cluster version 3 cannot decode.
func (p Progress) ConvertToVersion3() Progress {
	p.Events, p.ProgramUnits, p.PricedMappings = slices.Clone(p.Events), nil, nil
	for index := range p.Events {
		event := &p.Events[index]
		event.AwaitsReport, event.ReportSentAt, event.MissedUntil, event.AwaitsProgram = false, 0, 0, false
		event.StartsOnReceipt = false
	}
	return p
}

// HasSameContent reports whether p and other differ at most in Revision.
func (p Progress) HasSameContent(other Progress) bool {
	return p.Failure == other.Failure && p.HasPolled == other.HasPolled && p.ListedEpoch == other.ListedEpoch &&
		slices.Equal(p.Events, other.Events) &&
		slices.Equal(p.ProgramUnits, other.ProgramUnits) && slices.Equal(p.PricedMappings, other.PricedMappings)
}

// State is the replicated state of the OpenADR client. Its slices are replaced, never modified.
type State struct {
	Settings Settings
	Progress Progress
}

// SetSettings keeps following the events of the same program, whose server may have a new URL. Those of any other
// stay as deleted events, so that one that started on receipt does not start again.
func (s *State) SetSettings(settings *Settings) {
	progress := s.Progress
	progress.Revision, progress.HasPolled, progress.Failure = progress.Revision+1, false, ""
	progress.Events = slices.Clone(progress.Events)
	hasNewProgram := settings.URL == "" || settings.ProgramID != s.Settings.ProgramID
	hasNewMappings := !slices.Equal(settings.Mappings, s.Settings.Mappings)
	if hasNewProgram {
		progress.ProgramUnits = nil
	}
	if hasNewMappings && progress.PricedMappings == nil {
		progress.PricedMappings = slices.Clone(s.Settings.Mappings)
	}
	for index, event := range progress.Events {
		if hasNewProgram {
			progress.Events[index] = Event{
				ID: event.ID, JSON: event.JSON, ReceivedAt: event.ReceivedAt, StartsOnReceipt: event.StartsOnReceipt,
				ReceiptShift: event.ReceiptShift,
				IsDeleted:    true, IsApplied: true, IsReported: true,
			}
		} else if hasNewMappings && !event.IsDeleted {
			progress.Events[index].IsApplied = false
		}
	}
	*s = State{Settings: *settings, Progress: progress}
}

// ShiftReceipts moves the events that start on receipt with a step of calendar time, and supersedes a running poll.
func (s *State) ShiftReceipts(step time.Duration) {
	if s.Progress.Revision == 0 {
		return
	}
	s.Progress.Revision, s.Progress.Events = s.Progress.Revision+1, slices.Clone(s.Progress.Events)
	for index := range s.Progress.Events {
		if event := &s.Progress.Events[index]; event.StartsOnReceipt {
			event.ReceivedAt, event.ReceiptShift = event.ReceivedAt.Add(step), event.ReceiptShift+step
		}
	}
}

// SetVersion3Settings is SetSettings as cluster versions 2 and 3 applied it.
func (s *State) SetVersion3Settings(settings *Settings) {
	progress := Progress{Revision: s.Progress.Revision + 1}
	if settings.URL == s.Settings.URL && settings.ProgramID == s.Settings.ProgramID {
		progress.Events = slices.Clone(s.Progress.Events)
		for index := range progress.Events {
			progress.Events[index].IsApplied = false // The mappings may differ.
		}
	}
	*s = State{Settings: *settings, Progress: progress}
}

// SaveProgress saves the outcome of a poll, unless that was derived from another revision. It returns the poll's
// failure if that is new, and the events whose problem is new.
func (s *State) SaveProgress(progress *Progress) (newFailure string, newProblems []Event) {
	previous := s.Progress
	if progress.Revision != previous.Revision {
		return "", nil
	}
	s.Progress = *progress
	s.Progress.Revision++
	if progress.Failure != previous.Failure {
		newFailure = progress.Failure
	}
	for _, event := range progress.Events {
		isRecorded := func(saved Event) bool { return saved.ID == event.ID && saved.Problem == event.Problem }
		if event.Problem != "" && !slices.ContainsFunc(previous.Events, isRecorded) {
			newProblems = append(newProblems, event)
		}
	}
	return newFailure, newProblems
}
