package fleet

// keepsHistory reports whether the entry records what only reports need: the delivered energy of orders, the values
// that a change writes, and the values that it replaces. No decision depends on these records.
// An entry in format 1 records none of them, so that it replays to the state that its release computed.
func (t *transaction) keepsHistory() bool { return !t.command.IsFormat1 }
