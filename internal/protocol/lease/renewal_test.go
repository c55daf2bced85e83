package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANewerAnchorWithTheSameContentIsARenewal(t *testing.T) {
	step := Lapse{Timeout: time.Second, Step: Version{Epoch: 1, Index: 4}}
	for name, test := range map[string]struct {
		modify   func(previous, next *Envelope)
		expected bool
	}{
		"same content":   {func(_, _ *Envelope) {}, true},
		"same lapse":     {func(previous, next *Envelope) { previous.Lapse, next.Lapse = step, step }, true},
		"end of a lapse": {func(previous, _ *Envelope) { previous.Lapse = step }, true},
		"new lapse":      {func(_, next *Envelope) { next.Lapse = step }, false},
		"prolongation":   {func(previous, next *Envelope) { previous.Lapse.Timeout, next.Lapse.Timeout = 1, 1 }, false},
		"same anchor":    {func(previous, next *Envelope) { *next = *previous }, false},
		"other boot":     {func(_, next *Envelope) { next.Anchor.BootID++ }, false},
		"other setpoint": {func(_, next *Envelope) { next.Setpoint++ }, false},
		"later change":   {func(_, next *Envelope) { next.Changes[0].Offset += time.Second }, false},
		"other floor":    {func(_, next *Envelope) { next.Floors.Share++ }, false},
		"other range":    {func(_, next *Envelope) { next.Power.Max++ }, false},
		"other limit":    {func(_, next *Envelope) { next.Meter.Export.IsSet = true }, false},
		"saved island":   {func(_, next *Envelope) { next.IsIslandLossSaved = true }, false},
		"other fallback": {func(_, next *Envelope) { next.FallbackPower.Max++ }, false},
		"other duration": {func(_, next *Envelope) { next.Duration++ }, false},
	} {
		previous := Envelope{Anchor: Anchor{7, 10}, Setpoint: 5, Changes: PowerChanges{{Offset: 9 * time.Second}}}
		next := Envelope{Anchor: Anchor{7, 12}, Setpoint: 5, Changes: PowerChanges{{Offset: 5 * time.Second}}}
		test.modify(&previous, &next)
		require.Equal(t, test.expected, next.IsRenewalOf(&previous), name)
	}
}
