package cli

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

const rateFlagUsage = "`label` or name of the rate, if the tariff file has several"

// AddLoadFlags adds the flags that say how to read a load file.
func AddLoadFlags(flags *pflag.FlagSet, options *series.LoadOptions) {
	addSeriesFlags(flags, "load", &options.Options)
	addLocationFlag(
		flags,
		&options.Location,
		"time-zone",
		"the site's time `zone`, such as America/Chicago; by default the load file's own clock",
	)
	flags.StringVar(&options.Unit, "load-unit", "",
		"`unit` of the load: kW, kWh, W, Wh, MW or MWh; by default the file's")
	flags.StringVar(&options.ExportColumn, "export-column", "", "`name` of a column to subtract from --load-column")
	flags.StringVar((*string)(&options.ValueKind), "load-values", "",
		"`kind` of energy values: interval, or cumulative for meter readings; by default what the file states")
	flags.StringVar((*string)(&options.MissingImports), "missing-imports", "",
		"`meaning` of an interval with an export and no import: zero or gap")
	flags.StringVar(&options.MissingValue, "missing-value", "",
		"`number` that marks a missing load value, such as -9999, or none")
	flags.StringVar(&options.Meter, "load-meter", "", "`ID` of the meter to read; required if the file has several")
	flags.Float64Var(&options.Multiplier, "load-multiplier", 0,
		"`factor` of the load's values; required if the file names a meter multiplier")
	flags.StringVar((*string)(&options.Clock), "load-clock", "",
		"`clock` of a load with 24 hours in every day: standard, or local if it follows daylight saving")
	flags.IntVar(&options.Year, "year", 0, "calendar year; required if the load file states none")
	flags.Float64Var(&options.AnnualKWh, "annual-kwh", 0, "scale the load to this total energy")
}

// AddPriceFlags adds the flags that say how to read a price file.
func AddPriceFlags(flags *pflag.FlagSet, options *series.Options) {
	addSeriesFlags(flags, "price", options)
	addLocationFlag(
		flags,
		&options.Location,
		"price-time-zone",
		"time `zone` of the price file; by default that of the market whose columns it has",
	)
	flags.StringVar(&options.Unit, "price-unit", "",
		"`unit` of the prices: MWh, kWh or cents/kWh; by default the file's")
	flags.StringVar(&options.Zone, "zone", "", "pricing zone or node, if the price file has several")
	flags.StringVar(&options.ZoneColumn, "zone-column", "", "`name` of the column with the zone; detected by default")
}

func addSeriesFlags(flags *pflag.FlagSet, kind string, options *series.Options) {
	flags.StringVar(&options.ValueColumn, kind+"-column", "",
		"`name` or number of the column with the "+kind+"; detected by default")
	flags.StringVar(&options.DecimalSeparator, kind+"-decimal-separator", "",
		"point or comma, for numbers such as 1.250; detected by default")
	flags.StringVar(
		&options.TimeColumn,
		kind+"-time-column",
		"",
		"`name` of the "+kind+" file's timestamp column; detected by default",
	)
	flags.StringVar(
		(*string)(&options.DateOrder),
		kind+"-date-order",
		"",
		"mdy or dmy, for dates such as 01/02/2024; detected by default",
	)
	flags.BoolVar(
		&options.IsEnding,
		kind+"-interval-ending",
		false,
		"the "+kind+" file's timestamps mark the ends of intervals",
	)
}

func addLocationFlag(flags *pflag.FlagSet, location **time.Location, name, usage string) {
	flags.Func(name, usage, func(value string) (err error) {
		*location, err = time.LoadLocation(value)
		return err
	})
}

// billReport is the output of `zephra bill`.
type billReport struct {
	Tariff string    `json:"tariff"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	tariff.Bill
	Unbilled []string `json:"unbilled"`
	Notes    []string `json:"notes"`
}

func newBillCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "bill", Short: "Compute the bill for a load under a tariff; needs no cluster", Args: cobra.NoArgs,
		Example: "  zephra bill --tariff rate.json --load meter.csv --year 2026",
	}
	tariffPath := command.Flags().String("tariff", "", "tariff `file` in OpenEI URDB JSON")
	label := command.Flags().String("rate", "", rateFlagUsage)
	loadPath := command.Flags().String(
		"load",
		"",
		"load `file`: CSV with timestamps, or one column of kW for a whole year",
	)
	useJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	var earlier tariff.Carryover
	command.Flags().Float64SliceVar(&earlier.PeaksKW, "earlier-peaks", nil,
		"for a demand ratchet: peaks in `kW` of the months before the load, oldest first, such as 410,385")
	command.Flags().Lookup("earlier-peaks").DefValue = ""
	var options series.LoadOptions
	AddLoadFlags(command.Flags(), &options)
	requireFlags(command, "tariff", "load")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, peakKW := range earlier.PeaksKW {
			if !(peakKW >= 0) || math.IsInf(peakKW, 1) {
				return fmt.Errorf("--earlier-peaks: %g is not a power of at least 0 kW", peakKW)
			}
		}
		rate, err := tariff.ReadFile(*tariffPath, *label)
		if err != nil {
			return err
		}
		load, err := series.ReadLoadFile(*loadPath, options)
		if err != nil {
			return err
		}
		report := billReport{
			Tariff: rate.Name, From: load.Start, To: load.End(), Bill: rate.ComputeBillAfter(earlier, load.Series),
			Unbilled: append([]string{}, rate.Unbilled...), Notes: append([]string{}, load.Notes...),
		}
		report.Notes = append(report.Notes, describeCarryover(rate, earlier, report.Months)...)
		roundCharges(&report.Charges)
		for index := range report.Months {
			roundCharges(&report.Months[index].Charges)
		}
		return writeResult(invocation{output: command.OutOrStdout(), useJSON: *useJSON}, writeBill, report, nil)
	}
	return command
}

// describeCarryover returns notes on ratchets and net metering credit. months is not empty.
func describeCarryover(rate *tariff.Tariff, earlier tariff.Carryover, months []tariff.MonthBill) (notes []string) {
	if monthCount := rate.GetLookbackMonthCount(); len(earlier.PeaksKW) < monthCount {
		notes = append(notes, fmt.Sprintf("the demand ratchet covers %d months, and the peaks of %d months before "+
			"the load count as 0 kW; set --earlier-peaks", monthCount, monthCount-len(earlier.PeaksKW)))
	}
	for _, month := range months {
		if month.BillingDemandKW > month.PeakKW {
			notes = append(notes, fmt.Sprintf("%s: the demand ratchet raises billing demand from %.1f kW to %.1f kW",
				month.Month, month.PeakKW, month.BillingDemandKW))
		}
	}
	if last := months[len(months)-1]; last.CreditKWh > 0 {
		notes = append(notes,
			fmt.Sprintf("%.1f kWh of net metering credit remain after %s", last.CreditKWh, last.Month))
	}
	return notes
}

func roundCharges(charges *tariff.Charges) {
	amounts := []*float64{&charges.Energy, &charges.Demand, &charges.Fixed, &charges.Minimum, &charges.Total}
	for _, amount := range amounts {
		*amount = math.Round(*amount*100) / 100
	}
}

func formatAmount(amount float64) string { return units.FormatMoney(amount) }

func writeBill(output io.Writer, report billReport) {
	table := newTable(output)
	defer table.Flush()
	table.addRow("MONTH", "ENERGY", "DEMAND", "FIXED", "MINIMUM", "TOTAL")
	for _, row := range append(report.Months, tariff.MonthBill{Month: "Total", Charges: report.Charges}) {
		table.addRow(
			row.Month,
			formatAmount(row.Energy),
			formatAmount(row.Demand),
			formatAmount(row.Fixed),
			formatAmount(row.Minimum),
			formatAmount(row.Total),
		)
	}
	for _, note := range append(report.Unbilled, report.Notes...) {
		table.addRow("Note: " + note)
	}
}
