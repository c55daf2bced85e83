// Package openadrstate holds the replicated settings and events of the OpenADR client.
package openadrstate

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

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
}

// Event is an event of the utility's server, and the progress of the work for it.
type Event struct {
	ID, JSON string
	// ReceivedAt is the start of an event that starts "now".
	ReceivedAt                       units.UnixMilli
	IsDeleted, IsApplied, IsReported bool
	// Problem is the reason why a part of the event is not followed.
	Problem string
}

// Progress is the outcome of the leader's polls. Events are in the order of their last modification.
type Progress struct {
	// Revision counts the saved changes. An update that was derived from another revision is ignored.
	Revision  uint64
	HasPolled bool
	Failure   string
	Events    []Event
}

// State is the replicated state of the OpenADR client. Its slices are replaced, never modified.
type State struct {
	Settings Settings
	Progress Progress
}

// SetSettings keeps the events only while the server and the program stay the same.
func (s *State) SetSettings(settings *Settings) {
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
