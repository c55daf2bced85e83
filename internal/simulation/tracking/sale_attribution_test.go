package tracking

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// The call runs on and displaces the north's sold charge. With 6,100 W in the south both sales of the fleet are
// delivered, and with 6,600 W its sold charge is not.
func TestDisplacedRegionalChargeIsNoShortfallOfAFleetSale(t *testing.T) {
	for southPower, isShort := range map[units.Watts]bool{6100: false, 6600: true} {
		claims := []Claim{
			newClaim("", Call, 3600, 1, 7), newClaim("north", Sale, -1000, 7, 11),
			newClaim("", Sale, 5000, 7, 11), newClaim("", Sale, -500, 7, 11),
		}
		sale := newRegionalFleet(claims, 2000, southPower).Evaluate().Sales[0]
		require.EqualValues(t, 500, sale.ID)
		require.Equal(t, isShort, sale.MissingWh > 0, "southPower %d W", southPower)
	}
}
