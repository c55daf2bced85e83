package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRangeCoversEachStatedPowerThatASiteMayHoldNow(t *testing.T) {
	const (
		site, initial, stepped = 0, testRatedPower / 4, -testRatedPower / 2
		leaseEnd, extendedEnd  = lease.ContactDuration, lease.ContactDuration + lease.ReportInterval
		stepAt, shortRoundTrip = 20 * time.Second, 2 * time.Millisecond
	)
	end := lease.PowerChange{Offset: leaseEnd}
	for name, test := range map[string]struct {
		changes            []lease.PowerChange
		roundTrip, elapsed time.Duration
		expected           lease.PowerRange
	}{
		"a slow clock delays the end of an extended lease": {
			[]lease.PowerChange{end}, shortRoundTrip, extendedEnd + lease.BoundDrift(extendedEnd),
			lease.PowerRange{Max: initial},
		},
		"an asymmetric link hides a clock offset": {
			[]lease.PowerChange{end}, time.Second, extendedEnd + 700*time.Millisecond, lease.PowerRange{Max: initial},
		},
		"a fast clock advances a step": {
			[]lease.PowerChange{{Offset: stepAt, Power: stepped}, end}, shortRoundTrip,
			stepAt - lease.BoundDrift(stepAt), lease.PowerRange{Min: stepped, Max: initial},
		},
		"an extended lease continues a step just before its stated end": {
			[]lease.PowerChange{{Offset: leaseEnd - 500*time.Millisecond, Power: stepped}, end}, shortRoundTrip,
			leaseEnd + time.Second, lease.PowerRange{Min: stepped, Max: initial},
		},
		"the range closes after the extended lease": {
			[]lease.PowerChange{end}, shortRoundTrip, extendedEnd + 500*time.Millisecond, lease.PowerRange{},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScaledFleet(t, 1)
			f.sites[site].roundTrip = test.roundTrip
			f.advanceTime(2 * lease.ReportInterval)
			f.sendLastStatus(site)
			record := &f.Contacts.Records[site]
			record.Status.Statement.Power = lease.Timetable{Initial: initial, Changes: test.changes}
			statedAt := record.ConvertSiteInstant(record.Status.SampledAt)
			f.advanceTime(test.elapsed - time.Second)
			f.now = statedAt.Add(test.elapsed)
			require.Equal(t, test.expected, f.findSilentRange(site))
		})
	}
}

func (f *testFleet) findSilentRange(index units.SiteIndex) lease.PowerRange {
	power, exists := f.GetView(f.getTime()).FindUnconfirmedPower(index)
	require.True(f.t, exists, "unconfirmed power of site %d", index)
	return power.Range
}
