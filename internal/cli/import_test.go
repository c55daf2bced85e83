package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportSavesTermsAndNamesIgnoredColumns(t *testing.T) {
	startCluster(t)
	path := filepath.Join(t.TempDir(), "sites.csv")
	text := "id,region,capacity,power,maker_minimum,client_reserve,Tariff,Time zone,Export limit (kW),Owner\n" +
		"hotel,north,600kWh,200kW,0%,0%,,,,A\nclinic,north,600kWh,200kW,0%,0%,office,Asia/Tokyo,50,B"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	assertError(t, "sites import "+path, `tariff "office" does not exist`)
	assertOutput(t, "tariffs set office ../../examples/tariff.json", `enforced`)
	assertOutput(t, "sites import --dry-run "+path, `Sites with terms +1.*column J \("Owner"\) is ignored`)
	assertOutput(t, "sites import "+path, `column J \("Owner"\) is ignored`)
	assertOutput(t, "terms show clinic", `office.*Asia/Tokyo.*Import limit +none.*Export limit +50`)
	assertOutput(t, "terms show hotel", `Tariff +none.*Export limit +none`)
}
