package fleet

import "zephra.example/zephra/internal/control/openadrstate"

// Values of Operation for the OpenADR client. The last two occur only as refusals in the audit log.
const (
	OperationSetOpenADR         Operation = "set_openadr"
	OperationPollOpenADR        Operation = "poll_openadr"
	OperationFollowOpenADREvent Operation = "follow_openadr_event"
)

// applyOpenADRProgress saves the outcome of a poll, together with an audit record of each new failure and problem.
func (t *transaction) applyOpenADRProgress(change *Change) {
	failure, problems := t.OpenADR.SaveProgress(change.UpdateOpenADR)
	if !t.HasVersion3() {
		return
	}
	addRecord := func(operation Operation, reason string, events ...openadrstate.Event) {
		recorded := &Change{Actor: change.Actor, UpdateOpenADR: &openadrstate.Progress{Events: events}}
		t.Audit.AddChange(recorded, &Result{
			Operation: operation, Version: t.Version, Time: t.command.Time,
			Refusal: newRefusal(RefusedInvalid, "%s", reason),
		}, nil)
	}
	if failure != "" {
		addRecord(OperationPollOpenADR, failure)
	}
	for _, event := range problems {
		addRecord(OperationFollowOpenADREvent, event.Problem, openadrstate.Event{ID: event.ID})
	}
}
