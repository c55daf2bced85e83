package client

import (
	"context"
	"net/http"
	"time"
)

// DefaultSignalTimeout applies to a SignalValue without TimeoutMS.
const DefaultSignalTimeout = 10 * time.Second

// SignalValue is one value of a regulation signal. It is added to the order or schedule of its scope.
type SignalValue struct {
	Power     Watts  `json:"power_w" minimum:"-1000000000000" maximum:"1000000000000" doc:"Positive is discharge."`
	Region    string `json:"region,omitempty" maxLength:"259" doc:"A region or a group, such as north/node-11. Empty for the whole fleet."`
	TimeoutMS int64  `json:"timeout_ms,omitempty" minimum:"0" maximum:"30000" doc:"Lifetime of the value. Zero: 10 s."`
	// Source and Sequence are set by Client.SendSignal if Source is empty.
	Source   string `json:"source,omitempty" maxLength:"64" doc:"Identifies the sender."`
	Sequence uint64 `json:"sequence,omitempty" doc:"A value never replaces one of its source with a higher sequence from the last minute."`

	TakesSoldEnergy bool `json:"take_sold_energy,omitempty" doc:"Also spend the energy that open schedules need."`

	Award string `json:"award,omitempty" maxLength:"64" doc:"The name of the award to whose base the value adds. It sets the scope."`
}

// Signal is the newest value of a scope's regulation signal.
type Signal struct {
	Region    string    `json:"region,omitempty"`
	Award     string    `json:"award,omitempty"`
	Power     Watts     `json:"power_w"`
	Actor     string    `json:"actor"`
	StartedAt time.Time `json:"started_at" doc:"Time of the first value of this run."`
	SavedAt   time.Time `json:"saved_at"`
	ExpiresAt time.Time `json:"expires_at" doc:"The signal returns to zero then, unless another value follows."`
}

// SignalList holds the signals that have not expired.
type SignalList struct {
	Signals []Signal `json:"signals"`
}

// SendSignal replaces the value of a scope's signal. The center keeps no result for GetChange.
func (c *Client) SendSignal(ctx context.Context, value SignalValue) (Change, error) {
	if value.Source == "" {
		value.Source, value.Sequence = c.orderSource, c.orderSequence.Add(1)
	}
	return c.submitChange(ctx, http.MethodPost, "/v1/signals", value)
}

// ListSignals returns the signals that have not expired.
func (c *Client) ListSignals(ctx context.Context) (SignalList, error) {
	return getResource[SignalList](ctx, c, "/v1/signals", nil)
}
