package tracking

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The call runs on and displaces the north's sold charge. Both sales of the fleet are delivered.
func TestKnownIssueCheckCountsADisplacedRegionalChargeAgainstAFleetSale(t *testing.T) {
	claims := []Claim{
		newClaim("", Call, 3600, 1, 7), newClaim("north", Sale, -1000, 7, 11),
		newClaim("", Sale, 5000, 7, 11), newClaim("", Sale, -500, 7, 11),
	}
	sale := newRegionalFleet(claims, 2000, 6100).Evaluate().Sales[0]
	require.EqualValues(t, 500, sale.ID)
	expectedfailure.Run(t, "missing energy", func(t require.TestingT) {
		require.Zero(t, sale.MissingWh, "missing energy")
	})
}
