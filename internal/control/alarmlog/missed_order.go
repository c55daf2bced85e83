package alarmlog

// MissedOrder says why an order is missed.
type MissedOrder struct {
	ID    uint64
	Cause string
}
