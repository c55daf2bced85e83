package tariff

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxPeriodCount      = 256
	maxTierCount        = 64
	maxAmount           = 1e9
	defaultDemandWindow = 15 * time.Minute
)

var (
	// chargeKeyPattern matches the key of a charge, unless descriptiveKeyPattern does.
	exportRulePattern     = regexp.MustCompile(`(?i)^(|net metering|net billing.*|buy all sell all)$`)
	chargeKeyPattern      = regexp.MustCompile(`charge|structure|strux|ratchet|lookbackpercent|adjustment`)
	descriptiveKeyPattern = regexp.MustCompile(`(units?|comments)$`)
	unbilledReasons       = map[string]string{
		"coincidentratestructure":   "it needs the time of the utility's own peak",
		"demandreactivepowercharge": "it needs reactive power readings",
		"fixedchargeeaaddl":         "a site has one meter",
	}
)

// converter reads the fields of a rate, and keeps the first error.
type converter struct {
	rate     object // The fields that are not yet billed.
	isSaved  bool
	unbilled []string
	err      error
}

func convertRate(rate object, isSaved bool) (*Tariff, error) {
	source, err := json.Marshal(rate)
	c := &converter{rate: rate, isSaved: isSaved, err: err}
	tariff := &Tariff{Name: rate.getText("name"), Utility: rate.getText("utility"), Source: source}
	tariff.Energy = c.readStructure("energyratestructure", "kWh")
	tariff.EnergySchedule = c.readSchedule("energy", len(tariff.Energy))
	tariff.Demand = c.readStructure(
		"demandratestructure",
		cmp.Or(rate.getText("demandrateunit"), rate.getText("demandunits"), "kW"),
	)
	tariff.DemandSchedule = c.readSchedule("demand", len(tariff.Demand))
	tariff.FlatDemand = c.readStructure(
		"flatdemandstructure",
		cmp.Or(rate.getText("flatdemandunit"), rate.getText("demandunits"), "kW"),
	)
	if len(tariff.FlatDemand) > 1 || hasAmount(rate["flatdemandmonths"]) {
		c.readPeriods(tariff.FlatDemandMonths[:], "flatdemandmonths", rate["flatdemandmonths"], len(tariff.FlatDemand))
	}
	tariff.Ratchets = c.readRatchets(tariff)
	adjustments := c.takeField("fueladjustmentsmonthly")
	if hasAmount(adjustments) {
		for month, value := range c.readArray("fueladjustmentsmonthly", adjustments, 12, 12) {
			tariff.FuelAdjustments[month] = c.readAmount("fueladjustmentsmonthly", value)
		}
	}
	minutes := c.readAmount("demandwindow", rate["demandwindow"])
	tariff.DemandWindow = cmp.Or(time.Duration(minutes)*time.Minute, defaultDemandWindow)
	if minutes < 0 || minutes > 60 || time.Hour%tariff.DemandWindow != 0 {
		tariff.DemandWindow = defaultDemandWindow
		c.addUnbilled(
			"demandwindow of %g minutes does not divide an hour: demand is averaged over %s",
			minutes,
			defaultDemandWindow,
		)
	}
	var annualFixed float64
	tariff.Fixed, annualFixed = c.readRecurring("fixedchargefirstmeter", "fixedchargeunits", "fixedmonthlycharge")
	tariff.Fixed.PerMonth += annualFixed / 12
	tariff.Minimum, tariff.AnnualMinimum = c.readRecurring("mincharge", "minchargeunits", "minmonthlycharge")
	tariff.AnnualMinimum = cmp.Or(tariff.AnnualMinimum, c.readAmount("annualmincharge", c.takeField("annualmincharge")))
	tariff.NetMetering = strings.EqualFold(rate.getText("dgrules"), "Net Metering") || rate["usenetmetering"] == true
	tariff.NetsHourly = strings.EqualFold(rate.getText("dgrules"), "Net Billing Hourly")
	if strings.EqualFold(rate.getText("dgrules"), "Buy All Sell All") {
		c.addUnbilled(
			"dgrules %q needs a generation meter: only net exports earn the sell rate",
			rate.getText("dgrules"),
		)
	}
	if rule := rate.getText("dgrules"); !exportRulePattern.MatchString(rule) {
		c.refuseUnlessSaved("dgrules %.60q is not Net Metering, Net Billing Instantaneous, Net Billing Hourly "+
			"or Buy All Sell All", rule)
	}
	for _, key := range slices.Sorted(maps.Keys(rate)) {
		if chargeKeyPattern.MatchString(key) && !descriptiveKeyPattern.MatchString(key) && hasAmount(rate[key]) {
			c.addUnbilled("%s is not billed: %s", key, cmp.Or(unbilledReasons[key], "the field is not supported"))
		}
		if attributes, isArray := rate[key].([]any); isArray && strings.HasSuffix(key, "attrs") {
			for _, attribute := range attributes {
				// Attributes that start with TOU name periods; the others may describe charges in free text.
				if text, _ := json.Marshal(attribute); !strings.HasPrefix(string(text), `{"TOU`) {
					c.addUnbilled("%s %.200s is not billed: it is free text", key, text)
				}
			}
		}
	}
	if c.err != nil {
		return nil, c.err
	}
	tariff.Unbilled = c.unbilled
	return tariff, nil
}

func (c *converter) setError(format string, values ...any) {
	c.err = cmp.Or(c.err, fmt.Errorf(format, values...))
}

// refuseUnlessSaved reports an invalid field that a saved tariff may contain.
func (c *converter) refuseUnlessSaved(format string, values ...any) {
	if c.isSaved {
		c.addUnbilled("not billed: "+format, values...)
	} else {
		c.setError(format, values...)
	}
}

func (c *converter) addUnbilled(format string, values ...any) {
	if text := fmt.Sprintf(format, values...); len(c.unbilled) == 0 || c.unbilled[len(c.unbilled)-1] != text {
		c.unbilled = append(c.unbilled, text)
	}
}

// takeField returns a field and marks it as billed.
func (c *converter) takeField(key string) any {
	defer delete(c.rate, key)
	return c.rate[key]
}

// hasAmount reports whether value contains a number other than zero.
func hasAmount(value any) bool {
	switch value := value.(type) {
	case []any:
		return slices.ContainsFunc(value, hasAmount)
	case map[string]any:
		return hasAmount(slices.Collect(maps.Values(value)))
	}
	number, isNumber := convertNumber(value)
	return isNumber && number != 0
}

func convertNumber(value any) (float64, bool) {
	if text, isText := value.(string); isText {
		number, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		return number, err == nil && !math.IsNaN(number)
	}
	number, isNumber := value.(float64)
	return number, isNumber
}

// readAmount returns 0 for an absent value.
func (c *converter) readAmount(path string, value any) float64 {
	number, isNumber := convertNumber(value)
	if value != nil && (!isNumber || math.Abs(number) > maxAmount) {
		c.setError("%s: %.40q is not a number of magnitude at most %g", path, fmt.Sprint(value), maxAmount)
		return 0
	}
	return number
}

func (c *converter) readArray(path string, value any, minLength, maxLength int) []any {
	switch elements, isArray := value.([]any); {
	case value == nil && minLength > 0:
		c.setError("%s is missing", path)
	case value != nil && !isArray:
		c.setError("%s is not an array", path)
	case len(elements) < minLength:
		c.setError("%s has %d elements, fewer than %d", path, len(elements), minLength)
	case len(elements) > maxLength:
		c.setError("%s has %d elements, more than %d", path, len(elements), maxLength)
	default:
		return elements
	}
	return nil
}

func (c *converter) readStructure(key, defaultUnit string) []Tiers {
	var periods []Tiers
	for period, value := range c.readArray(key, c.takeField(key), 0, maxPeriodCount) {
		var tiers Tiers
		elements := c.readArray(fmt.Sprintf("%s[%d]", key, period), value, 1, maxTierCount)
		for index, element := range elements {
			path := fmt.Sprintf("%s[%d][%d]", key, period, index)
			tier := c.readTier(key, path, element, defaultUnit)
			if index == len(elements)-1 {
				tier.Max = math.Inf(1)
			}
			if index > 0 {
				previous := tiers[index-1]
				hasSameUnit := tier.IsDaily == previous.IsDaily && tier.IsPerKW == previous.IsPerKW
				if hasSameUnit && tier.Max < previous.Max && !previous.isUnbounded() {
					c.setError("%s.max %g is less than the previous tier's max %g", path, tier.Max, previous.Max)
				}
			}
			tiers = append(tiers, tier)
		}
		tiers = c.nestTiers(fmt.Sprintf("%s[%d]", key, period), tiers)
		reachableCount := 1 + slices.IndexFunc(tiers, Tier.isUnbounded)
		if reachableCount < len(tiers) {
			c.addUnbilled("%s[%d] has tiers that are not billed: a tier before them has no max", key, period)
		}
		periods = append(periods, tiers[:reachableCount])
	}
	if len(periods) == 0 {
		return []Tiers{{{Max: math.Inf(1)}}}
	}
	return periods
}

func (c *converter) readTier(key, path string, value any, defaultUnit string) Tier {
	members, isObject := value.(map[string]any)
	if !isObject {
		c.setError("%s is not an object", path)
	}
	fields := newObject(members)
	for name, member := range members {
		if member == nil && strings.EqualFold(strings.TrimSpace(name), "rate") {
			c.refuseUnlessSaved("%s.rate is null; set it to the price, or to 0 if the tier is free", path)
		}
	}
	if fields["rate"] == nil {
		c.checkTierWithoutRate(key, path, fields)
	}
	tier := Tier{
		Max:  math.Inf(1),
		Rate: c.readAmount(path+".rate", fields["rate"]) + c.readAmount(path+".adj", fields["adj"]),
		Sell: c.readAmount(path+".sell", fields["sell"]),
	}
	if limit, _ := convertNumber(fields["max"]); fields["max"] != nil && limit <= maxAmount {
		tier.Max = c.readAmount(path+".max", fields["max"])
		if tier.Max < 0 {
			c.setError("%s.max %g is negative", path, tier.Max)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains([]string{"rate", "adj", "sell", "max"}, name) && hasAmount(fields[name]) {
			c.addUnbilled("%s.%s is not billed: the field is not supported", path, name)
		}
	}
	unit := cmp.Or(fields.getText("unit"), defaultUnit)
	base, isDaily := strings.CutSuffix(strings.ToLower(unit), " daily")
	switch isEnergy := key == "energyratestructure"; {
	case isEnergy && (base == "kwh" || base == "kwh/kw" || base == "kwh/kva"):
		tier.IsDaily, tier.IsPerKW = isDaily, base != "kwh"
	case isEnergy && !math.IsInf(tier.Max, 1):
		c.setError("%s.unit %q is not supported; the units are kWh and kWh/kW, monthly or daily", path, unit)
	case isEnergy && !strings.Contains(base, "kw"):
		c.refuseUnlessSaved("%s.unit %q is not supported; a rate must be per kWh", path, unit)
	case !isEnergy && (isDaily || base != "kw" && base != "kva"):
		c.addUnbilled("%s is not billed: unit %q is not supported", key, unit)
		return Tier{Max: tier.Max}
	}
	if strings.HasSuffix(base, "kva") {
		c.addUnbilled("%s is in %s: it is billed at a power factor of 1", key, unit)
	}
	return tier
}

// readSchedule reads the weekday and weekend schedules, which a charge with one period may omit.
func (c *converter) readSchedule(charge string, periodCount int) Schedule {
	readMonths := func(key string) (months [12][24]uint8) {
		if periodCount > 1 || hasAmount(c.rate[key]) {
			for month, hours := range c.readArray(key, c.rate[key], 12, 12) {
				c.readPeriods(months[month][:], fmt.Sprintf("%s[%d]", key, month), hours, periodCount)
			}
		}
		return months
	}
	return Schedule{Weekday: readMonths(charge + "weekdayschedule"), Weekend: readMonths(charge + "weekendschedule")}
}

func (c *converter) readPeriods(periods []uint8, path string, value any, periodCount int) {
	for index, element := range c.readArray(path, value, len(periods), len(periods)) {
		period, isNumber := convertNumber(element)
		if !isNumber || period != math.Trunc(period) || period < 0 || period >= float64(periodCount) {
			c.setError("%s[%d]: %.40q is not a period from 0 to %d", path, index, fmt.Sprint(element), periodCount-1)
			return
		}
		periods[index] = uint8(period)
	}
}

// readRecurring reads the charge in key or, if that is absent, in monthlyKey of older URDB versions.
func (c *converter) readRecurring(key, unitKey, monthlyKey string) (charge Recurring, perYear float64) {
	amount, monthly := c.readAmount(key, c.takeField(key)), c.readAmount(monthlyKey, c.takeField(monthlyKey))
	switch unit := strings.ToLower(c.rate.getText(unitKey)); {
	case amount == 0:
		charge.PerMonth = monthly
	case unit == "$/month" || unit == "":
		charge.PerMonth = amount
	case unit == "$/day":
		charge.PerDay = amount
	case unit == "$/year":
		perYear = amount
	default:
		c.addUnbilled("%s is not billed: %s %q is not $/day, $/month or $/year", key, unitKey, unit)
	}
	return charge, perYear
}

// checkTierWithoutRate refuses a price under an unknown key. Otherwise the rate is 0, which URDB may omit. Free energy
// is unusual and is reported, except for a kWh/kW tier, which only starts a block.
func (c *converter) checkTierWithoutRate(key, path string, fields object) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if hasAmount(fields[name]) && !slices.Contains([]string{"max", "adj", "sell"}, name) {
			c.refuseUnlessSaved("%s has no rate, and the unknown key %.40q; rename it, or set rate to 0", path, name)
		}
	}
	startsBlock := strings.Contains(strings.ToLower(fields.getText("unit")), "kwh/")
	if key == "energyratestructure" && fields["adj"] == nil && !startsBlock {
		c.addUnbilled("%s has no rate, so its energy is billed at 0; set rate if it has a price", path)
	}
}
