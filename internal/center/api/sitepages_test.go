package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
)

func TestListAllSitesJoinsPagesInOrder(t *testing.T) {
	operator, err := client.New(apitest.StartCluster(t).Profile)
	require.NoError(t, err)
	defer operator.Close()
	sites := make([]client.SiteSpec, 10_002)
	for index := range sites {
		sites[index] = client.SiteSpec{
			ID:         fmt.Sprint("site-", index),
			Region:     fmt.Sprint("region-", index%2),
			Capacity:   client.WattHours(1000 + index),
			RatedPower: 200_000,
		}
	}
	_, err = operator.AddSites(t.Context(), sites)
	require.NoError(t, err)
	for region, stride := range map[string]int{"": 1, "region-0": 2} {
		page, err := operator.ListAllSites(t.Context(), client.SiteQuery{Region: region})
		require.NoError(t, err)
		require.Equal(t, len(sites)/stride, page.MatchCount)
		require.Len(t, page.Sites, page.MatchCount)
		require.Empty(t, page.NextPageToken)
		selection, err := operator.SelectSites(t.Context(), region, true)
		require.NoError(t, err)
		require.Len(t, selection.SiteIDs, page.MatchCount)
		for index, site := range page.Sites {
			require.Equal(t, site.ID, selection.SiteIDs[index])
			require.Equal(t, site.Capacity, selection.Capacities[index])
			require.Equal(t, sites[index*stride], site.SiteSpec)
		}
	}
	page, err := operator.ListSites(t.Context(), client.SiteQuery{Region: "region-0", Limit: 1500, PageToken: "1"})
	require.NoError(t, err)
	require.Equal(t, []string{"3002", "6002", "9002"}, append([]string{page.NextPageToken}, page.LaterPageTokens...))
	page, err = operator.ListAllSites(t.Context(), client.SiteQuery{Search: "absent"})
	require.NoError(t, err)
	require.Equal(t, []client.Site{}, page.Sites)
	_, err = operator.ListAllSites(t.Context(), client.SiteQuery{Region: "absent"})
	require.ErrorContains(t, err, "does not exist")
}
