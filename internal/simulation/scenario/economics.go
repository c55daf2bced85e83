package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// loadProfileLength covers the longest run. A site's load repeats after it.
const loadProfileLength = maxDuration

var defaultPeakLoadRatio = Range[float64]{1.5, 3}

// Economics gives the sites of a region, or all sites, a tariff, a building load and wholesale prices.
// Each file is optional. Of several entries for a site the last applies.
type Economics struct {
	Region        string          `yaml:"region"`
	TimeZone      string          `yaml:"time_zone"`
	TariffFile    string          `yaml:"tariff_file"`
	Rate          string          `yaml:"rate"`
	LoadFile      string          `yaml:"load_file"`
	LoadColumn    string          `yaml:"load_column"`
	LoadUnit      string          `yaml:"load_unit"`
	PeakLoadRatio *Range[float64] `yaml:"peak_load_ratio"`
	PriceFile     string          `yaml:"price_file"`
	PriceColumn   string          `yaml:"price_column"`
	PriceUnit     string          `yaml:"price_unit"`
	PriceZone     string          `yaml:"price_zone"`
	PriceTimeZone string          `yaml:"price_time_zone"`

	// Tariff, Load and Prices hold the contents of the files, once ReadFile has read them.
	Tariff       *tariff.Tariff `yaml:"-" json:"-"`
	Load, Prices series.Series  `yaml:"-" json:"-"`
}

// FindEconomics returns the entry that applies to region, or nil.
func (s *Scenario) FindEconomics(region string) *Economics {
	for index, entry := range slices.Backward(s.Economics) {
		if entry.Region == "" || entry.Region == region {
			return &s.Economics[index]
		}
	}
	return nil
}

// readEconomics validates each entry and reads its files, whose relative paths start at directory.
func (s *Scenario) readEconomics(directory string) error {
	if count := len(s.Economics); count > len(s.Fleet.Regions)+1 {
		return fmt.Errorf("economics has %d entries, expected at most one for each region and one for the fleet", count)
	}
	for index := range s.Economics {
		entry := &s.Economics[index]
		err := entry.validate(&s.Fleet)
		if err == nil {
			err = entry.readFiles(directory, s.GetStartTime())
		}
		if err != nil {
			return fmt.Errorf("economics[%d]: %w", index, err)
		}
	}
	return nil
}

// GetStartTime returns the calendar time of a run that starts now.
func (s *Scenario) GetStartTime() time.Time {
	if s.StartTime.IsZero() {
		return time.Now()
	}
	return s.StartTime
}

func (e *Economics) validate(fleet *Fleet) error {
	switch ratio := e.PeakLoadRatio; {
	case e.Region != "" && fleet.Regions[e.Region] == 0:
		return fmt.Errorf("region %q is not in fleet.regions", e.Region)
	case e.TimeZone == "":
		return errors.New("time_zone is missing")
	case ratio != nil:
		return errors.Join(
			checkBounds("peak_load_ratio", ratio.Min, 0, 100),
			checkBounds("peak_load_ratio", ratio.Max, ratio.Min, 100),
		)
	}
	return nil
}

func (e *Economics) readFiles(directory string, start time.Time) error {
	location, err := time.LoadLocation(e.TimeZone)
	if err == nil && e.TariffFile != "" {
		e.Tariff, err = tariff.ReadFile(ResolvePath(directory, e.TariffFile), e.Rate)
	}
	if err != nil {
		return err
	}
	if e.LoadFile != "" {
		options := series.LoadOptions{Year: start.In(location).Year()}
		options.Options = series.Options{Location: location, ValueColumn: e.LoadColumn, Unit: e.LoadUnit}
		file, err := series.ReadLoadFile(ResolvePath(directory, e.LoadFile), options)
		e.Load = file.Series
		if err != nil {
			return err
		}
	}
	if e.PriceFile != "" {
		options := series.Options{ValueColumn: e.PriceColumn, Zone: e.PriceZone, Unit: e.PriceUnit}
		if e.PriceTimeZone != "" {
			options.Location, err = time.LoadLocation(e.PriceTimeZone)
			if err != nil {
				return err
			}
		}
		file, err := series.ReadPriceFile(ResolvePath(directory, e.PriceFile), options)
		e.Prices = file.Series
		if err != nil {
			return err
		}
	}
	return errors.Join(checkCoverage("load_file", e.Load, start), checkCoverage("price_file", e.Prices, start))
}

func checkCoverage(field string, values series.Series, start time.Time) error {
	if values.Values != nil && (start.Before(values.Start) || !start.Before(values.End())) {
		return fmt.Errorf("%s covers %s to %s, which excludes start_time %s",
			field, values.Start.Format(time.RFC3339), values.End().Format(time.RFC3339), start.Format(time.RFC3339))
	}
	return nil
}

// assignLoads gives each site its entry's load, scaled so that the file's peak is a drawn multiple of the rated power.
func (p *Setup) assignLoads() {
	random, start := p.NewRandom("building load"), p.GetStartTime()
	for index := range p.Economics {
		entry, ratio := &p.Economics[index], defaultPeakLoadRatio
		if entry.Load.Values == nil {
			continue
		}
		if entry.PeakLoadRatio != nil {
			ratio = *entry.PeakLoadRatio
		}
		load := entry.Load
		peakKW := max(slices.Max(load.Values), -slices.Min(load.Values), math.SmallestNonzeroFloat64)
		first := min(int(start.Sub(load.Start)/load.Step), len(load.Values)-1)
		values := load.Values[first:min(first+int(loadProfileLength/load.Step), len(load.Values))]
		usesEntry := func(index int) bool { return p.FindEconomics(p.Sites[index].Region) == entry }
		for _, siteIndex := range p.FilterSites(usesEntry) {
			site := &p.Sites[siteIndex]
			site.LoadProfile = &siteconfig.LoadProfile{
				Start:       load.GetTime(first),
				StepSeconds: uint32(load.Step.Seconds()),
			}
			peak := float64(site.RatedPower) * ratio.Draw(random)
			for _, value := range values {
				site.LoadProfile.Loads = append(site.LoadProfile.Loads, units.Watts(value/peakKW*peak))
			}
		}
	}
}
