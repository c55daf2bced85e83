package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

func TestNodeThatHearsButCannotSendLosesTheMajority(t *testing.T) {
	v := startVoters(t)
	muted := v.nodes[0]
	require.False(t, muted.HasJustLostMajority(muted.getTime(v.elapsed).Now))
	for range 6 {
		v.elapsed += FlushInterval
		for _, from := range v.nodes[1:] {
			deliverBatches(t, from, muted, nil, v.elapsed, v.elapsed)
		}
	}
	require.True(t, muted.HasJustLostMajority(muted.getTime(v.elapsed).Now))
}

// A known issue: the Receipts of that time extend leases by reports that the leader never sees (D3).
func TestKnownIssueNodeMarksItsReceiptsFromTheStartOfACut(t *testing.T) {
	v := startVoters(t)
	now := v.nodes[0].getTime(v.elapsed + 250*time.Millisecond).Now
	expectedfailure.Run(t, "not isolated", func(t require.TestingT) {
		require.True(t, v.nodes[0].HasJustLostMajority(now), "not isolated 250 ms into a cut")
	})
}
