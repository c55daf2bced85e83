package contact

// ListOutliers returns the divergences of agreement, or only this node if most voters differ from it (R4).
func (e *Exchange) ListOutliers(agreement *Agreement) []Divergence {
	found := agreement.Divergences
	if len(found) > 1 && 2*len(found) > len(e.voters) {
		return []Divergence{{Node: e.self, Index: found[0].Index}}
	}
	return found
}
