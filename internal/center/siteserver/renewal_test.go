package siteserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRenewalWaitsForAReceiptOnlyWhileTheLeaseCoversTheNextReport(t *testing.T) {
	f := startFixture(t)
	site, envelope := f.control, lease.Envelope{Version: lease.Version{Index: 1}}
	sendRenewal := func() {
		envelope.Version.Index++
		envelope.Anchor = lease.Anchor{BootID: 5, Sequence: site.sequence}
		f.SendEnvelopes([]units.SiteIndex{controlIndex}, func(units.SiteIndex) (lease.Envelope, bool) {
			return envelope, true
		})
	}
	sendReport := func() {
		report := site.newReport()
		report.Status.Mode, report.Status.Version = wire.ModeLeased, lease.Version{Index: 2}
		site.sendMessage(report)
	}
	site.exchangeReport()
	sendRenewal()
	require.False(t, receiveMessage[*wire.Grant](site).IsRenewal, "the first lease")

	sendReport()
	receiveMessage[*wire.Receipt](site)
	sendRenewal()
	f.SendProbe(1)
	receiveMessage[*wire.Probe](site) // A Grant that was due would precede it.
	sendReport()
	require.True(t, receiveMessage[*wire.Grant](site).IsRenewal)
	receiveMessage[*wire.Receipt](site)

	for site.sequence < envelope.Anchor.Sequence+lease.MaxAnchorLag {
		sendReport()
		receiveMessage[*wire.Receipt](site)
	}
	sendRenewal()
	f.SendProbe(2)
	require.True(t, receiveMessage[*wire.Grant](site).IsRenewal, "the renewal of an anchor that covers the last report")
	receiveMessage[*wire.Probe](site)

	for site.sequence <= envelope.Anchor.Sequence+lease.MaxAnchorLag {
		sendReport()
		receiveMessage[*wire.Receipt](site)
	}
	sendRenewal()
	f.SendProbe(3)
	require.False(t, receiveMessage[*wire.Grant](site).IsRenewal, "the renewal of an older anchor")
}
