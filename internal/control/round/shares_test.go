package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestShareLeavesWhatASiteDischargesAfterItsStatus(t *testing.T) {
	const statusAge = 5 * time.Second
	f := newTestFleet(t)
	view, row, record := f.GetView(f.getTime()), f.State.Ledger.Rows[0], &f.Contacts.Records[0]
	record.SampledAt = f.now.Add(-statusAge)
	atRest, confirmableAtRest := view.computePresentShares(0, &row, lease.Stacked, 0)
	record.Status.Power = testRatedPower
	discharging, confirmable := view.computePresentShares(0, &row, lease.Stacked, 0)
	require.Equal(t, testRatedPower.For(statusAge+lease.ReportInterval), atRest-discharging)
	require.Equal(t, atRest-discharging, confirmableAtRest-confirmable)
}

func TestNoShareIsGrantedAgainstADoubtfulCharge(t *testing.T) {
	f := newTestFleet(t)
	view, row := f.GetView(f.getTime()), f.State.Ledger.Rows[0]
	present, _ := view.computePresentShares(0, &row, lease.Stacked, 0)
	require.Greater(t, present, row.Granted)
	f.Contacts.Records[0].Status.Flags = wire.FlagChargeInvalid
	present, confirmable := view.computePresentShares(0, &row, lease.Stacked, 0)
	require.Equal(t, row.Granted, present)
	require.Equal(t, row.Granted, confirmable)
}
