package fleet

import "slices"

// OperationSetOpenADR replaces the settings of the OpenADR client.
const OperationSetOpenADR Operation = "set_openadr"

// OpenADRSettings configure the OpenADR client. An empty URL disables it.
type OpenADRSettings struct {
	URL, ProgramID, ClientName, ClientID, ClientSecret, CACertificate string

	Targets     []string
	PollSeconds int
	Mappings    []OpenADRMapping
}

// OpenADRMapping gives a payload type an action. Scale converts between the payload's unit and the action's.
type OpenADRMapping struct {
	PayloadType, Action string
	Scale               float64
}

// OpenADREvent is an event of the utility's server, and the progress of the work for it.
type OpenADREvent struct {
	ID, JSON string
	// ReceivedAt is the start of an event that starts "now".
	ReceivedAt                       UnixMilli
	IsDeleted, IsApplied, IsReported bool
	// Problem is the reason why a part of the event is not followed.
	Problem string
}

// OpenADRProgress is the outcome of the leader's polls. Events are in the order of their last modification.
type OpenADRProgress struct {
	// Revision counts the saved changes. An update that was derived from another revision is ignored.
	Revision  uint64
	HasPolled bool
	Failure   string
	Events    []OpenADREvent
}

// OpenADRState is the replicated state of the OpenADR client. Its slices are replaced, never modified.
type OpenADRState struct {
	Settings OpenADRSettings
	Progress OpenADRProgress
}

// setSettings keeps the events only while the server and the program stay the same.
func (s *OpenADRState) setSettings(settings *OpenADRSettings) {
	progress := OpenADRProgress{Revision: s.Progress.Revision + 1}
	if settings.URL == s.Settings.URL && settings.ProgramID == s.Settings.ProgramID {
		progress.Events = slices.Clone(s.Progress.Events)
		for index := range progress.Events {
			progress.Events[index].IsApplied = false // The mappings may differ.
		}
	}
	*s = OpenADRState{Settings: *settings, Progress: progress}
}

func (s *OpenADRState) applyProgress(progress *OpenADRProgress) {
	if progress.Revision == s.Progress.Revision {
		s.Progress = *progress
		s.Progress.Revision++
	}
}
