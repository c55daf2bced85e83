package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
)

func TestUndatedStatusIsNotShownAsAReading(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 1000, 0)
	for _, isUndated := range []bool{false, true} {
		cluster.UpdateView(func(view *round.View) { view.Records[0].IsUndated = isUndated })
		site, err := operator.GetSite(t.Context(), "site-0")
		require.NoError(t, err)
		require.Equal(t, isUndated, site.Reading == nil)
	}
}
