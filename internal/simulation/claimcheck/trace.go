package claimcheck

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

// formatStep returns the time of step since origin.
func formatStep(step int) string { return convertToTime(step).Time().UTC().Format(time.TimeOnly) }

// formatTrace describes the sites, every request except signals, and the state at every period.
func (r *run) formatTrace(period time.Duration) string {
	var text strings.Builder
	for index := range r.sites {
		s := &r.sites[index]
		fmt.Fprintf(
			&text,
			"%s in %s: %.0f kWh, %.0f kW, import limit %v, export limit %v, has tariff: %t\n",
			s.ID,
			s.Region,
			s.Capacity.KWh(),
			s.RatedPower.KW(),
			*s.Terms.Import,
			*s.Terms.Export,
			s.Terms.Tariff != nil,
		)
	}
	text.WriteString("Each site shows kW, kWh above its floor, and kWh of share.\n")
	for step := range r.samples {
		for _, submitted := range r.requests {
			if submitted.step == step {
				text.WriteString(submitted.formatLine())
			}
		}
		for _, forecasts := range r.forecasts {
			if forecasts.step == step && len(forecasts.byCall) > 0 && !r.hasRequest(step, step+1, isAnyChange) {
				fmt.Fprintf(&text, "%s forecasts %+v\n", formatStep(step), forecasts.byCall)
			}
		}
		if step%countSteps(period) == countSteps(period)/2 {
			fmt.Fprintf(&text, "%s %s\n", formatStep(step), r.samples[step].formatLine())
		}
	}
	return text.String()
}

// timePattern matches the fields of a change that hold a time or a duration.
var timePattern = regexp.MustCompile(`"(Start|End|ReadyBy|Until|Duration|CallDuration|RefillTime)":\d+`)

func formatTimeField(field string) string {
	name, digits, _ := strings.Cut(field, ":")
	value, _ := strconv.ParseInt(digits, 10, 64) // timePattern matches only valid numbers.
	if strings.HasSuffix(name, `Duration"`) || strings.HasSuffix(name, `Time"`) {
		return name + ":" + time.Duration(value).String()
	}
	return name + ":" + formatStep(convertToStep(fleet.UnixMilli(value)))
}

func (r *request) formatLine() string {
	change := r.change
	if change.SetSignal != nil || change.Economics != nil || change.AddSites != nil || r.result == nil {
		return ""
	}
	encoded, err := json.Marshal(change)
	if err != nil {
		return err.Error()
	}
	line := strings.ReplaceAll(timePattern.ReplaceAllStringFunc(string(encoded), formatTimeField), `"`, "")
	if r.result.Refusal != nil {
		line += " refused: " + r.result.Refusal.Reason
	}
	if r.estimate != nil {
		line += fmt.Sprintf(" estimate %+v", *r.estimate)
	}
	return formatStep(r.step) + " " + line + "\n"
}

func (s *sample) formatLine() string {
	var text strings.Builder
	for _, state := range s.sites {
		fmt.Fprintf(&text, "%5.0f %4.0f %3.0f|", state.power.KW(), (state.chargeWh-state.restLevelWh)/1000,
			state.floors.Share.KWh())
	}
	fmt.Fprintf(&text, " %.0f kW", s.sumPower().KW())
	for _, claim := range s.claims {
		if claim.Kind.HasPower() {
			fmt.Fprintf(&text, ", %v %d of scope %d: %.0f kW", claim.Kind, claim.ID, claim.Scope, claim.Power.KW())
		}
	}
	for _, risk := range s.risks {
		fmt.Fprintf(&text, ", risk of %d at %s", risk.Schedule, formatStep(convertToStep(risk.At)))
	}
	return text.String()
}
