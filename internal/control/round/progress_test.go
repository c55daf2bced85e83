package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

func TestLaterOpenADRSettingsSupersedeEarlierOnes(t *testing.T) {
	f := newTestFleet(t)
	disabled := f.assertOutcome(fleet.Change{SetOpenADR: &openadrstate.Settings{}}, "")
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetProgress(disabled))
	enabled := f.assertOutcome(fleet.Change{SetOpenADR: &openadrstate.Settings{URL: "https://utility.example"}}, "")
	require.Equal(t, ProgressSuperseded, f.GetView(f.getTime()).GetProgress(disabled))
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetProgress(enabled))
}
