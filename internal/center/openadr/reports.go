package openadr

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// maxMeteringWait is how long after a call its report waits for the readings of every site.
	maxMeteringWait = time.Hour
	// maxCancellationTime is the time within which a withdrawn call is expected to be cancelled.
	maxCancellationTime = 5 * time.Minute
)

// unitsByScale names the units that OpenADR defines for energy.
var unitsByScale = map[float64]string{1000: "KWH", -1000: "KWH"}

type reportTiming struct {
	StartInterval, NumIntervals, Frequency, Repeat int
	Historical                                     bool
}

// finalReportTiming is the schema's default: one report after the last interval.
var finalReportTiming = reportTiming{StartInterval: -1, NumIntervals: -1, Frequency: -1, Repeat: 1, Historical: true}

type report struct {
	EventID     string              `json:"eventID"`
	ClientName  string              `json:"clientName"`
	ReportName  string              `json:"reportName"`
	Descriptors []payloadDescriptor `json:"payloadDescriptors"`
	Resources   []resource          `json:"resources"`
}

type payloadDescriptor struct {
	ObjectType  string `json:"objectType"`
	PayloadType string `json:"payloadType"`
	Units       string `json:"units,omitempty"`
}

type resource struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
}

// reportMapping is a mapping for a report, and the units that the utility asked for, if any.
type reportMapping struct {
	openadrstate.Mapping
	units string
}

// listReportMappings returns the mappings of the supported descriptors, and an error if there is any other.
func (e *parsedEvent) listReportMappings(state *openadrstate.State) (requested []reportMapping, err error) {
	for index, encoded := range e.ReportDescriptors {
		descriptor := struct {
			reportTiming
			openadrstate.PayloadUnits
		}{reportTiming: finalReportTiming}
		isFinal := json.Unmarshal(encoded, &descriptor) == nil && descriptor.reportTiming == finalReportTiming
		mapping := findMapping(state.Settings.Mappings, descriptor.PayloadType)
		stated := cmp.Or(descriptor.Units, findUnits(state.Progress.ProgramUnits, descriptor.PayloadType))
		if !isFinal || mapping.Action != client.OpenADREnergyReport {
			err = fmt.Errorf("reportDescriptors[%d] needs the default timing and an energy_report mapping for %.128q",
				index, descriptor.PayloadType)
		} else if scaleErr := checkScale(mapping, stated, wattHoursByUnit); scaleErr != nil {
			err = fmt.Errorf("reportDescriptors[%d]: %w", index, scaleErr)
		} else {
			requested = append(requested, reportMapping{mapping, cmp.Or(stated, unitsByScale[mapping.Scale])})
		}
	}
	return requested, err
}

// buildReport returns an unnamed report with one interval for each call of the event that has run. isPending is set
// while a call of the event is open or still to come, or its report waits for the meters.
func (s *snapshot) buildReport(event *savedEvent) (result *report, isPending bool) {
	isUnfinished := func(part segment) bool { return s.now < part.end }
	if !event.IsDeleted && slices.ContainsFunc(event.segments[client.OpenADRStandbyCall], isUnfinished) {
		return nil, true
	}
	mappings, _ := event.listReportMappings(&s.State) // describeProblem reports the error.
	isRequested := len(mappings) > 0 && !event.IsReported
	mayBePartial := event.MayRepeat || s.mayLackLostCall(event)
	var intervals []interval
	for _, call := range s.calls {
		// The event has no interval left, so ReconcileCalls cancels a call that has yet to start.
		isWithdrawn := call.State == fleet.CallCancelled || call.IsOpen() && s.now.Add(maxCancellationTime) < call.Start
		if !call.BelongsToEvent(event.ID) || isWithdrawn || call.End <= call.Start {
			continue
		}
		if call.IsOpen() || isRequested && !call.IsMetered() && s.now < call.End.Add(maxMeteringWait) {
			return nil, true
		}
		intervals = append(intervals, buildInterval(&call, event.ID, mappings, mayBePartial))
	}
	if len(intervals) == 0 || !isRequested {
		return nil, false
	}
	result = &report{
		EventID: event.ID, ClientName: s.Settings.ClientName,
		Resources: []resource{{Name: "AGGREGATED_REPORT", Intervals: intervals}},
	}
	for _, mapping := range mappings {
		result.Descriptors = append(result.Descriptors,
			payloadDescriptor{"REPORT_PAYLOAD_DESCRIPTOR", mapping.PayloadType, mapping.units})
	}
	return result, false
}

// mayLackLostCall reports whether the event asks for power at a time that a recovery has lost, and that none of its
// saved calls covers. The batteries may then have delivered energy for it that no call has.
func (s *snapshot) mayLackLostCall(event *savedEvent) bool {
	for _, lost := range s.lostPeriods {
		recoveredAt := lost.End.Add(-lease.Duration)
		for _, part := range event.segments[client.OpenADRStandbyCall] {
			part.start, part.end = max(part.start, lost.Start), min(part.end, recoveredAt)
			if part.requestsPower() && !s.isCoveredByCalls(event, part) {
				return true
			}
		}
	}
	return false
}

// isCoveredByCalls reports whether the event's calls run throughout part, with its power.
func (s *snapshot) isCoveredByCalls(event *savedEvent, part segment) bool {
	start, end := part.start, part.end
	for previous := start - 1; previous < start && start < end; {
		previous = start
		for index := range s.calls {
			if call := &s.calls[index]; call.BelongsToEvent(event.ID) && call.Power == part.getPower() {
				if shift := event.getCallShift(call); call.Start.Add(-shift) <= start {
					start = max(start, call.End.Add(-shift))
				}
			}
		}
	}
	return start >= end
}

func buildInterval(call *fleet.Call, eventID string, mappings []reportMapping, mayBePartial bool) (result interval) {
	_, _ = fmt.Sscanf(call.Reference, eventID+"/%d/", &result.ID) // formatReference wrote it.
	seconds := (call.End - call.Start).GetOffset().Seconds()
	result.Period = period{Start: call.Start.FormatRFC3339(), Duration: fmt.Sprintf("PT%.0fS", seconds)}
	for _, mapping := range mappings {
		value := float64(call.GetDeliveredEnergy()) / mapping.Scale
		result.Payloads = append(result.Payloads, payload{Type: mapping.PayloadType, Values: []any{value}})
	}
	if mayBePartial || !call.IsMetered() || call.GetUncertainty() > 0 {
		result.Payloads = append(result.Payloads, payload{Type: "DATA_QUALITY", Values: []any{"ESTIMATED"}})
	}
	return result
}
