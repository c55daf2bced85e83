package controlplane

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// newEntry returns the next entry, at the time of the newest hashed one plus offset.
func (c *testCenter) newEntry(command fleet.Command, offset fleet.UnixMilli) Entry {
	command.Time = c.node.lastHashPeriod*hashPeriod + offset
	data, err := command.Encode()
	require.NoError(c.t, err)
	c.index++
	return Entry{c.index, 1, data}
}

func newRaiseCommand(site int, percent float64) fleet.Command {
	update := fleet.ReserveUpdate{Site: fmt.Sprint("site-", site), ClientReserve: &fleet.Amount{Percent: percent}}
	change := fleet.Change{Key: fmt.Sprint(site, "-", percent), SetReserves: []fleet.ReserveUpdate{update}}
	return fleet.Command{Kind: fleet.KindOperator, Requests: []fleet.Request{{Change: change}}}
}

func TestEntriesShareAHoldUpToADispatchRoundOrAHash(t *testing.T) {
	c := startCenter(t)
	var entries []Entry
	for index := range 20 {
		entries = append(entries, c.newEntry(newRaiseCommand(index%2, float64(1+index)), 0))
	}
	entries = append(entries,
		c.newEntry(fleet.Command{Kind: fleet.KindLease}, 0),
		c.newEntry(fleet.Command{Kind: fleet.KindDispatch}, 0),
		c.newEntry(newRaiseCommand(2, 5), 0),
		c.newEntry(newRaiseCommand(3, 5), hashPeriod),
		c.newEntry(newRaiseCommand(3, 6), hashPeriod))
	var counts []int
	for len(entries) > 0 {
		remaining, err := c.node.ApplyEntries(entries)
		require.NoError(t, err)
		counts, entries = append(counts, len(entries)-len(remaining)), remaining
	}
	require.Equal(t, []int{22, 2, 1}, counts)
	for index, site := range c.sites {
		site.readMessages()
		saved := &c.node.State.Sites[index]
		require.Equal(t, saved.Version, site.status.Version, "the envelope of site %d", index)
		require.Positive(t, c.node.State.GetRegularReserve(units.SiteIndex(index)))
	}
}

func TestLateBatchesOverloadANodeForALimitedTime(t *testing.T) {
	c := startCenter(t)
	receiveAfter := func(delay time.Duration) {
		c.node.HandleBatches(Incoming{From: 2, Batch: &contact.Batch{Incarnation: 1}, ReceivedAt: c.now.Add(-delay)})
	}
	receiveAfter(overloadDelay - 1)
	require.False(t, c.node.IsOverloaded())
	receiveAfter(time.Minute)
	require.True(t, c.node.IsOverloaded())
	c.advanceTime(maxOverloadDuration)
	require.False(t, c.node.IsOverloaded())
}

func TestFollowerSharesOnlyTheOverloadOfTheLeader(t *testing.T) {
	c := startCenter(t)
	for _, isLeading := range []bool{false, true} {
		batch := &contact.Batch{Incarnation: 1, IsLeading: isLeading, IsOverloaded: true}
		c.node.HandleBatches(Incoming{From: 2, Batch: batch, ReceivedAt: c.now})
		require.Equal(t, isLeading, c.node.IsOverloaded())
	}
	c.advanceTime(leaderOverloadDuration)
	require.False(t, c.node.IsOverloaded())
}

func TestPlansAndStatusesWaitForPrioritizedEntries(t *testing.T) {
	for name, run := range map[string]func(*testCenter){
		"plan": func(c *testCenter) { _, _ = c.node.PlanRounds() },
		"statuses": func(c *testCenter) {
			c.node.HandleBatches(Incoming{From: 2, Batch: &contact.Batch{Incarnation: 1}, ReceivedAt: c.now})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, done := startCenter(t), make(chan struct{})
			c.node.PrioritizeEntries(func() {
				go func() {
					defer close(done)
					run(c)
				}()
				select {
				case <-done:
					t.Error("the call returned while entries were being applied")
				case <-time.After(50 * time.Millisecond):
				}
			})
			<-done
		})
	}
}
