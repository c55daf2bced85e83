package contact

import "slices"

// ListOutliers returns the divergences of agreement, or only this node if most voters differ from it (R4).
func (e *Exchange) ListOutliers(agreement *Agreement) []Divergence {
	found := agreement.Divergences
	voterCount := 0
	for _, divergence := range found {
		if slices.Contains(e.voters, divergence.Node) {
			voterCount++
		}
	}
	if voterCount > 1 && 2*voterCount > len(e.voters) {
		return []Divergence{{Node: e.self, Index: found[0].Index}}
	}
	return found
}
