package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetirementIsDatedFromVersion6(t *testing.T) {
	for version, expected := range map[ClusterVersion]UnixMilli{5: 0, 6: 2_000_000} {
		s := tradingState{NewState(), t}
		s.ClusterVersion = version
		site := SiteDefinition{ID: "a", Region: "north", Capacity: 1000, RatedPower: 1}
		require.Nil(t, s.applyChange(1_000, Change{AddSites: []SiteDefinition{site}}).Refusal)
		require.Nil(t, s.applyChange(2_000, Change{RetireSite: "a"}).Refusal)
		require.Equal(t, expected, s.Sites[0].RetiredAt, "version %d", version)
	}
}
