package openadr_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

// setImportMapping returns the warnings of the change.
func (f *fixture) setImportMapping(scope string) (string, error) {
	request := f.Settings
	request.Mappings = []client.OpenADRMapping{
		{PayloadType: importLimit, Action: client.OpenADRChargeLimit, Scale: 1000, Scope: scope},
	}
	change, err := f.operator.SetOpenADR(f.t.Context(), request)
	return strings.Join(change.Warnings, "\n"), err
}

// getImportLimit returns the import limit in the envelope of the site a.
func (f *fixture) getImportLimit() lease.MeterLimit {
	var envelope lease.Envelope
	f.cluster.UpdateView(func(view *round.View) { envelope, _ = view.State.GetEnvelope(0, 0) })
	return envelope.Meter.Import
}

func TestImportLimitOfOneSiteBoundsItsMeter(t *testing.T) {
	f := startFixture(t)
	warnings, err := f.setImportMapping("site:a")
	require.NoError(t, err)
	require.Empty(t, warnings)
	f.setValue("a", importLimit, 0, "PT1H", 0.5, 1)
	require.Equal(t, []string{"openadr-charge 0.5"}, f.listLimitsAfter(time.Minute))
	require.Equal(t, lease.MeterLimit{IsSet: true, Power: 500}, f.getImportLimit())

	_, err = f.setImportMapping("north")
	require.ErrorContains(t, err, "would no longer bound that site's import")
	f.deleteEvent("a")
	require.Empty(t, f.listLimitsAfter(time.Minute))
	require.Zero(t, f.getImportLimit())
}

func TestImportLimitOfASiteWithoutAMeterWarnsThatItOmitsTheLoad(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.IsUnmetered = true })
	warnings, err := f.setImportMapping("site:a")
	require.NoError(t, err)
	require.Contains(t, warnings, "has no building meter, so its load is not counted")
}

func TestImportLimitOfARegionWarnsThatItOmitsTheLoad(t *testing.T) {
	f := startFixture(t)
	warnings, err := f.setImportMapping("north")
	require.NoError(t, err)
	require.Contains(t, warnings, "the load of the buildings is not counted")
	f.setValue("a", importLimit, 0, "PT1H", 0.5, 1)
	require.Equal(t, []string{"openadr-charge 0.5"}, f.listLimitsAfter(time.Minute))
	require.Zero(t, f.getImportLimit())
}

func TestRefusalOfSettingsNamesEachLimitThatTheyWouldEnd(t *testing.T) {
	f := startLimitedFixture(t)
	f.setValue("b", importLimit, 0, "PT1H", 30, 1)
	require.Len(t, f.listLimitsAfter(time.Minute), 2)
	f.Settings.ProgramID = "other"
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.Error(t, err)
	reason, _, _ := strings.Cut(err.Error(), ";") // The console shows only this part.
	require.Contains(t, reason, "limit openadr-discharge is in force")
	require.Contains(t, reason, "limit openadr-charge is in force")
}
