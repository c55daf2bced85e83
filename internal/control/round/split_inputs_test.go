package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestEntryDuringATaskRevealsASplit(t *testing.T) {
	// Each function returns the entry that makes a split, and the number of leading sites that are silent.
	for name, prepareEntry := range map[string]func(*testFleet) (*fleet.Command, int){
		"first lease": func(f *testFleet) (*fleet.Command, int) {
			command := &fleet.Command{Kind: fleet.KindLease}
			for _, id := range []string{"a", "b", "c", "d", "e"} {
				command.Renewals.Add(units.SiteIndex(len(f.State.Sites)), lease.Anchor{BootID: 7, Sequence: 1})
				site := fleet.SiteDefinition{
					ID: id, Region: "region-0", Capacity: testCapacity, RatedPower: testRatedPower,
				}
				f.assertOutcome(fleet.Change{AddSites: []fleet.SiteDefinition{site}}, "")
			}
			return command, 0
		},
		"share that a silent site confirms": func(f *testFleet) (*fleet.Command, int) {
			const silentCount = 4
			command := &fleet.Command{Kind: fleet.KindLease}
			for site := range units.SiteIndex(silentCount + 1) {
				status := &f.sites[site].status
				loss := escrow.Acknowledgement{Version: status.Version, Sequence: status.Sequence + 1}
				f.State.Ledger.Acknowledge(site, loss)
				if site < silentCount {
					loss.Sequence, loss.Held = loss.Sequence+1, status.Held
					command.Acknowledgements.Add(site, loss)
				}
			}
			return command, silentCount
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			command, silentCount := prepareEntry(f)
			checks := &f.leader.checks
			checks.lowerings = []pendingLowering{{check: checks.startCheck(f.now.Add(-reportCycle))}}
			checks.lowerings[0].check.deadline = f.now
			for site := range silentCount {
				f.Contacts.Records[site].ContactAt = f.now.Add(-contact.Timeout)
			}
			task := f.startAndRunTask(f.getTime())
			require.Equal(t, 1, task.verdict.passedCount)
			f.Apply(f.index+1, f.term, command, f.now)
			f.FinishReserveTask(task)
			f.leader.adoptReserveTask(f.GetView(f.getTime()))
			require.Contains(t, f.leader.requests[0].Evidence.Split, "out of contact", "expected a refusal")
		})
	}
}
