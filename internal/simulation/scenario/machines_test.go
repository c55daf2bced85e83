package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachinesPartitionSitesAndChurn(t *testing.T) {
	source, err := Parse(
		[]byte(
			"duration: 60s\nchurn: {offline_percent: 2}\nfleet: {sites_per_process: 2, regions: {north: 1200, south: 2600, island: 200}}",
		),
	)
	require.NoError(t, err)
	plan := NewSetup(source)
	countSitesAndOutages := func(counts map[string]int, part *Setup) {
		for _, site := range part.Sites {
			counts[site.ID]++
		}
		for _, outage := range part.Outages {
			counts[part.Sites[outage.SiteIndex].ID+" from "+outage.Start.String()]++
		}
	}
	expected := map[string]int{}
	countSitesAndOutages(expected, plan)
	for _, machineCount := range []int{11, 40, 994, 2000} {
		machines, err := source.DivideFleet(machineCount)
		require.NoError(t, err)
		require.Len(t, machines, machineCount)
		actual := map[string]int{}
		for _, machine := range machines {
			part := plan.SelectMachine(machine)
			require.Equal(t, machine.Region, part.Sites[0].Region)
			require.Equal(t, machine.Region, part.Sites[len(part.Sites)-1].Region)
			countSitesAndOutages(actual, part)
		}
		require.Equal(t, expected, actual)
	}
	for _, machineCount := range []int{-1, 0, 3, 2001} {
		_, err := source.DivideFleet(machineCount)
		require.ErrorContains(t, err, "the machine count of region")
	}
}
