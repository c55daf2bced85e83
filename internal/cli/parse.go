package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func parseEnergy(text string) (client.WattHours, error) { return quantity.ParseEnergy(text) }

func parsePower(text string) (client.Watts, error) { return quantity.ParsePower(text) }

func parsePercent(text string) (float64, error) { return quantity.ParsePercent(text) }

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
	return time.Time{}, fmt.Errorf(
		"%q is neither a time such as 2027-07-14T16:00:00-07:00 nor a signed duration such as -1h",
		text,
	)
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

// timeFlag is a time and its text. A relative text gives another time in each run.
type timeFlag struct {
	value time.Time
	text  string
}

func addTimeFlag(command *cobra.Command, name, usage string) *timeFlag {
	var flag timeFlag
	addFlag(command, &flag, func(text string) (timeFlag, error) {
		value, err := parseTime(text)
		return timeFlag{value, text}, err
	}, name, usage)
	return &flag
}

// addOptionalFlag is like addFlag, but target stays nil if the flag is absent.
func addOptionalFlag[Value any](
	command *cobra.Command,
	target **Value,
	parse func(string) (Value, error),
	name, usage string,
) {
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
