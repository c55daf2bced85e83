package cli

import (
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

var (
	quantityPattern = regexp.MustCompile(`^([+-]?\d{1,18}(?:\.\d{1,18})?) ?([kKMG]?)([A-Za-z]+)$`)
	prefixFactors   = map[string]int64{"": 1, "k": 1e3, "K": 1e3, "M": 1e6, "G": 1e9}
)

// parseQuantity converts a decimal number with a unit exactly. The unit is required, because a wrong
// default would be wrong by a factor of 1,000 or more.
func parseQuantity[Quantity ~int64](text, unit string) (Quantity, error) {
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

func parseEnergy(text string) (client.WattHours, error) {
	return parseQuantity[client.WattHours](text, "Wh")
}

func parsePower(text string) (client.Watts, error) { return parseQuantity[client.Watts](text, "W") }

func parsePercent(text string) (float64, error) {
	if percent, err := strconv.ParseFloat(strings.TrimSuffix(text, "%"), 64); err == nil && percent >= 0 && percent <= 100 {
		return percent, nil
	}
	return 0, fmt.Errorf("%q is not a percentage from 0 to 100", text)
}

// floorAmount is an energy or a percentage of a site's capacity. At most one field is nonzero.
type floorAmount struct {
	energy  client.WattHours
	percent float64
}

func parseFloorAmount(text string) (amount floorAmount, err error) {
	if strings.HasSuffix(text, "%") {
		amount.percent, err = parsePercent(text)
	} else {
		amount.energy, err = parseEnergy(text)
	}
	return amount, err
}

func (a floorAmount) resolveEnergy(capacity client.WattHours) client.WattHours {
	return a.energy + client.WattHours(float64(capacity)*a.percent/100+0.5)
}

func parseContingency(text string) (client.Contingency, error) {
	if mode := client.ContingencyMode(text); mode == client.ContingencyLargestRegion || mode == client.ContingencyNone {
		return client.Contingency{Mode: mode}, nil
	}
	energy, err := parseEnergy(text)
	if err != nil {
		err = fmt.Errorf("expected largest_region, none or an energy: %w", err)
	}
	return client.Contingency{Mode: client.ContingencyFixed, Energy: energy}, err
}

// parseTime accepts RFC 3339, or a duration from now with an explicit sign.
func parseTime(text string) (time.Time, error) {
	if offset, err := time.ParseDuration(text); err == nil && (text[0] == '+' || text[0] == '-') {
		return time.Now().Add(offset), nil
	}
	if timestamp, err := time.Parse(time.RFC3339, text); err == nil {
		return timestamp, nil
	}
	return time.Time{}, fmt.Errorf("%q is neither a time such as 2027-07-14T16:00:00-07:00 nor a signed duration such as -1h", text)
}

func parseWeight(text string) (client.SiteWeight, error) {
	siteID, number, _ := strings.Cut(text, "=")
	if weight, err := strconv.ParseFloat(number, 64); err == nil && weight >= 0 {
		return client.SiteWeight{SiteID: siteID, Weight: weight}, nil
	}
	return client.SiteWeight{}, fmt.Errorf("%q is not SITE=WEIGHT with a weight of at least 0", text)
}

// addFlag adds a flag whose parsed value is stored in target.
func addFlag[Value any](command *cobra.Command, target *Value, parse func(string) (Value, error), name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		*target, err = parse(text)
		return err
	})
}

// addOptionalFlag is like addFlag, but target stays nil if the flag is absent.
func addOptionalFlag[Value any](command *cobra.Command, target **Value, parse func(string) (Value, error), name, usage string) {
	addFlag(command, target, func(text string) (*Value, error) {
		value, err := parse(text)
		return &value, err
	}, name, usage)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
