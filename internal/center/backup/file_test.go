package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

func TestSaveFileReplacesOnlyABackupOfTheSameCluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.zip")
	saveBackup := func(cluster lease.ClusterID, index uint64) error {
		export := func(writer io.Writer) (uint64, error) {
			_, err := io.WriteString(writer, "snapshot")
			return index, err
		}
		_, err := SaveFile(path, func(file io.Writer) error {
			return Write(file, cluster, Exporters{Control: export, Telemetry: export})
		})
		return err
	}
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, saveBackup(7, 1))
	require.NoError(t, saveBackup(7, 2))

	require.ErrorContains(t, saveBackup(8, 3), "is a backup of cluster 7, and this is cluster 8")
	_, err := SaveFile(path, func(io.Writer) error { return nil })
	require.ErrorContains(t, err, "not a valid zip file")
	manifest, err := Verify(path)
	require.NoError(t, err)
	require.Equal(t, uint64(2), manifest.ControlIndex)

	_, err = SaveFile(filepath.Dir(path), nil)
	require.ErrorContains(t, err, "is not a regular file")
}
