package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// newLeasedFleet returns a view of siteCount reachable sites in five regions, and a function that copies it.
func newLeasedFleet(siteCount int) (live *round.View, copyView func() *round.View) {
	definitions := make([]fleet.SiteDefinition, siteCount)
	for index := range definitions {
		definitions[index] = fleet.SiteDefinition{
			ID: fmt.Sprint("site-", index), Region: fmt.Sprint(index % 5), Capacity: 600_000, RatedPower: 300_000,
		}
	}
	live = &round.View{State: fleet.NewState(), Now: 1, Time: time.Now()}
	live.State.Apply(1, 1, &fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{AddSites: definitions}}}})
	for site := range units.SiteIndex(len(definitions)) {
		row := &live.State.Ledger.Rows[site]
		row.State, row.Counted = escrow.Leased, true
		status := &wire.Status{Mode: wire.ModeLeased, LeaseEnd: units.Instant(time.Minute), Charge: 300_000}
		live.Records = append(live.Records, contact.NewStatusRecord(site, 1, status, 1))
	}
	table := contact.Table{Records: live.Records, Revisions: slices.Repeat([]uint32{1}, len(definitions))}
	copier := round.ViewCopier{ReadRecords: func(read func(*contact.Table)) { read(&table) }}
	copyView = func() *round.View {
		for range len(definitions) / 10 { // These sites report within 200 ms.
			table.Revisions[rand.N(len(definitions))]++
		}
		return copier.CopyView(func(read func(*round.View)) { read(live) }, live.State)
	}
	return live, copyView
}

func TestPassesCoverEveryPartOfALargeFleet(t *testing.T) {
	const siteCount, faultInterval = 30_000, 7001
	live, copyView := newLeasedFleet(siteCount)
	var faulted []string
	for site := range live.Records {
		if site%5 == 3 {
			live.Records[site].Closure = contact.ClosureStopped
		} else if site%faultInterval == 0 {
			live.Records[site].Status.Flags, faulted = wire.FlagDeviceFault, append(faulted, live.State.Sites[site].ID)
		}
	}
	view := copyView()
	status := presenter.GetFleetStatus(view)
	require.Equal(t, siteCount, status.SiteCount)
	require.Equal(t, siteCount*4/5, status.ReachableCount)
	require.Equal(t, units.WattHours(siteCount*4/5*300_000), status.Charge)
	require.Nil(t, status.Regions[0].LastContact)
	require.NotNil(t, status.Regions[3].LastContact)
	require.Equal(t, "6000 of 30000 sites are out of contact", view.FindSplit())
	require.True(t, slices.ContainsFunc(alarming.ListActive(view), func(alarm client.Alarm) bool {
		return slices.Equal(alarm.SiteIDs, faulted)
	}), "an alarm lists %v in order", faulted)
}

// BenchmarkPassesOver250000Sites times the work on the read replica.
func BenchmarkPassesOver250000Sites(b *testing.B) {
	live, copyView := newLeasedFleet(250_000)
	copyView()
	for name, runPass := range map[string]func(){
		"copy_view":        func() { copyView() },
		"copy_with_status": func() { presenter.GetFleetStatus(copyView()) },
		"copy_with_alarms": func() { alarming.ListActive(copyView()) },
		"clone_state":      func() { live.State.Clone() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runPass()
			}
		})
	}
}
