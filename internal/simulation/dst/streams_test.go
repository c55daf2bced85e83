package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listInjectedActions returns the time and kind of each action of a seed. A node sends extraMessageCount further
// messages, as it might after a change of the product.
func listInjectedActions(t *testing.T, profile Profile, seed uint64, extraMessageCount int) (injected []string) {
	_, err := runScript(profile, seed, nil, func(s *simulation) {
		s.createFleet()
		sender, receiver := s.voters[0], s.voters[1]
		for range extraMessageCount {
			s.scheduleAfter(sender.node.process, time.Millisecond, func() {
				sender.node.DrawRandom()
				s.sendDatagram(&sender.host, &receiver.host, nil, func() {})
			})
		}
		var enabled []func(*simulation)
		for index, candidate := range actions {
			enabled = append(enabled, func(s *simulation) {
				injected = append(injected, fmt.Sprint(index, " at ", s.now, " draws ", s.random.Uint64()))
				candidate.run(s)
			})
		}
		s.scheduleBurst(enabled)
		s.runUntil(s.faultsEnd)
	})
	require.NoError(t, err)
	require.NotEmpty(t, injected)
	return injected
}

func TestFurtherMessagesMoveNoActionOfASeed(t *testing.T) {
	separate := Minute
	separate.HasSeparateStreams = true
	for seed := range uint64(3) {
		require.Equal(t, listInjectedActions(t, separate, seed, 0), listInjectedActions(t, separate, seed, 3))
		require.NotEqual(t, listInjectedActions(t, Minute, seed, 0), listInjectedActions(t, Minute, seed, 3))
	}
}
