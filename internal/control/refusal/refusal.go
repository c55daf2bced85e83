// Package refusal defines the error with which a part of the replicated state refuses a change.
package refusal

import "fmt"

// Code classifies a refusal. Saved results hold its values.
type Code string

// Values of Code.
const (
	Capacity Code = "capacity"
	NotFound Code = "not_found"
	Conflict Code = "conflict"
	Invalid  Code = "invalid"
)

// Error is the reason why a change was not saved.
type Error struct {
	Code   Code
	Reason string
}

func (e *Error) Error() string { return e.Reason }

// Errorf returns an *Error with a formatted reason.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}
