package alarming

import (
	"math"
	"regexp"
	"slices"
	"strconv"
)

const (
	// A quantity in a message is unchanged within revisionTolerance of its value, plus minRevisionStep of its unit.
	revisionTolerance = 0.05
	minRevisionStep   = 0.005
)

var quantityPattern = regexp.MustCompile(`(\d+\.\d+) [kM]Wh?\b`)

// isRevision reports whether message differs from previous by more than the noise of its quantities.
func isRevision(previous, message string) bool {
	if !slices.Equal(quantityPattern.Split(previous, -1), quantityPattern.Split(message, -1)) {
		return true
	}
	return !slices.EqualFunc(listQuantities(previous), listQuantities(message), func(before, after float64) bool {
		return math.Abs(after-before) <= revisionTolerance*before+minRevisionStep
	})
}

func listQuantities(message string) (quantities []float64) {
	for _, match := range quantityPattern.FindAllStringSubmatch(message, -1) {
		quantity, _ := strconv.ParseFloat(match[1], 64) // The pattern matches only numbers.
		quantities = append(quantities, quantity)
	}
	return quantities
}
