package economics

const (
	HistoryLength    = historyLength
	LookbacksPerTask = lookbacksPerTask
)

var NewTimeRange = newTimeRange
