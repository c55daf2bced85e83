package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// BenchmarkPassesOver250000Sites times the work on the read replica.
func BenchmarkPassesOver250000Sites(b *testing.B) {
	definitions := make([]fleet.SiteDefinition, 250_000)
	for index := range definitions {
		definitions[index] = fleet.SiteDefinition{
			ID: fmt.Sprint("site-", index), Region: fmt.Sprint(index % 5), Capacity: 600_000, RatedPower: 300_000,
		}
	}
	live := &round.View{State: fleet.NewState(), Now: 1, Time: time.Now()}
	live.State.Apply(1, 1, &fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{AddSites: definitions}}}})
	for site := range units.SiteIndex(len(definitions)) {
		row := &live.State.Ledger.Rows[site]
		row.State, row.Counted = escrow.Leased, true
		status := &wire.Status{Mode: wire.ModeLeased, LeaseEnd: units.Instant(time.Minute), Charge: 300_000}
		live.Records = append(live.Records, contact.NewStatusRecord(site, 1, status, 1))
	}
	table := contact.Table{Records: live.Records, Revisions: slices.Repeat([]uint32{1}, len(definitions))}
	copier := round.ViewCopier{ReadRecords: func(read func(*contact.Table)) { read(&table) }}
	copyView := func() *round.View {
		for range len(definitions) / 10 { // These sites report within 200 ms.
			table.Revisions[rand.N(len(definitions))]++
		}
		return copier.CopyView(func(read func(*round.View)) { read(live) }, live.State)
	}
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
