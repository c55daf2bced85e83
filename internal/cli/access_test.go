package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const importCommand = "sites import ../../examples/sites.csv"

func TestImportIsAllOrNothing(t *testing.T) {
	startCluster(t)
	assertOutput(t, importCommand+" --dry-run", `Sites +5\n.*east,north,south.*6.682 MWh`)
	assertOutput(
		t,
		"sites add school-3 --region south --capacity 9kWh --power 1kW --maker-minimum 0% --client-reserve 0% --wait 0s",
		"saved",
	)
	assertError(t, importCommand+" --dry-run", `row 4, column A ("site_id"): site "school-3" already exists`)
	assertError(t, importCommand, "row 4, column A")
	assertOutput(t, "sites list", "1 of 1 matching")
}

func TestRepeatedSetupCommandsReturnTheFirstResult(t *testing.T) {
	startCluster(t)
	directory := t.TempDir()
	for range 2 {
		assertOutput(t, importCommand+" --idempotency-key a", `Version +1\.1\n`)
	}
	for range 2 {
		assertOutput(
			t,
			"sites create-tokens --new --idempotency-key b --output "+filepath.Join(directory, "tokens"),
			`Version +1\.3\n`,
		)
		assertOutput(
			t,
			"tokens create bob --idempotency-key c --output "+filepath.Join(directory, "bob.yaml"),
			`Version +1\.4\n`,
		)
	}
	assertOutput(t, "tokens list --profile "+filepath.Join(directory, "bob.yaml"), "bob +read-only +false")
	assertError(t, "tokens revoke analyst --profile "+filepath.Join(directory, "bob.yaml"), "forbidden")
	assertError(t, "tokens create carol --output "+filepath.Join(directory, "bob.yaml"), "exists")
	assertError(t, "tokens create bob --output "+filepath.Join(directory, "other.yaml"), "neither is reused")
	assertError(t, "sites create-tokens --new --output "+filepath.Join(directory, "other"), "matches no site")
	assertError(t, "sites create-tokens clinic-7 unknown --output "+filepath.Join(directory, "other"), "does not exist")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 2, "a refused command must leave no file")
}
