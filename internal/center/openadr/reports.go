package openadr

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

// reportName identifies, with the event ID and the client name, the one report of an event.
const reportName = "delivered-energy"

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

// listReportMappings returns the mappings of the supported descriptors, and an error if there is any other.
func (e *parsedEvent) listReportMappings(
	mappings []openadrstate.Mapping,
) (requested []openadrstate.Mapping, err error) {
	for index, encoded := range e.ReportDescriptors {
		descriptor := struct {
			reportTiming
			PayloadType string
		}{reportTiming: finalReportTiming}
		isFinal := json.Unmarshal(encoded, &descriptor) == nil && descriptor.reportTiming == finalReportTiming
		mapping := findMapping(mappings, descriptor.PayloadType)
		if isFinal && mapping.Action == client.OpenADREnergyReport {
			requested = append(requested, mapping)
		} else {
			err = fmt.Errorf("reportDescriptors[%d] needs the default timing and an energy_report mapping for %.128q",
				index, descriptor.PayloadType)
		}
	}
	return requested, err
}

// buildReport returns one interval for each call of the event that has started. isPending is set while a call of
// the event is open or still to come.
func (s *snapshot) buildReport(saved openadrstate.Event) (result *report, isPending bool) {
	parsed, _ := parseEvent(saved, s.Settings.Mappings) // describeProblem reports both errors.
	mappings, _ := parsed.listReportMappings(s.Settings.Mappings)
	isUnfinished := func(part segment) bool { return s.now < part.end }
	if !saved.IsDeleted && slices.ContainsFunc(parsed.segments[client.OpenADRStandbyCall], isUnfinished) {
		return nil, true
	}
	var intervals []interval
	for _, call := range s.calls {
		var current interval
		_, err := fmt.Sscanf(call.Reference, saved.ID+"/%d/", &current.ID)
		if err != nil || call.Actor != actor || call.State == fleet.CallCancelled {
			continue
		}
		if call.State == fleet.CallScheduled || call.State == fleet.CallActive {
			return nil, true
		}
		seconds := (call.End - call.Start).GetOffset().Seconds()
		current.Period = period{Start: call.Start.FormatRFC3339(), Duration: fmt.Sprintf("PT%.0fS", seconds)}
		for _, mapping := range mappings {
			value := float64(call.Run.GetEnergy()) / mapping.Scale
			current.Payloads = append(current.Payloads, payload{Type: mapping.PayloadType, Values: []any{value}})
		}
		intervals = append(intervals, current)
	}
	if len(intervals) == 0 || len(mappings) == 0 || saved.IsReported {
		return nil, false
	}
	result = &report{
		EventID: saved.ID, ClientName: s.Settings.ClientName, ReportName: reportName,
		Resources: []resource{{Name: "AGGREGATED_REPORT", Intervals: intervals}},
	}
	for _, mapping := range mappings {
		result.Descriptors = append(result.Descriptors,
			payloadDescriptor{"REPORT_PAYLOAD_DESCRIPTOR", mapping.PayloadType, unitsByScale[mapping.Scale]})
	}
	return result, false
}

// sendReport queries the server first, because a server stores a repeated report twice.
func (c *connection) sendReport(ctx context.Context, outgoing *report) error {
	type header struct{ EventID, ClientName, ReportName string }
	query := url.Values{"eventID": {outgoing.EventID}, "clientName": {outgoing.ClientName}}
	isStored := false
	err := visitObjects(ctx, c, "/reports", query, func(stored header) {
		isStored = isStored || stored == header{outgoing.EventID, outgoing.ClientName, reportName}
	})
	if err != nil || isStored {
		return err
	}
	body, err := json.Marshal(outgoing)
	if err != nil {
		return err
	}
	return c.sendRequest(ctx, http.MethodPost, "/reports", body, &header{})
}
