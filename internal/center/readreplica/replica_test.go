package readreplica

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/statehash"
	"zephra.example/zephra/internal/protocol/units"
)

type fixture struct {
	*Replica
	t    *testing.T
	live *round.Engine
}

func newFixture(t *testing.T) *fixture {
	live := round.NewEngine(contact.NewExchange(1, 1))
	readLive := func(read func(*round.View)) { read(live.GetView(contact.Time{Now: 1, Wall: time.Now()})) }
	readRecords := func(read func(*contact.Table)) { read(&live.Contacts.Table) }
	return &fixture{Replica: New(readLive, readRecords), t: t, live: live}
}

// addSites applies an entry that adds count sites.
func (f *fixture) addSites(count int) {
	index, sites := f.live.State.Version.Index+1, make([]fleet.SiteDefinition, count)
	for position := range sites {
		id := fmt.Sprint(index, "-", position)
		sites[position] = fleet.SiteDefinition{ID: id, Region: "north", Capacity: 1000, RatedPower: 500}
	}
	command := &fleet.Command{
		Requests: []fleet.Request{{Change: fleet.Change{Key: fmt.Sprint(index), AddSites: sites}}},
	}
	data, err := command.Encode()
	require.NoError(f.t, err)
	f.QueueEntry(index, 1, data)
	command, err = fleet.DecodeCommand(data)
	require.NoError(f.t, err)
	f.live.Apply(index, 1, command, 1)
}

func TestReadIncludesEveryEarlierEntryAndStatus(t *testing.T) {
	f := newFixture(t)
	for step := range 3 {
		f.addSites(1500)
		if step == 1 {
			f.RestoreState(f.live.State)
		}
		last := len(f.live.State.Sites) - 1
		f.live.Contacts.Store([]contact.StatusRecord{{Site: units.SiteIndex(last), Node: 1}})
		require.NoError(t, f.Read(t.Context(), func(view *round.View) {
			require.Equal(t, statehash.Hash(f.live.State), statehash.Hash(view.State))
			require.Equal(t, f.live.Contacts.Records, view.Records)
			_, exists := view.State.FindSite("1-0")
			require.True(t, exists)
		}))
	}
}

func TestReadThatArrivesWhileAViewIsBuiltGetsALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		readLive, release := f.readLive, make(chan struct{})
		f.readLive = func(read func(*round.View)) {
			<-release
			readLive(read)
		}
		var readers sync.WaitGroup
		for siteCount := range 2 {
			readers.Go(func() {
				require.NoError(t, f.Read(t.Context(), func(view *round.View) {
					require.GreaterOrEqual(t, len(view.State.Sites), siteCount)
				}))
			})
			time.Sleep(time.Millisecond)
			f.addSites(1)
		}
		close(release)
		readers.Wait()
	})
}

func TestSnapshotHoldsOnlyTheEntriesBeforeItsPreparation(t *testing.T) {
	f := newFixture(t)
	f.addSites(2)
	expected, encode := statehash.Hash(f.live.State), f.PrepareSnapshot()
	f.addSites(2)
	state, err := fleet.ReadSnapshot(bytes.NewReader(encode()))
	require.NoError(t, err)
	require.Equal(t, expected, statehash.Hash(state))
}

func TestWaitingReadsShareOnePassAndAreShedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, passCount := newFixture(t), 0
		readSum := func(view *round.View) {
			round.Memoize(view, func(*round.View) int {
				passCount++
				time.Sleep(200 * time.Millisecond)
				return 0
			})
		}
		require.NoError(t, f.Read(t.Context(), readSum))
		expiring, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.Read(expiring, readSum), context.DeadlineExceeded)

		var readers sync.WaitGroup
		for range maxReaderCount {
			readers.Go(func() { require.NoError(t, f.Read(t.Context(), readSum)) })
		}
		synctest.Wait()
		require.ErrorIs(t, f.Read(t.Context(), readSum), ErrOverloaded)
		startedAt := time.Now()
		f.ReadNow(func(*round.View) {})
		require.Equal(t, startedAt, time.Now(), "ReadNow does not pause")
		readers.Wait()
		require.Equal(t, 2, passCount)
	})
}

func TestSlowViewOutlastsTheApplyIntervalWhileReadsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, requestedAt := newFixture(t), time.Now()
		time.Sleep(time.Millisecond)
		f.readerCount.Add(1) // A read of the same batch waits for its turn.
		require.NoError(t, f.Read(t.Context(), func(*round.View) { time.Sleep(2 * ApplyInterval) }))
		f.addSites(1)
		require.NoError(t, f.ApplyQueued(t.Context()))
		require.True(t, f.tryRead(requestedAt, func(*round.View) {}), "the waiting read must not need a new view")

		f.readerCount.Add(-1)
		require.NoError(t, f.ApplyQueued(t.Context()))
		require.Len(t, f.state.Sites, 1)
	})
}
