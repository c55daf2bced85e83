package series

import (
	"regexp"
	"slices"
	"strings"
)

// These patterns match the result of splitWords.
var (
	// neutralTextPattern matches a unit of irradiance or the denominator of a price. Its first group is the text that
	// weatherUnitPattern needs.
	neutralTextPattern       = regexp.MustCompile(`\b[km]?wh? ?(/ ?m)(\^?2|²)|(/|\bper) ?[km]wh?\b`)
	ratedCostPattern         = regexp.MustCompile(`\b(cost|revenue) (@|at\b).*`)
	rateMentionPattern       = regexp.MustCompile(`@|\bat\b`)
	reactiveEnergyPattern    = regexp.MustCompile(`\b[km]?varh\b|^[^(\[]*reactive`)
	weatherUnitPattern       = regexp.MustCompile(`°|/ ?m\b`)
	otherQuantityWordPattern = regexp.MustCompile(`^(of|[cfp]|ct|cents?|pence|unit|(in|ex)cl?|vat|gst|tax)$`)
)

// namesOnlyOtherQuantity takes a name that satisfies isUnrelatedColumn. It reports whether name has nothing that a
// metered flow may have: no unit of power or energy, no number and no unknown word. It is true for
// "Export price (c/kWh)", and false for "Export 8c/kWh" and "Export at spot price".
func namesOnlyOtherQuantity(name string) bool {
	rest := neutralTextPattern.ReplaceAllString(ratedCostPattern.ReplaceAllString(name, "$1"), "$1")
	stated := findWattUnit(rest)
	isPowerLimit := stated.quantity == power && boundPattern.MatchString(bracketsPattern.ReplaceAllString(rest, ""))
	switch {
	case stated != unit{} && !isPowerLimit:
		return false
	case reactiveEnergyPattern.MatchString(rest):
		return true
	case strings.ContainsAny(rest, "@0123456789"):
		return false
	case !isUnrelatedColumn(rest) && !slices.ContainsFunc(listWords(rest), isUnknownWord):
		return false // The denominator has no numerator, as in "Export / kWh".
	}
	return weatherUnitPattern.MatchString(rest) || !slices.ContainsFunc(listWords(rest), func(word string) bool {
		return isUnknownQuantityWord(word) && !otherQuantityWordPattern.MatchString(word)
	})
}

// isUnknownQuantityWord reports whether word names neither a flow, nor another quantity, nor a unit.
func isUnknownQuantityWord(word string) bool {
	return isUnknownWord(word) && !isUnrelatedColumn(word) && parseLoadUnit(word) == unit{}
}
