package openadr_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestOperatorsLimitWithTheClientsNameHoldsBesideTheUtilitys(t *testing.T) {
	f := startFixtureWithLimits(t, "north")
	f.setValue("a", exportLimit, 0, "PT1H", 200, 9)
	require.Equal(t, []string{"openadr-discharge 200"}, f.listLimitsAfter(time.Minute))
	request := client.LimitRequest{
		Scope:       "north",
		LimitPowers: client.LimitPowers{Discharge: new(client.Watts(40_000))},
	}
	_, err := f.operator.SetLimit(t.Context(), "openadr-discharge", request)
	require.NoError(t, err)
	require.Equal(t, []string{"openadr-discharge 40", "openadr-discharge-2 200"}, f.listLimitsAfter(time.Minute))
	f.setValue("a", exportLimit, 0, "PT1H", 10, 9)
	require.Equal(t, []string{"openadr-discharge 40", "openadr-discharge-2 10"}, f.listLimitsAfter(time.Minute))
	require.Equal(t, []string{"openadr-discharge 40"}, f.listLimitsAfter(2*time.Hour))
}
