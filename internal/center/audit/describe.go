package audit

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
	"zephra.example/zephra/internal/control/allowance"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
)

// describeChange calls addPart at least once. It leaves out the hashes of secrets.
func describeChange(change *fleet.Change, result *fleet.Result, addPart func(siteID, detail string)) {
	switch {
	case len(change.AddSites) > 0:
		for _, site := range change.AddSites {
			addPart(
				site.ID,
				formatFields("region", site.Region, "group", site.Group,
					"capacity_wh", site.Capacity, "rated_power_w", site.RatedPower,
					"maker_minimum_wh", &site.MakerMinimum, "client_reserve_wh", &site.ClientReserve),
			)
		}
	case len(change.SetReserves) > 0:
		for _, update := range change.SetReserves {
			addPart(
				update.Site,
				formatFields("client_reserve", update.ClientReserve, "maker_minimum", update.MakerMinimum),
			)
		}
	case change.SetSettings != nil:
		update := change.SetSettings
		addPart(
			"",
			formatFields(
				"commitment_wh",
				update.Commitment,
				"reserve_accounting",
				update.Accounting,
				"contingency",
				update.Contingency,
				"churn_margin_percent",
				update.ChurnMarginPercent,
				"split_fleet_percent",
				update.SplitFleetPercent,
				"split_region_percent",
				update.SplitRegionPercent,
				"call_duration",
				update.CallDuration,
				"standby_call_in_split",
				update.AllowsCallInSplit,
			),
		)
	case change.EditSite != nil:
		edit := change.EditSite
		addPart(edit.Site,
			formatFields("region", edit.Region, "capacity_wh", edit.Capacity, "rated_power_w", edit.RatedPower,
				"group", edit.Group))
	case len(change.SetGroups) > 0:
		for _, update := range change.SetGroups {
			addPart(update.Site, formatFields("group", &update.Group))
		}
	case change.SetService != nil:
		addPart(change.SetService.Site, formatFields("in_service", &change.SetService.IsInService))
	case change.StartRaise != nil:
		raise := change.StartRaise
		scope := ""
		if raise.Region == "" && len(raise.Sites) == 0 {
			scope = "fleet"
		}
		detail := formatFields("raise_id", result.Raise, "region", raise.Region, "scope", scope,
			"client_reserve", raise.Reserve, "ready_by", raise.ReadyBy, "until", raise.Until)
		for _, siteID := range append([]string{""}, raise.Sites...) {
			addPart(siteID, detail)
		}
	case change.Stop != nil:
		addPart(change.Stop.Scope.SiteID,
			formatFields("stop_id", result.Stop, "scope", change.Stop.Scope.String(), "reason", change.Stop.Reason))
	case change.Resume != 0:
		addPart("", formatFields("stop_id", change.Resume))
	case change.SetLimit != nil:
		addPart(change.SetLimit.Scope.SiteID, describeLimit(change.SetLimit))
	case change.RemoveLimit != "":
		addPart("", formatFields("name", change.RemoveLimit))
	case change.ReleaseAllowance != "":
		addPart(change.ReleaseAllowance, "")
	case change.EndRaise != 0:
		addPart("", formatFields("raise_id", change.EndRaise))
	case change.SetSchedule != nil:
		addPart("", describeSchedule(change.SetSchedule, result))
	case change.WithdrawSchedule != 0:
		addPart("", formatFields("schedule_id", change.WithdrawSchedule))
	case change.SetAward != nil:
		addPart("", describeAward(change.SetAward, result))
	case change.WithdrawAward != "":
		addPart("", formatFields("award_id", result.Award, "name", change.WithdrawAward))
	case change.SetSignal != nil:
		value := change.SetSignal
		addPart("", formatFields("region", value.Region, "award", value.Award,
			"power_w", &value.Power, "timeout", value.Timeout))
	case change.PlaceCall != nil:
		call := change.PlaceCall
		addPart("", formatFields(
			"call_id",
			result.Call,
			"power_w",
			call.Power,
			"start",
			call.Start,
			"duration",
			call.Duration,
			"refill",
			call.RefillTime,
			"replaces_call_id",
			call.Replaces,
			"reference",
			call.Reference,
			"price_per_mwh",
			call.Price,
			"offline_duration",
			call.OfflineDuration,
		))
	case change.EndCall != 0:
		addPart("", formatFields("call_id", change.EndCall))
	case change.PlaceOrder != nil:
		order := change.PlaceOrder
		addPart("", formatFields("order_id", result.Order, "region", order.Region, "power_w", &order.Power,
			"start", order.Start, "duration", order.Duration, "price_per_mwh", order.Price))
	case change.SetOpenADR != nil:
		settings := change.SetOpenADR
		addPart("", formatFields("enabled", new(settings.URL != ""), "url", settings.URL,
			"program_id", settings.ProgramID, "mappings", settings.Mappings, "client_id", settings.ClientID))
	case change.UpdateOpenADR != nil && len(change.UpdateOpenADR.Events) > 0:
		addPart("", formatFields("event_id", change.UpdateOpenADR.Events[0].ID))
	case change.CloseMonth != nil:
		addPart("", formatFields("month", change.CloseMonth.Month, "sha256", change.CloseMonth.Digest))
	case change.Rebalance != nil && len(change.Rebalance.ListWeights()) > 0:
		for _, weight := range change.Rebalance.ListWeights() {
			addPart(weight.Site, formatFields("weight", &weight.Weight))
		}
	case change.Economics != nil:
		describeEconomics(change.Economics, addPart)
	case change.AcceptClockStep != nil:
		addPart("", formatFields("step", change.AcceptClockStep))
	case change.AcknowledgeAlarm != nil:
		addPart("", formatFields("alarm_id", change.AcknowledgeAlarm.ID, "note", change.AcknowledgeAlarm.Note))
	case change.Tokens != nil && change.Tokens.Create != nil:
		token := change.Tokens.Create
		detail := formatFields("name", token.Name, "role", token.Role, "lifetime", token.Lifetime,
			"scope", token.Scope, "max_power_w", token.MaxPower)
		addPart("", detail)
		for _, siteID := range token.Sites {
			addPart(siteID, detail)
		}
	case change.Tokens != nil:
		addPart("", formatFields("name", change.Tokens.Revoke))
	case change.EnrollmentTokens != nil && len(change.EnrollmentTokens.Tokens) > 0:
		for _, token := range change.EnrollmentTokens.Tokens {
			addPart(token.Site, formatFields("lifetime", change.EnrollmentTokens.Lifetime))
		}
	case change.EnrollSite != nil:
		addPart(change.EnrollSite.Site, formatFields("key_sha256", change.EnrollSite.KeyHash))
	default:
		addPart(change.RetireSite+change.RevokeCertificate, formatFields("order_id", change.CancelOrder))
	}
}

// describeSchedule lists the start of each run of adjacent intervals of one length, and then their powers.
func describeSchedule(request *fleet.ScheduleRequest, result *fleet.Result) string {
	text := []byte(formatFields("schedule_id", max(request.ID, result.Schedule), "reference", request.Reference,
		"region", request.Region, "price_per_mwh", request.Price, "offline_duration", request.OfflineDuration))
	var previous fleet.ScheduleInterval
	for _, interval := range request.Intervals {
		length := interval.End - interval.Start
		if interval.Start == previous.End && length == previous.End-previous.Start {
			text = fmt.Append(text, ",", interval.Power)
		} else {
			fields := formatFields("start", interval.Start, "interval", length.GetOffset(), "powers_w", &interval.Power)
			text = fmt.Append(text, " ", fields)
		}
		previous = interval
	}
	return strings.TrimSpace(string(text))
}

func describeAward(request *fleet.AwardRequest, result *fleet.Result) string {
	parts := []string{
		formatFields(
			"award_id",
			result.Award,
			"name",
			request.Name,
			"scope",
			request.Region,
			"duration",
			request.Duration,
		),
	}
	for _, interval := range request.Intervals {
		parts = append(parts, formatFields("start", interval.Start, "end", interval.End,
			"up_w", &interval.Up, "down_w", &interval.Down, "price_per_mwh", interval.Price))
	}
	return strings.Join(parts, " ")
}

func describeEconomics(update *commercial.Update, addPart func(siteID, detail string)) {
	switch prices, terms := update.SetPrices, update.SetTerms; {
	case prices != nil:
		addPart("", formatFields("region", prices.Region, "start", prices.Start, "interval", prices.Interval,
			"price_count", len(prices.PerMWh), "market", prices.Market, "removed", prices.RemovesOverride))
	case terms != nil:
		detail := formatFields(
			"region",
			terms.Region,
			"tariff",
			terms.Tariff,
			"time_zone",
			terms.TimeZone,
			"import_limit_w",
			terms.Import,
			"export_limit_w",
			terms.Export,
			"efficiency",
			terms.Efficiency,
			"wear_per_kwh",
			terms.WearPerKWh,
		)
		for _, site := range terms.Sites {
			addPart(site, detail)
		}
		if len(terms.Sites) == 0 {
			addPart("", detail)
		}
	case update.SetPastLoad != nil:
		past := update.SetPastLoad
		addPart(past.Site, formatFields("hour_count", len(past.Load.Hourly), "month_count", len(past.Load.MonthPeaks)))
	case update.SetTariff != nil:
		addPart("", formatFields("name", update.SetTariff.Name))
	default:
		addPart("", formatFields("name", update.DeleteTariff))
	}
}

// formatFields joins alternating names and values. It omits zero values, but not pointers to them.
func formatFields(pairs ...any) string {
	var fields []string
	for index := 0; index < len(pairs); index += 2 {
		if value := reflect.ValueOf(pairs[index+1]); !value.IsZero() {
			fields = append(fields, fmt.Sprint(pairs[index], "=", formatValue(reflect.Indirect(value).Interface())))
		}
	}
	return strings.Join(fields, " ")
}

// describeLimit gives the range of the steps in each direction.
func describeLimit(limit *allowance.Limit) string {
	pairs := []any{"name", limit.Name, "scope", limit.Scope.String(), "step_count", len(limit.Steps)}
	if len(limit.Steps) > 0 {
		pairs = append(pairs, "start", limit.Steps[0].Start, "end", limit.Steps[len(limit.Steps)-1].End)
	}
	for direction, name := range allowance.DirectionNames {
		if limit.HasSteps(direction) {
			compare := func(a, b allowance.Step) int { return cmp.Compare(a.Power[direction], b.Power[direction]) }
			pairs = append(pairs, "min_"+name+"_w", new(slices.MinFunc(limit.Steps, compare).Power[direction]),
				"max_"+name+"_w", new(slices.MaxFunc(limit.Steps, compare).Power[direction]))
		} else if limit.Base[direction] != allowance.Unlimited {
			pairs = append(pairs, name+"_w", &limit.Base[direction])
		}
		if limit.Default[direction] != allowance.Unlimited {
			pairs = append(pairs, "default_"+name+"_w", &limit.Default[direction])
		}
	}
	return formatFields(pairs...)
}

func formatValue(value any) string {
	switch value := value.(type) {
	case fleet.UnixMilli:
		return time.UnixMilli(int64(value)).UTC().Format(time.RFC3339)
	case fleet.TradePrice:
		return fmt.Sprint(value.PerMWh)
	case fleet.Amount:
		if value.Percent != 0 {
			return fmt.Sprint(value.Percent, "%")
		}
		return fmt.Sprint(value.Energy, "Wh")
	case lease.MeterLimit:
		if !value.IsSet {
			return "none"
		}
		return fmt.Sprint(value.Power)
	case lease.Accounting:
		return lease.AccountingNames[value]
	case escrow.Contingency:
		return [...]string{
			escrow.ContingencyLargestRegion: "largest_region",
			escrow.ContingencyNone:          "none",
			escrow.ContingencyFixed:         fmt.Sprint(value.Energy, "Wh"),
		}[value.Kind]
	default:
		return fmt.Sprint(value)
	}
}
