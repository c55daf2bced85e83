package relay

// Loss describes random packet loss in each direction of each link.
type Loss struct {
	// Fraction is the long-run fraction of lost packets, at most one half.
	Fraction float64 `json:"fraction"`
	// MeanBurstLength is the mean number of consecutive lost packets, at least 1. Zero selects independent loss.
	MeanBurstLength float64 `json:"mean_burst_length,omitempty"`
}

// GetProbability returns the probability that the next packet is lost, in a two-state Markov chain (Gilbert's model).
func (l Loss) GetProbability(wasPreviousLost bool) float64 {
	switch {
	case l.MeanBurstLength == 0:
		return l.Fraction
	case wasPreviousLost:
		return 1 - 1/l.MeanBurstLength
	default:
		return l.Fraction / (1 - l.Fraction) / l.MeanBurstLength
	}
}
