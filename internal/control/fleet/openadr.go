package fleet

import "slices"

// Values of Operation for the OpenADR client. The last two occur only as refusals in the audit log.
const (
	OperationSetOpenADR         Operation = "set_openadr"
	OperationPollOpenADR        Operation = "poll_openadr"
	OperationFollowOpenADREvent Operation = "follow_openadr_event"
)

// OpenADRSettings configure the OpenADR client. An empty URL disables it.
type OpenADRSettings struct {
	// ClientSecret is plain text, which only cluster version 2 saved.
	URL, ProgramID, ClientName, ClientID, ClientSecret, CACertificate string

	Targets     []string
	PollSeconds int
	Mappings    []OpenADRMapping
	// EncryptedSecret is the client secret under the voters' secret key.
	EncryptedSecret []byte `json:",omitempty"`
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

// applyOpenADRProgress saves the outcome of a poll, together with an audit record of each new failure and problem.
func (t *transaction) applyOpenADRProgress(change *Change) {
	old, progress := t.OpenADR.Progress, change.UpdateOpenADR
	if progress.Revision != old.Revision {
		return
	}
	t.OpenADR.Progress = *progress
	t.OpenADR.Progress.Revision++
	if !t.HasVersion3() {
		return
	}
	addRecord := func(operation Operation, reason string, events ...OpenADREvent) {
		t.Audit.addChange(&Change{Actor: change.Actor, UpdateOpenADR: &OpenADRProgress{Events: events}}, &Result{
			Operation: operation, Version: t.Version, Time: t.command.Time,
			Refusal: newRefusal(RefusedInvalid, "%s", reason),
		}, nil)
	}
	if progress.Failure != "" && progress.Failure != old.Failure {
		addRecord(OperationPollOpenADR, progress.Failure)
	}
	for _, event := range progress.Events {
		isRecorded := func(saved OpenADREvent) bool { return saved.ID == event.ID && saved.Problem == event.Problem }
		if event.Problem != "" && !slices.ContainsFunc(old.Events, isRecorded) {
			addRecord(OperationFollowOpenADREvent, event.Problem, OpenADREvent{ID: event.ID})
		}
	}
}
