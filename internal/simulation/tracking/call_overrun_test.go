package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCallThatHasItsEnergyDisplacesNoSoldChargeDespiteTheResponseTime(t *testing.T) {
	fleet := newFleetAfterCall(3601, -7200)
	fleet.ResponseTime = 600 * time.Millisecond
	assert.Error(t, fleet.Evaluate().Sales[0].CheckSettlement(0, 0))
}
