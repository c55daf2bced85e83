package runner_test

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func parseCSVRows(t *testing.T, text string) [][]string {
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}

// The second export follows the loss of the node that answered the first.
func TestExportsWithACursorHoldEachStoredReadingOnce(t *testing.T) {
	directory := t.ArtifactDir()
	f := startRecoveryFixture(t, directory)
	siteID := f.plan.Sites[0].ID
	exportReadings := func(expectedCode int, name string) string {
		return f.runCommand(expectedCode, "export", "readings", "--from", "-1h", "--to", "+1h",
			"--cursor", filepath.Join(directory, "cursor.json"), "--output", filepath.Join(directory, name))
	}
	f.listSequences(2)
	exportReadings(0, "first.parquet")
	require.Contains(t, exportReadings(1, "first.parquet"), "name a new file")
	first, err := parquet.ReadFile[client.ExportedReading](filepath.Join(directory, "first.parquet"))
	require.NoError(t, err)
	first = slices.DeleteFunc(first, func(row client.ExportedReading) bool { return row.SiteID != siteID })

	f.nodes[1].Kill()
	f.listSequences(len(first) + 2)
	exportReadings(0, "second.csv")
	text, err := os.ReadFile(filepath.Join(directory, "second.csv"))
	require.NoError(t, err)
	second := slices.DeleteFunc(parseCSVRows(t, string(text)), func(row []string) bool { return row[0] != siteID })
	require.GreaterOrEqual(t, len(second), 2)

	const sequenceColumn, dischargedColumn = 4, 10
	stored := parseCSVRows(t, f.runCommand(0, "sites", "history", siteID, "--csv", "--limit", "2"))
	for _, row := range first {
		index := slices.IndexFunc(stored, func(other []string) bool {
			return other[sequenceColumn] == strconv.FormatUint(row.Sequence, 10)
		})
		require.Equal(t, stored[index][dischargedColumn], strconv.FormatInt(row.Discharged, 10))
		stored = slices.Delete(stored, index, index+1)
	}
	require.Equal(t, stored[:len(second)], second)
}
