package backup

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// initCluster forms a cluster that is never started.
func initCluster(t *testing.T) (options Options, firstNodeFile string) {
	for index := range 3 {
		host := fmt.Sprint("127.0.0.", index+1)
		options.Voters = append(
			options.Voters,
			config.Addresses{API: host + ":1", Site: host + ":2", Peer: host + ":3"},
		)
	}
	options.ClusterDirectory = t.TempDir()
	require.NoError(t, config.InitCluster(options.ClusterDirectory, options.ClusterSpec))
	return options, config.GetNodeFile(options.ClusterDirectory, 1)
}

// readControlState returns the state in the directory of a voter that is never started.
func readControlState(t *testing.T, options Options, id units.NodeID) *fleet.State {
	directory := filepath.Join(config.GetDataDirectory(options.ClusterDirectory, id), config.ControlDirectory)
	control := &controlState{}
	_, err := consensus.ReplayDirectory(directory, consensus.NewFileStateMachine(directory, control))
	require.NoError(t, err)
	return control.state
}

func TestEachRecoveryTakesHigherEpochAndNewNodeIDs(t *testing.T) {
	options, survivor := initCluster(t)
	issuer, err := config.OpenNodeIssuer(options.ClusterDirectory)
	require.NoError(t, err)
	previous, err := issuer.IssueEpoch(1, time.Now().Add(time.Hour)) // The clock is then stepped back.
	require.NoError(t, err)
	require.NoError(t, issuer.Close())
	for _, expectedID := range []units.NodeID{4, 7} {
		restored, err := ForceRecovery(survivor, options)
		require.NoError(t, err)
		require.Greater(t, restored.Epoch, previous)
		require.Equal(t, expectedID, restored.Nodes[0].ID)
		previous = restored.Epoch
	}

	other, _ := initCluster(t)
	_, err = ForceRecovery(survivor, other)
	require.ErrorContains(t, err, "cluster ID")
	require.NoFileExists(t, config.GetNodeFile(other.ClusterDirectory, 4))
}

func TestIndexesOfLostSitesAreNotReused(t *testing.T) {
	options, _ := initCluster(t)
	restoreVersion1(t, options)
	// Node 4 gets a control log without sites, and keeps the readings of three.
	getControlDirectory := func(id units.NodeID) string {
		return filepath.Join(config.GetDataDirectory(options.ClusterDirectory, id), config.ControlDirectory)
	}
	require.NoError(t, os.RemoveAll(getControlDirectory(4)))
	require.NoError(t, os.Rename(getControlDirectory(1), getControlDirectory(4)))
	_, err := ForceRecovery(config.GetNodeFile(options.ClusterDirectory, 4), options)
	require.NoError(t, err)
	state := readControlState(t, options, 7)
	require.Len(t, state.Sites, 3)
	require.Zero(t, state.Ledger.ShareCapacity, "every site must be retired")
}

func TestSurvivorWithoutTelemetryIsRecoveredOnlyIfThatIsDiscarded(t *testing.T) {
	options, _ := initCluster(t)
	restoreVersion1(t, options)
	survivor, dataDirectory := config.GetNodeFile(
		options.ClusterDirectory,
		4,
	), config.GetDataDirectory(
		options.ClusterDirectory,
		4,
	)
	require.NoError(t, os.RemoveAll(filepath.Join(dataDirectory, config.TelemetryDirectory)))
	_, err := ForceRecovery(survivor, options)
	require.ErrorIs(t, err, ErrSurvivorTelemetry)
	options.DiscardsTelemetry = true
	_, err = ForceRecovery(survivor, options)
	require.NoError(t, err)
	options.DiscardsTelemetry = false
	_, err = ForceRecovery(config.GetNodeFile(options.ClusterDirectory, 7), options)
	require.NoError(t, err, "the new voter's telemetry must be readable")
	state := readControlState(t, options, 10)
	require.Equal(t, 3, state.CountAdmittedSites())
	const firstEntryTime fleet.UnixMilli = 1_900_000_000_000
	state.Apply(state.Version.Index+1, 1, &fleet.Command{Kind: fleet.KindDispatch, Time: firstEntryTime})
	require.Equal(t, firstEntryTime, state.TelemetryDiscardedUntil)
}

// version1Path is a backup in format version 1, with the enrolled sites clinic, school and depot and the tokens alice
// and prometheus.
const version1Path = "testdata/version-1.zip"

// restoreVersion1 gives the cluster directory the cluster ID of version1Path, and restores that file as nodes 4 to 6.
func restoreVersion1(t *testing.T, options Options) Restored {
	manifest, err := Verify(version1Path)
	require.NoError(t, err)
	templateFile := config.GetNodeFile(options.ClusterDirectory, 3)
	text, err := os.ReadFile(templateFile)
	require.NoError(t, err)
	require.NoError(
		t,
		os.WriteFile(
			templateFile,
			regexp.MustCompile(`cluster_id: \d+`).ReplaceAll(text, fmt.Append(nil, "cluster_id: ", manifest.ClusterID)),
			0o600,
		),
	)
	restored, err := Restore(version1Path, options)
	require.NoError(t, err)
	return restored
}

func TestRestoreRefusesUnknownTokens(t *testing.T) {
	options, _ := initCluster(t)
	options.KeptTokens = []string{"prometheus"}
	require.Equal(t, []string{"operator", "read-only", "alice"}, restoreVersion1(t, options).RevokedTokens)
	options.KeptTokens = []string{"bob"}
	_, err := Restore(version1Path, options)
	require.ErrorContains(t, err, `cannot keep token "bob"`)
	options.KeptTokens = []string{"alice"}
	_, err = ForceRecovery(config.GetNodeFile(options.ClusterDirectory, 4), options)
	require.ErrorContains(t, err, `cannot keep token "alice"`)
	require.NoFileExists(t, config.GetNodeFile(options.ClusterDirectory, 7))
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
	require.ErrorContains(t, err, "entry control")
}

func FuzzVerify(f *testing.F) {
	f.Add(encodeArchive(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := verifyBytes(t, data); err == nil {
			require.Contains(t, []int{keyStreamVersion, formatVersion}, manifest.FormatVersion)
		}
	})
}

func TestRestoreCountsTheSitesThatItAdmits(t *testing.T) {
	options, _ := initCluster(t)
	options.RevokedSites = []string{"school", "late"}
	manifest, err := Verify(version1Path)
	require.NoError(t, err)
	restored := restoreVersion1(t, options)
	require.Equal(t, []string{"late"}, restored.UnknownSites)
	require.Equal(t, 2, restored.AdmittedSiteCount)
	require.Equal(t, manifest.ControlIndex, restored.ControlIndex)
}

func TestRecoveredStateHoldsTheNewTokensAndRevokesAllEarlierOnes(t *testing.T) {
	options, survivor := initCluster(t)
	_, err := ForceRecovery(survivor, options)
	require.NoError(t, err)
	restored, err := ForceRecovery(survivor, options) // Its template lacks the tokens of the survivor.
	require.NoError(t, err)
	earlier, err := config.LoadNode(survivor)
	require.NoError(t, err)
	tokens := readControlState(t, options, 7).Tokens.MergeConfigured(earlier.ListTokens())
	tokens = slices.DeleteFunc(tokens, func(token credential.Token) bool { return token.IsRevoked })
	require.Equal(t, restored.Nodes[0].ListTokens(), tokens)
}

func TestRecoveredNodesHaveNoPublicSiteAddressOfTheTemplate(t *testing.T) {
	options, survivor := initCluster(t)
	templateFile := config.GetNodeFile(options.ClusterDirectory, 3)
	text, err := os.ReadFile(templateFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(templateFile, append(text, "public_site_address: c.example:7411\n"...), 0o600))
	restored, err := ForceRecovery(survivor, options)
	require.NoError(t, err)
	for _, node := range restored.Nodes {
		require.Empty(t, node.PublicSiteAddress)
	}
}

func TestBackupWritesNothingIfTheTelemetryCannotBeExported(t *testing.T) {
	var archive bytes.Buffer
	err := Write(&archive, 5, Exporters{
		Control: func(writer io.Writer) (uint64, error) {
			_, err := io.CopyN(writer, rand.Reader, 1<<20)
			return 7, err
		},
		Telemetry: func(io.Writer) (uint64, error) { return 0, io.ErrUnexpectedEOF },
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Zero(t, archive.Len())
}
