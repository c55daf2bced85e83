package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics/backtest"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	csvtable "zephra.example/zephra/internal/importer/table"
	"zephra.example/zephra/internal/platform/quantity"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var fileFlagNames = []string{"tariff", "load", "history", "prices"}

// siteArguments holds the values of the flags that describe one site.
type siteArguments struct {
	site                        backtest.Site
	makerMinimum, clientReserve quantity.Floor
	tariff                      fileSource[string]
	load, history               fileSource[series.LoadOptions]
	prices                      fileSource[series.Options]
}

// fileSource is a file and the way to read it.
type fileSource[Options comparable] struct {
	path    string
	options Options
}

// backtestInputs builds sites from flags and from the rows of a fleet file. Sites share the files that they have in
// common.
type backtestInputs struct {
	flags     *pflag.FlagSet
	arguments siteArguments
	// files maps each fileSource to its content.
	files map[any]any
	notes []string
}

func newBacktestInputs() *backtestInputs {
	var command cobra.Command
	inputs := &backtestInputs{flags: command.Flags(), files: map[any]any{}}
	flags, arguments, site := inputs.flags, &inputs.arguments, &inputs.arguments.site
	site.Capacity, site.RatedPower = 600*units.KilowattHour, 200*units.Kilowatt
	flags.StringVar(&site.ID, "id", "site", "the site's name in the report")
	flags.StringVar(&site.Region, "region", "", "the site's region, for the contingency")
	flags.StringVar(
		&arguments.tariff.path,
		"tariff",
		"",
		"tariff `file` in OpenEI URDB JSON; without it all energy settles at --prices",
	)
	flags.StringVar(&arguments.tariff.options, "rate", "", rateFlagUsage)
	flags.StringVar(&arguments.load.path, "load", "", "load `file`, which sets the period")
	AddLoadFlags(flags, &arguments.load.options)
	flags.StringVar(&arguments.history.path, "history", "",
		"load `file` of the time before --load, read with its options")
	flags.IntVar(&arguments.history.options.Year, "history-year", 0,
		"calendar year of --history, if the file states none")
	flags.StringVar(&arguments.prices.path, "prices", "", "wholesale price `file`")
	AddPriceFlags(flags, &arguments.prices.options)
	addFlag(&command, &site.Capacity, parseEnergy, "capacity", "the battery's `energy` (default 600kWh)")
	addFlag(&command, &site.RatedPower, parsePower, "power", "the battery's rated `power` (default 200kW)")
	flags.Float64Var(&site.Efficiency, "efficiency", commercial.DefaultTerms.Efficiency, "efficiency of each direction")
	flags.Float64Var(
		&site.WearPerKWh,
		"wear-per-kwh",
		commercial.DefaultTerms.WearPerKWh,
		"cost of each discharged kWh",
	)
	addFlag(&command, &arguments.makerMinimum, quantity.ParseFloor, "maker-minimum",
		"`energy` or percent of capacity (default 0%)")
	addFlag(&command, &arguments.clientReserve, quantity.ParseFloor, "client-reserve",
		"`energy` or percent of capacity (default 0%)")
	addFlag(&command, &site.Import, parseConnectionLimit, "import-limit", "highest `power` from the grid")
	addFlag(&command, &site.Export, parseConnectionLimit, "export-limit", "highest `power` into the grid")
	return inputs
}

func parseConnectionLimit(text string) (lease.MeterLimit, error) {
	power, err := parsePower(text)
	return lease.MeterLimit{IsSet: true, Power: power}, err
}

// readSites returns the sites of the fleet file, or the one site of the flags if fleetPath is empty.
func (b *backtestInputs) readSites(fleetPath string) ([]backtest.Site, error) {
	if fleetPath == "" {
		site, err := b.buildSite()
		return []backtest.Site{site}, err
	}
	file, err := os.Open(fleetPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sites, err := b.readFleet(file)
	if err != nil {
		return nil, fmt.Errorf("fleet file %s: %w", fleetPath, err)
	}
	return sites, nil
}

func (b *backtestInputs) readFleet(file *os.File) ([]backtest.Site, error) {
	content, err := csvtable.Read(file, func(csvtable.Row) bool { return true })
	if err != nil {
		return nil, err
	}
	flagNames := make([]string, len(content.Header.Cells))
	b.flags.VisitAll(func(flag *pflag.Flag) {
		if column := content.Header.FindColumn(flag.Name); column >= 0 {
			flagNames[column] = flag.Name
		}
	})
	if column := slices.Index(flagNames, ""); column >= 0 {
		return nil, fmt.Errorf("column %q is repeated or is not the name of a site flag", content.Header.Cells[column])
	}
	if len(content.Rows) == 0 {
		return nil, errors.New("no row follows the header")
	}
	defaults, sites := b.arguments, make([]backtest.Site, len(content.Rows))
	for index, row := range content.Rows {
		b.arguments = defaults
		b.arguments.site.ID = fmt.Sprintf("line-%d", row.Line)
		sites[index], err = b.buildRowSite(row, flagNames, filepath.Dir(file.Name()))
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return sites, nil
}

// buildRowSite applies the non-empty cells of row as flags. Its file names are relative to directory.
func (b *backtestInputs) buildRowSite(row csvtable.Row, flagNames []string, directory string) (backtest.Site, error) {
	for column, cell := range row.Cells {
		switch {
		case cell == "":
			continue
		case column >= len(flagNames):
			return backtest.Site{}, fmt.Errorf("cell %q has no column name", cell)
		case slices.Contains(fileFlagNames, flagNames[column]) && !filepath.IsAbs(cell):
			cell = filepath.Join(directory, cell)
		}
		if err := b.flags.Set(flagNames[column], cell); err != nil {
			return backtest.Site{}, err
		}
	}
	return b.buildSite()
}

func (b *backtestInputs) buildSite() (backtest.Site, error) {
	arguments, site := &b.arguments, b.arguments.site
	site.Floors.MakerMinimum = arguments.makerMinimum.ResolveEnergy(site.Capacity)
	site.Floors.ClientReserve = arguments.clientReserve.ResolveEnergy(site.Capacity)
	rate, tariffErr := readCached(b.files, arguments.tariff, tariff.ReadFile)
	load, loadErr := readCached(b.files, arguments.load, series.ReadLoadFile)
	prices, pricesErr := readCached(b.files, arguments.prices, series.ReadPriceFile)
	if err := errors.Join(tariffErr, loadErr, pricesErr); err != nil {
		return site, err
	}
	if load.IsZoneUnknown && len(prices.Values) > 0 {
		return site, fmt.Errorf("%s has local times, which cannot be matched with the prices; set --time-zone",
			arguments.load.path)
	}
	if rate != nil {
		b.addNotes(arguments.tariff.path, rate.Unbilled)
	}
	b.addNotes(arguments.load.path, load.Notes)
	b.addNotes(arguments.prices.path, prices.Notes)
	if len(prices.Values) > 0 {
		b.notes = append(
			b.notes,
			"the planner sees each price a day ahead, so revenue at real-time prices is an upper estimate",
		)
	}
	site.Tariff, site.LoadKW, site.PricesPerMWh = rate, load.Series, prices.Series
	if err := site.Validate(); err != nil || arguments.history.path == "" {
		return site, err
	}
	err := b.importHistory(&site)
	return site, err
}

func (b *backtestInputs) importHistory(site *backtest.Site) error {
	source := b.arguments.load
	source.path, source.options.Year = b.arguments.history.path, b.arguments.history.options.Year
	history, err := readCached(b.files, source, series.ReadLoadFile)
	if err != nil {
		return fmt.Errorf("--history: %w", err)
	}
	b.addNotes(source.path, history.Notes)
	return site.ImportHistory(history.Series)
}

func (b *backtestInputs) addNotes(path string, notes []string) {
	for _, note := range notes {
		b.notes = append(b.notes, filepath.Base(path)+": "+note)
	}
}

// readCached returns the content of source, or the zero value if it names no file.
func readCached[Options comparable, Content any](
	cache map[any]any,
	source fileSource[Options],
	read func(string, Options) (Content, error),
) (Content, error) {
	content, isCached := cache[source].(Content)
	if isCached || source.path == "" {
		return content, nil
	}
	content, err := read(source.path, source.options)
	cache[source] = content
	return content, err
}
