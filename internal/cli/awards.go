package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

func newAwardsCommand() *cobra.Command {
	return newGroup("awards", "Submit, amend, withdraw, list and show capacity awards",
		newSetAwardCommand(false), newSetAwardCommand(true), newWithdrawAwardCommand(),
		newListAwardsCommand(), newShowAwardCommand())
}

// awardFlags holds the flags that submitting and amending share.
type awardFlags struct {
	command          *cobra.Command
	request          client.AwardRequest
	interval         client.AwardInterval
	start, timeZone  string
	length, duration time.Duration
}

func addAwardFlags(command *cobra.Command) *awardFlags {
	f, flags := &awardFlags{command: command}, command.Flags()
	parseHeldPower := func(text string) (client.Watts, error) {
		power, err := parsePower(text)
		if err == nil && power < 0 {
			err = fmt.Errorf("%q is negative; give the magnitude in both directions", text)
		}
		return power, err
	}
	parsePositiveDuration := func(text string) (time.Duration, error) {
		duration, err := quantity.ParseDuration(text)
		if err == nil && duration < time.Second {
			err = fmt.Errorf("%q is too short, expected at least 1s", text)
		}
		return duration, err
	}
	addRegionFlag(command, &f.request.Scope)
	addFlag(command, &f.interval.Up, parseHeldPower, "up", "`power` that the signal may add, such as 50MW")
	addFlag(command, &f.interval.Down, parseHeldPower, "down", "`power` that the signal may subtract, such as 50MW")
	addFlag(
		command,
		&f.duration,
		parsePositiveDuration,
		"duration",
		"`time` for which the energy must last at full power",
	)
	addFlag(command, &f.length, parsePositiveDuration, "for", "`time` for which the capacity is held")
	addOptionalFlag(command, &f.interval.PricePerMWh, func(text string) (float64, error) {
		return strconv.ParseFloat(text, 64)
	}, "price", "`price` of one MW for an hour; in a file, for the rows without one")
	flags.StringVar(&f.start, "start", "", "`time` such as 17:00, 2027-07-15T17:00:00-05:00 or +1h; now by default")
	flags.StringVar(&f.timeZone, "time-zone", "", "time `zone` of a start such as 17:00, and of a file's timestamps")
	return f
}

// parseStart also accepts a time of day, which means its next occurrence in the time zone.
func (f *awardFlags) parseStart() (time.Time, error) {
	clock, err := time.Parse("15:04", f.start)
	if err != nil {
		return parseTime(cmp.Or(f.start, "+0s"))
	}
	location, err := time.LoadLocation(cmp.Or(f.timeZone, "Local"))
	if err != nil {
		return time.Time{}, err
	}
	now := time.Now().In(location)
	start := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, location)
	if start.Before(now) {
		start = start.AddDate(0, 0, 1)
	}
	writeNotes(f.command, []string{"--start " + f.start + " is " + start.Format(time.RFC3339)})
	return start, nil
}

// readIntervals returns the rows of the file at path, or without one the interval of the flags.
func (f *awardFlags) readIntervals(
	ctx context.Context, api *client.Client, path string,
) (_ []client.AwardInterval, err error) {
	interval := f.interval
	hasIntervalFlag := interval.Up+interval.Down > 0 || f.length != 0 || f.start != ""
	switch {
	case path != "" && hasIntervalFlag:
		return nil, errors.New("a file replaces --up, --down, --start and --for; give one or the other")
	case path == "" && (interval.Up+interval.Down == 0 || f.length == 0):
		return nil, errors.New("give --for and at least one of --up and --down, or a file")
	case path == "":
		interval.Start, err = f.parseStart()
		interval.End = interval.Start.Add(f.length)
		return []client.AwardInterval{interval}, err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := api.ParseAwardFile(ctx, client.AwardFile{CSV: data, TimeZone: f.timeZone})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index := range parsed.Intervals {
		parsed.Intervals[index].PricePerMWh = cmp.Or(parsed.Intervals[index].PricePerMWh, interval.PricePerMWh)
	}
	return parsed.Intervals, nil
}

// keepFutureStart moves interval to the start of the award with the given name, if that award has yet to start.
func keepFutureStart(ctx context.Context, api *client.Client, name string, interval *client.AwardInterval) error {
	list, err := api.ListAwards(ctx, 0)
	for _, award := range list.Awards {
		if award.Name == name && award.State == client.ScheduleAccepted {
			interval.Start, interval.End = award.Total.Start, award.Total.Start.Add(interval.End.Sub(interval.Start))
		}
	}
	return err
}

func newSetAwardCommand(isAmendment bool) *cobra.Command {
	command, saveAward := &cobra.Command{
		Use:   "submit NAME [FILE]",
		Short: "Sell capacity for a signal, all or none",
		Args:  cobra.RangeArgs(1, 2),
		Example: "  zephra awards submit reg-0715 --up 50MW --down 50MW --duration 30m --start 17:00 --for 4h --price 33\n" +
			"  zephra awards submit reg-0716 awards.csv --region north --duration 30m",
	}, (*client.Client).SubmitAward
	flags := addAwardFlags(command)
	if isAmendment {
		command.Use, command.Short, command.Example = "amend NAME [FILE]", "Replace the rest of an award", ""
		saveAward = (*client.Client).AmendAward
		command.Flags().Lookup("start").Usage += ", or the award's start if that is later"
	} else {
		requireFlags(command, "duration")
	}
	return bindFileChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			request, path := flags.request, command.Flags().Arg(1)
			request.Name, request.DurationMS = arguments[0], flags.duration.Milliseconds()
			if path == "" {
				ctx = withInputs(ctx, request, flags.interval, flags.start, flags.timeZone, flags.length)
			}
			var err error
			if request.Intervals, err = flags.readIntervals(ctx, api, path); err != nil {
				return client.Change{}, err
			}
			if isAmendment && path == "" && flags.start == "" {
				if err := keepFutureStart(ctx, api, request.Name, &request.Intervals[0]); err != nil {
					return client.Change{}, err
				}
			}
			checkFit := func() (client.FitCheck, error) { return api.CheckAward(ctx, request, isAmendment) }
			if err := checkIfDryRun(command, writeAwardIntervals, request, checkFit); err != nil {
				return client.Change{}, err
			}
			return saveAward(api, ctx, request)
		},
	)
}

func newWithdrawAwardCommand() *cobra.Command {
	command := &cobra.Command{Use: "withdraw NAME", Short: "Remove the rest of an award", Args: cobra.ExactArgs(1)}
	return bindChange(
		command,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			return api.WithdrawAward(ctx, arguments[0])
		},
	)
}

func newListAwardsCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List open awards and the newest ended ones", Args: cobra.NoArgs}
	endedCount := command.Flags().Int("ended", 10, "number of ended awards to list")
	return bindQuery(
		command,
		writeAwards,
		func(ctx context.Context, api *client.Client, _ []string) (client.AwardList, error) {
			return api.ListAwards(ctx, *endedCount)
		},
	)
}

func newShowAwardCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show NAME[@ID]", Short: "Show an award's available capacity, precision, mileage and payment",
		Args: cobra.ExactArgs(1), Example: "  zephra awards show reg-0715 --interval 1h --csv",
	}
	useCSV := command.Flags().Bool("csv", false, "print the report as CSV")
	var step time.Duration
	addFlag(command, &step, func(text string) (time.Duration, error) {
		duration, err := quantity.ParseDuration(text)
		if err == nil && duration%(5*time.Minute) != 0 {
			err = fmt.Errorf("%q is no multiple of 5m", text)
		}
		return duration, err
	}, "interval", "longest `time` of a row; by default each interval of the award is one")
	return bindReport(command, useCSV, writeAward, client.Award.WriteCSV,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Award, error) {
			return api.GetAward(ctx, arguments[0], int(step.Minutes()))
		})
}

func formatIfSet(format string, value *float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}

func writeAwardIntervals(output io.Writer, request client.AwardRequest) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("START", "END", "UP", "DOWN", "PRICE")
	for _, interval := range request.Intervals {
		table.addRow(
			interval.Start,
			interval.End,
			interval.Up,
			interval.Down,
			formatIfSet("%.2f", interval.PricePerMWh),
		)
	}
}

func writeAwards(output io.Writer, list client.AwardList) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("AWARD", "NAME", "SCOPE", "STATE", "START", "END", "UP", "DOWN", "DURATION", "PRECISION", "PAYMENT")
	for _, award := range list.Awards {
		total := &award.Total
		table.addRow(award.ID, award.Name, cmp.Or(award.Scope, "(fleet)"), award.State, omitZero(total.Start),
			omitZero(total.End), total.Up, total.Down, convertMilliseconds(award.DurationMS),
			formatIfSet("%.3f", total.Precision), formatIfSet("%.2f", total.Payment))
	}
	for _, award := range list.Awards {
		if risk := award.Risk; risk != nil {
			cause := ""
			if risk.CallID != 0 {
				cause = fmt.Sprintf(", beside standby call %d", risk.CallID)
			}
			table.addRow(fmt.Sprintf("Award %s is at risk: %s up and %s down are missing from %s%s",
				award.Name, formatValue(risk.Up), formatValue(risk.Down), formatValue(risk.At), cause))
		}
	}
}

func writeAward(output io.Writer, award client.Award) {
	writeAwards(output, client.AwardList{Awards: []client.Award{award}})
	table := newTable(output)
	defer table.Flush()
	table.addRow()
	table.addRow("START", "END", "STATUS", "UP", "AVAILABLE", "DOWN", "AVAILABLE", "PRECISION", "LOW", "HIGH",
		"MILEAGE", "PAYMENT", "UNOBSERVED")
	for _, row := range award.Rows {
		table.addRow(row.Start, row.End, row.Status, row.Up, omitZero(row.AvailableUp), row.Down,
			omitZero(row.AvailableDown), formatIfSet("%.3f", row.Precision),
			formatIfSet("%.3f", row.PrecisionLow), formatIfSet("%.3f", row.PrecisionHigh), omitZero(row.Mileage),
			formatIfSet("%.2f", row.Payment), convertMilliseconds(row.UnobservedMS))
	}
	if award.State != client.ScheduleActive && award.State != client.ScheduleAccepted || len(award.Bases) == 0 {
		return
	}
	const shownBaseCount = 5
	table.addRow()
	table.addRow("BASE FROM", "TO", "POWER", "OF WHICH RESTORATION")
	for _, base := range award.Bases[max(len(award.Bases)-shownBaseCount, 0):] {
		table.addRow(base.Start, base.End, base.Power, base.Restoration)
	}
}
