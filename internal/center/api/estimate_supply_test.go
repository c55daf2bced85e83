package api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

// slowBackend takes 20 ms for each read, and so about 300 ms for the supply of its fleet.
type slowBackend struct {
	controllog.Backend
	engine    *round.Engine
	readCount int
}

func newSlowBackend() *slowBackend {
	engine, sites := round.NewEngine(contact.NewExchange(1, 1)), make([]fleet.SiteDefinition, minSharedSupplySize)
	for index := range sites {
		sites[index] = fleet.SiteDefinition{ID: fmt.Sprint(index), Region: "north", Capacity: 1000, RatedPower: 500}
	}
	engine.Apply(1, 1, &fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{Key: "a", AddSites: sites}}}}, 1)
	for index := range sites {
		engine.State.Ledger.Rows[index].State, engine.Contacts.Records[index].Node = escrow.Leased, 1
	}
	return &slowBackend{engine: engine}
}

func (b *slowBackend) ReadApplied(read func(*round.View)) {
	time.Sleep(20 * time.Millisecond)
	b.readCount++
	read(b.engine.GetView(contact.Time{Now: 1, Wall: time.Now()}))
}

func (*slowBackend) WatchStatus() (replica.Status, <-chan struct{}) {
	return replica.Status{IsLeader: true}, nil
}

func TestOnlyTheFirstOfConsecutiveEstimatesReadsALargeFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend, cache := newSlowBackend(), &supplyCache{}
		pollFor := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(SupplyPollInterval) {
				cache.refreshSupply(backend)
			}
		}
		require.Len(t, cache.readInputs(backend).Sites, minSharedSupplySize)
		for range 10 {
			pollFor(1700 * time.Millisecond)
			backend.readCount = 0
			cache.readInputs(backend)
			require.Equal(t, 1, backend.readCount, "reads for an estimate")
			require.Less(t, time.Since(cache.shared.Load().readAt), maxSupplyAge)
		}
		pollFor(supplyIdleTimeout + maxSupplyAge)
		backend.readCount = 0
		pollFor(time.Minute)
		require.Zero(t, backend.readCount, "reads without an estimate")
	})
}
