package tracking

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyADisruptionAfterItsAcceptanceAffectsATrade(t *testing.T) {
	newIntervals := func(start, end float64) []Interval { return []Interval{{getInstant(start), getInstant(end)}} }
	newRaises := func(saved, until float64) []Raise { return []Raise{{newIntervals(saved, saved)[0], getInstant(until)}} }
	for name, test := range map[string]struct {
		disruptions Disruptions
		expected    bool
	}{
		"none":                     {Disruptions{}, false},
		"repaired fault":           {Disruptions{Faults: newIntervals(1, 8.9)}, false},
		"reconnect after a fault":  {Disruptions{Faults: newIntervals(1, 9)}, true},
		"later fault":              {Disruptions{Faults: newIntervals(21, 22)}, false},
		"earlier restriction":      {Disruptions{Restrictions: newIntervals(9, 9.9)}, false},
		"restriction":              {Disruptions{Restrictions: newIntervals(15, 15)}, true},
		"earlier raise":            {Disruptions{Raises: newRaises(5, 30)}, false},
		"raise":                    {Disruptions{Raises: newRaises(15, 30)}, true},
		"return without a raise":   {Disruptions{Returns: newIntervals(15, 15)}, false},
		"return under a raise":     {Disruptions{Raises: newRaises(5, 30), Returns: newIntervals(15, 15)}, true},
		"return after a raise":     {Disruptions{Raises: newRaises(5, 15), Returns: newIntervals(15, 15)}, false},
		"return before a raise":    {Disruptions{Raises: newRaises(25, 30), Returns: newIntervals(15, 15)}, false},
		"return before the window": {Disruptions{Raises: newRaises(5, 30), Returns: newIntervals(6, 6)}, false},
	} {
		assert.Equal(t, test.expected, test.disruptions.Affects(newIntervals(10, 20)[0]), name)
	}
}
