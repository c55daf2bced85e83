package dst

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// Every site's link delays messages by up to 20 s while a signal times out. The leader's own samples then show 3% more
// than the order for 4 s. If a change of behavior alters this seed, find another with TestSingleFaultTracking.
func TestKnownIssueErrorAfterSlowLinksIsCorrectedLate(t *testing.T) {
	_, err := runScript(singleFault, 2734, nil, (*simulation).runSingleFault)
	expectedfailure.Run(t, "off a feasible target", func(t require.TestingT) { require.NoError(t, err) })
}

// The only region is 407 W off its order, within its tolerance. The check applies the fleet's smaller tolerance to that.
func TestKnownIssueCheckAppliesTheFleetToleranceToARegion(t *testing.T) {
	_, err := runScript(singleFault, 2512, nil, (*simulation).runSingleFault)
	expectedfailure.Run(t, "off a feasible target", func(t require.TestingT) { require.NoError(t, err) })
}
