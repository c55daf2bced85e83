package telemetry

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/logstore"
)

func TestExportedFilesFormClusterWithEverySavedReading(t *testing.T) {
	t.Parallel()
	c, histories := startCluster(t, 0), generateHistories(20, 91)
	var archive bytes.Buffer
	c.submitRange(gatewayID, Live, histories, 0, 30)()
	_, err := c.services[1].ExportFiles(c.ctx, io.Discard)
	require.NoError(t, err)
	c.submitRange(gatewayID, Live, histories, 30, 60)() // These are in memory, and the earlier ones in a table.
	index, err := c.services[1].ExportFiles(c.ctx, &archive)
	require.NoError(t, err)
	require.NoDirExists(t, c.services[1].store.getBackupDirectory())

	_, err = StageFiles(t.TempDir(), index+1000, bytes.NewReader(archive.Bytes()))
	require.ErrorContains(t, err, "expected at least")
	staged, err := StageFiles(t.TempDir(), index, &archive)
	require.NoError(t, err)
	require.Equal(t, len(histories), staged.SiteCount)
	for id := range c.services {
		c.stopNode(id)
	}
	for id := range c.directories {
		c.directories[id] = t.TempDir()
		require.NoError(
			t,
			staged.WriteVoter(
				c.directories[id],
				consensus.Membership{Members: c.members, Removed: []units.NodeID{gatewayID}},
			),
		)
	}
	for id := range c.directories {
		c.startNode(id)
	}
	c.requireSaved(histories, 60)

	// The batch of a removed node is not saved.
	refused := newBatchWriter(batchHeader{origin: gatewayID}, true)
	refused.appendSubmission(0, histories[0][90:])
	c.services[c.waitForLeader()].handlePayload(gatewayID, message{kind: messageProposal, entry: refused.data}.encode())
	c.submitRange(1, Backlog, histories, 50, 90)()
	c.requireSaved(histories, 90)
}

func TestCorruptTableIsNeitherExportedNorStaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0)
	c.submitRange(gatewayID, Live, generateHistories(20, 30), 0, 30)()
	service := c.services[1]
	_, err := service.ExportFiles(c.ctx, io.Discard)
	require.NoError(t, err)
	path := findChunkTable(t, service.store)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[100]++
	require.NoError(t, os.WriteFile(path, data, 0o600))

	_, err = service.ExportFiles(c.ctx, io.Discard)
	require.ErrorContains(t, err, "checksum mismatch")
	require.ErrorIs(t, service.Err(), logstore.ErrCorrupt, "the voter must recover its store")
	c.stopNode(1)
	require.NoError(t, os.Remove(filepath.Join(service.store.directory, corruptionMarkerName)))
	_, err = StageVoter(c.directories[1], Retention{})
	require.ErrorContains(t, err, "telemetry table "+filepath.Base(path))
}

func FuzzExtractFiles(f *testing.F) {
	symlink := tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: ".."}
	for _, header := range []tar.Header{{Name: "1.sst"}, {Name: "../1.sst"}, {Name: ".."}, symlink} {
		var data bytes.Buffer
		archive := tar.NewWriter(&data)
		require.NoError(f, archive.WriteHeader(&header))
		require.NoError(f, archive.Close())
		f.Add(data.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parent := t.TempDir()
		_ = extractFiles(filepath.Join(parent, storeDirectoryName), tar.NewReader(bytes.NewReader(data)))
		entries, err := os.ReadDir(parent)
		require.NoError(t, err)
		require.Len(t, entries, 1, "no file may be written outside the directory")
	})
}

func TestExportReportsACorruptManifest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0)
	c.submitRange(gatewayID, Live, generateHistories(20, 30), 0, 30)()
	service := c.services[1]
	_, err := service.ExportFiles(c.ctx, io.Discard)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(service.store.directory, "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0xff}, 20)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	_, err = service.ExportFiles(c.ctx, io.Discard)
	require.Error(t, err)
	require.ErrorIs(t, service.Err(), logstore.ErrCorrupt, "the voter must recover its store after %v", err)
}
