package planning

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/round"
)

func TestPackedOutlooksKeepEveryField(t *testing.T) {
	outlook := capability.Outlook{PlannedAt: 1}
	for slot := range outlook.Slots {
		fields := reflect.ValueOf(&outlook.Slots[slot]).Elem()
		for field := range fields.NumField() {
			fields.Field(field).SetFloat(float64(100*slot+field) + 0.1)
		}
	}
	plans := []round.SitePlan{{}, {Outlook: &outlook}}
	packed := packOutlooks(nil, plans)
	require.Nil(t, plans[1].Outlook)
	require.ErrorContains(t, unpackOutlooks(packed[:len(packed)-1], plans), "the outlook of plan 1 has 3079 bytes")
	require.NoError(t, unpackOutlooks(packed, plans))
	require.Equal(t, []round.SitePlan{{}, {Outlook: &outlook}}, plans)
}
