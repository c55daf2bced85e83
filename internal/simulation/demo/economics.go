package demo

import (
	"errors"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/simulation/scenario"
)

// exampleWeekCount is the number of weeks for which the demo has prices.
const exampleWeekCount = 4

// ReadExamples returns the embedded inputs, moved to the present week.
func ReadExamples() ([]scenario.Economics, error) {
	location, err := time.LoadLocation(examples.TimeZone)
	options := series.Options{Location: location}
	rate, tariffErr := tariff.Parse(examples.Tariff, "")
	load, loadErr := series.ReadLoad(strings.NewReader(examples.Load), series.LoadOptions{Options: options})
	prices, priceErr := series.ReadPrices(strings.NewReader(examples.Prices), options)
	if err := errors.Join(err, tariffErr, loadErr, priceErr); err != nil {
		return nil, err
	}
	now := time.Now().In(location)
	return []scenario.Economics{
		{
			TimeZone: examples.TimeZone,
			Tariff:   rate,
			Load:     repeatWeek(load.Series, now),
			Prices:   repeatWeek(prices.Series, now),
		},
	}, nil
}

// repeatWeek takes one week from a midnight, and repeats it from the latest such weekday up to now.
func repeatWeek(week series.Series, now time.Time) series.Series {
	dayCount := int(now.Weekday()-week.Start.Weekday()+7) % 7
	week.Start = time.Date(now.Year(), now.Month(), now.Day()-dayCount, 0, 0, 0, 0, now.Location())
	week.Values = slices.Repeat(week.Values, exampleWeekCount)
	return week
}
