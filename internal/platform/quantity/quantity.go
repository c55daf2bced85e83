// Package quantity parses the quantities that operators type. The command line and the console both use it.
package quantity

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// decimalSyntax admits no comma, which separates decimals in some countries and thousands in others.
const decimalSyntax = `[+-]?(?:\d{1,18}|\d{0,18}\.\d{1,18})`

var (
	decimalPattern  = regexp.MustCompile(`^` + decimalSyntax + `$`)
	quantityPattern = regexp.MustCompile(`^(` + decimalSyntax + `) ?([kKMG]?)([A-Za-z]+)$`)
	prefixFactors   = map[string]int64{"": 1, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9}
	// durationUnitPattern matches a whole unit, so that no part of one is read as another unit.
	durationUnitPattern = regexp.MustCompile(`\d ?[a-z]+`)
)

// AddDefaultUnit appends unit to text if text is a bare number. It is for a field whose label states the unit.
func AddDefaultUnit(text, unit string) string {
	if decimalPattern.MatchString(text) {
		return text + unit
	}
	return text
}

// parseQuantity converts a decimal number with a unit exactly. The unit is required, because a wrong
// default would be wrong by a factor of 1,000 or more.
func parseQuantity[Quantity ~int64](text, unit string) (Quantity, error) {
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("%q has a comma, which is ambiguous; write 1.5 or 1500", text)
	}
	match := quantityPattern.FindStringSubmatch(text)
	if match == nil || !strings.EqualFold(match[3], unit) {
		return 0, fmt.Errorf("%q is not a number with the unit %[2]s, k%[2]s, M%[2]s or G%[2]s", text, unit)
	}
	value, _ := new(big.Rat).SetString(match[1]) // The pattern admits only decimal numbers.
	value.Mul(value, big.NewRat(prefixFactors[match[2]], 1))
	if !value.IsInt() || !value.Num().IsInt64() {
		return 0, fmt.Errorf("%q is not a whole number of %s that fits in 64 bits", text, unit)
	}
	return Quantity(value.Num().Int64()), nil
}

// ParseEnergy accepts a number with the unit Wh, kWh, MWh or GWh.
func ParseEnergy(text string) (units.WattHours, error) {
	return parseQuantity[units.WattHours](text, "Wh")
}

// ParsePower accepts a number with the unit W, kW, MW or GW.
func ParsePower(text string) (units.Watts, error) { return parseQuantity[units.Watts](text, "W") }

// ParsePercent accepts a number from 0 to 100, with or without a percent sign.
func ParsePercent(text string) (float64, error) {
	percent, err := strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(text, "%")), 64)
	if err == nil && percent >= 0 && percent <= 100 {
		return percent, nil
	}
	return 0, fmt.Errorf("%q is not a percentage from 0 to 100", text)
}

// normalizeDurationUnit converts a match of durationUnitPattern to the syntax of time.ParseDuration.
func normalizeDurationUnit(match string) string {
	digit, unit := match[:1], strings.TrimSpace(match[1:])
	if unit == "min" || unit == "mins" {
		unit = "m"
	}
	return digit + unit
}

// ParseDuration accepts a duration of at least 1 ms, such as 90s, 15min or 1h30m.
func ParseDuration(text string) (time.Duration, error) {
	switch duration, err := time.ParseDuration(durationUnitPattern.ReplaceAllStringFunc(text, normalizeDurationUnit)); {
	case err != nil:
		return 0, fmt.Errorf("%q is not a duration such as 90s, 15min or 1h30m", text)
	case duration < time.Millisecond:
		return 0, fmt.Errorf("%q must be at least 1ms", text)
	default:
		return duration, nil
	}
}

// Floor is an energy or a percentage of a site's capacity. At most one field is nonzero.
type Floor struct {
	Energy  units.WattHours
	Percent float64
}

// ParseFloor accepts an energy, or a percentage with its sign.
func ParseFloor(text string) (floor Floor, err error) {
	if strings.HasSuffix(text, "%") {
		floor.Percent, err = ParsePercent(text)
	} else {
		floor.Energy, err = ParseEnergy(text)
	}
	return floor, err
}

// ResolveEnergy returns the floor's energy in a battery of the given capacity.
func (f Floor) ResolveEnergy(capacity units.WattHours) units.WattHours {
	return f.Energy + units.WattHours(float64(capacity)*f.Percent/100+0.5)
}
