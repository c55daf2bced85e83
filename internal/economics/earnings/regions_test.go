package earnings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func (f *siteFixture) moveSite(region int, at time.Time) {
	site := &f.inputs.Sites[0]
	former := fleet.FormerRegion{Region: site.Region, Until: fleet.UnixMilli(at.UnixMilli())}
	site.Region, site.FormerRegions = region, append(site.FormerRegions, former)
}

func TestEnergyHasThePriceOfItsRegionAtThatTime(t *testing.T) {
	for movedAt, expected := range map[time.Time]struct {
		revenue     float64
		region      string
		uncertainty units.WattHours
	}{
		july.Add(-time.Hour):       {60, "south", 0},
		july.Add(30 * time.Minute): {36, "south", 0},
		july.Add(26 * time.Minute): {36, "south", 10_000},
		july.Add(2 * time.Hour):    {12, "south", 0},
		august.Add(time.Hour):      {12, "north", 0},
	} {
		f := newSiteFixture(t)
		f.addUsage(july, july.Add(time.Hour), 10_000)
		f.updateReport()
		f.moveSite(1, movedAt)
		site := f.updateReport()
		require.InDelta(t, expected.revenue, site.Revenue, 1e-9, "moved at %v", movedAt)
		require.Equal(t, expected.region, site.Region, "moved at %v", movedAt)
		require.Equal(t, expected.uncertainty, site.uncertainty, "moved at %v", movedAt)
	}
}

func TestNewPriceOfAFormerRegionReachesTheEarnings(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(time.Hour), 10_000)
	f.moveSite(1, july.Add(2*time.Hour))
	f.updateReport()
	f.inputs.Saved.Prices = append(f.inputs.Saved.Prices[:0:0], buildPriceBook(200), f.inputs.Saved.Prices[1])
	require.InDelta(t, 24, f.updateReport().Revenue, 1e-9)
}

func TestSiteThatMovesToARegionWithoutPricesKeepsItsEarnings(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(time.Hour), 10_000)
	f.moveSite(1, july.Add(2*time.Hour))
	f.inputs.Saved.Prices, f.inputs.Sites, f.inputs.MovedSites = f.inputs.Saved.Prices[:1], nil, f.inputs.Sites
	require.Empty(t, f.inputs.AddMovedSites(august).Sites)
	f.inputs = f.inputs.AddMovedSites(july)
	require.InDelta(t, 12, f.updateReport().Revenue, 1e-9)
}
