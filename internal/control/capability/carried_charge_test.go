package capability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each site can charge 20 kW under its demand limit. Dispatch leaves the north its sale, and exceeds the south's limit.
func TestPeakSafePurchaseCancelsNoRegionalSale(t *testing.T) {
	north := newSite(300)
	north.Outlook = newConstantOutlook(OutlookSlot{LoadKW: 40, DemandLimitKW: 60})
	south := north
	south.Region = 1
	f, sale := newTestFleet(north, south), newRequest(0, 1, 50)
	sale.Scope = 0
	require.Nil(t, f.submitSchedule(sale).Refusal)
	_, block := f.ComputeOffers(newWindow(0, 1, time.Hour))
	requireFirmPower(t, -20, block.Down.PeakSafePower)
	require.Empty(t, f.AdmitSchedule(newRequest(0, 1, -19)).Warnings)
	admission := f.AdmitSchedule(newRequest(0, 1, -50))
	require.Nil(t, admission.Refusal)
	require.Len(t, admission.Warnings, 1)
}
