package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
)

func TestUpdatedCopyEqualsTheLiveRecords(t *testing.T) {
	f := newTestFleet(t)
	copier := ViewCopier{ReadRecords: func(read func(*contact.Table)) { read(&f.Contacts.Table) }}
	definition := fleet.SiteDefinition{ID: "added", Region: "region-0", Capacity: testCapacity, RatedPower: 1}
	for name, change := range map[string]func(){
		"reports":    func() { f.advanceTime(time.Second) },
		"timeouts":   func() { f.setCut(testRegionSize, true); f.advanceTime(contact.Timeout) },
		"a new site": func() { f.assertOutcome(fleet.Change{AddSites: []fleet.SiteDefinition{definition}}, "") },
		"a restart":  func() { f.Contacts.Receive(1, &contact.Batch{Incarnation: 7}, f.now) },
	} {
		readLive := func(read func(*View)) { read(f.GetView(f.getTime())) }
		copier.CopyView(readLive, f.State)
		change()
		require.Equal(t, f.Contacts.Records, copier.CopyView(readLive, f.State).Records, name)
	}
}
