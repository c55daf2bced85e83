package telemetry

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestVisitAllPagesReturnsEveryReadingUntilItsDeadline(t *testing.T) {
	c, histories := startCluster(t, 0), generateHistories(3, 25)
	leader := c.waitForLeader()
	c.submitRange(leader, Live, histories, 0, 25)()
	queries, visited := make([]ReadingQuery, len(histories)), make([][]Reading, len(histories))
	for site := range queries {
		queries[site] = ReadingQuery{Site: units.SiteIndex(site), Range: allTime, Limit: 10}
	}
	require.NoError(t, c.services[leader].VisitAllPages(c.ctx, queries, func(site int, page ReadingPage) error {
		visited[site] = append(visited[site], page.Readings...)
		return nil
	}))
	for site, history := range histories {
		requireEqualSlices(t, "readings", history, visited[site])
	}

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	err := c.services[leader].VisitAllPages(ctx, queries, func(int, ReadingPage) error { cancel(); return nil })
	require.ErrorIs(t, err, context.Canceled)
}
