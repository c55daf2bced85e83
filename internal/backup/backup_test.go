package backup

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/config"
	"zephra.example/zephra/internal/units"
)

// initCluster forms a cluster that is never started.
func initCluster(t *testing.T) (directory string, spec config.ClusterSpec, first *config.Node) {
	for index := range 3 {
		host := fmt.Sprint("127.0.0.", index+1)
		spec.Voters = append(spec.Voters, config.Addresses{API: host + ":1", Site: host + ":2", Peer: host + ":3"})
	}
	directory = t.TempDir()
	require.NoError(t, config.InitCluster(directory, spec))
	first, err := config.LoadNode(config.GetNodeFile(directory, 1))
	require.NoError(t, err)
	return directory, spec, first
}

func TestEachRecoveryTakesHigherEpochAndNewNodeIDs(t *testing.T) {
	directory, spec, survivor := initCluster(t)
	issuer, err := config.OpenNodeIssuer(directory)
	require.NoError(t, err)
	previous, err := issuer.IssueEpoch(1, time.Now().Add(time.Hour)) // The clock is then stepped back.
	require.NoError(t, err)
	require.NoError(t, issuer.Close())
	for _, expectedID := range []units.NodeID{4, 7} {
		restored, err := ForceRecovery(directory, survivor, spec)
		require.NoError(t, err)
		require.Greater(t, restored.Epoch, previous)
		require.Equal(t, expectedID, restored.Nodes[0].ID)
		previous = restored.Epoch
	}

	otherDirectory, _, _ := initCluster(t)
	_, err = ForceRecovery(otherDirectory, survivor, spec)
	require.ErrorContains(t, err, "cluster ID")
	require.NoFileExists(t, config.GetNodeFile(otherDirectory, 4))
}

func TestIndexesOfLostSitesAreNotReused(t *testing.T) {
	_, _, survivor := initCluster(t)
	var snapshot bytes.Buffer
	_, err := exportControlState(filepath.Join(survivor.DataDirectory, config.ControlDirectory), 2, &snapshot)
	require.NoError(t, err)
	var control controlState
	require.NoError(t, control.readSnapshot(&snapshot))
	require.Len(t, control.state.Sites, 2)
	require.Zero(t, control.state.Ledger.ShareCapacity, "both sites must be retired")
}

func encodeArchive(t testing.TB) []byte {
	export := func(writer io.Writer) (uint64, error) {
		_, err := io.WriteString(writer, "the contents of a snapshot")
		return 7, err
	}
	var archive bytes.Buffer
	require.NoError(t, Write(&archive, 5, Exporters{Control: export, Telemetry: export}))
	return archive.Bytes()
}

func verifyBytes(t *testing.T, data []byte) (Manifest, error) {
	path := filepath.Join(t.TempDir(), "backup.zip")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return Verify(path)
}

func TestVerifyRefusesDamagedBackup(t *testing.T) {
	data := encodeArchive(t)
	manifest, err := verifyBytes(t, data)
	require.NoError(t, err)
	require.Equal(t, uint64(7), manifest.TelemetryIndex)
	_, err = verifyBytes(t, data[:len(data)-1])
	require.Error(t, err)
	data[50] ^= 0xff // This offset is in the first snapshot.
	_, err = verifyBytes(t, data)
	require.ErrorContains(t, err, "entry telemetry")
}

func FuzzVerify(f *testing.F) {
	f.Add(encodeArchive(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := verifyBytes(t, data); err == nil {
			require.Equal(t, formatVersion, manifest.FormatVersion)
		}
	})
}
