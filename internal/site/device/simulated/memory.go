package simulated

import (
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// NewInMemory returns a battery without a state file. Its commands use the clock now.
func NewInMemory(parameters siteconfig.Battery, now func() units.Instant) (*Battery, error) {
	if err := parameters.WithDefaults().Validate(); err != nil {
		return nil, err
	}
	return New(Config{
		Parameters: parameters, Now: now,
		ConvertToTrue: func(instant units.Instant) units.Instant { return instant },
		SaveState:     func(State) error { return nil },
	}, State{})
}
