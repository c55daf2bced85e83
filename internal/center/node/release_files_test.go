package node_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestConfigurationOfEachReleaseLoads(t *testing.T) {
	runForEachArchiveWith(t, "node.yaml", func(f *fixture, _ manifest) {
		nodeFile, siteFile := filepath.Join(f.dataDirectory, "node.yaml"), filepath.Join(f.dataDirectory, "site.json")
		settings, err := config.LoadNode(nodeFile)
		require.NoError(f.t, err)
		require.Len(f.t, settings.ListVoters(), 3)
		profile, err := config.LoadProfile(config.GetProfileFile(f.dataDirectory))
		require.NoError(f.t, err)
		require.Equal(f.t, settings.Listen.API, profile.Endpoints[0])
		require.Equal(f.t, 0, settings.ListTokens().FindHash(auth.HashSecret(profile.Token)))
		site, err := siteconfig.Load(siteFile)
		require.NoError(f.t, err)
		require.Equal(f.t, []string{settings.Listen.Site}, site.Nodes)
		require.Equal(f.t, f.site.Sites[0].Battery, site.Sites[0].Battery)
	})
}

// recoveryChanges matches the reads that a restore changes: it ends leases, cancels orders and revokes tokens.
var recoveryChanges = regexp.MustCompile(`^GET /v1/(fleet|sites|tokens|orders\?.*)$`)

func TestBackupOfEachReleaseRestores(t *testing.T) {
	runForEachArchiveWith(t, backupName, func(f *fixture, expected manifest) {
		f.restoreBackup(filepath.Join(f.dataDirectory, backupName))
		for index, saved := range expected.Exchanges {
			expected.Exchanges[index].Response = applyRecoveryChanges(f.t, saved)
		}
		f.assertResponses(slices.DeleteFunc(expected.Exchanges, func(saved exchange) bool {
			return recoveryChanges.MatchString(saved.Request.Operation)
		}))
	})
}

// applyRecoveryChanges returns the saved response as a restore changes it. Until a site reports, a limit is pending and
// counts its rated power, a stop lists it, and a call warns of its offline timetable. The orders are cancelled.
func applyRecoveryChanges(t *testing.T, saved exchange) json.RawMessage {
	var response map[string]any
	decoder := json.NewDecoder(bytes.NewReader(saved.Response))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&response))
	reports, _ := cmp.Or(response["limits"], response["stops"]).([]any)
	if report := cmp.Or(response["limit"], response["stop"]); report != nil {
		if reports = append(reports, report); response["state"] == "enforced" {
			response["state"] = "pending"
		}
	}
	for _, element := range reports {
		report := element.(map[string]any)
		if report["state"] != nil {
			report["state"] = "pending"
		}
		if report["running_count"] != nil {
			report["running_count"] = report["site_count"]
		}
		for _, name := range strings.Fields("counted excess held_sites running_sites trades") {
			delete(report, name)
		}
	}
	if saved.Request.Operation == "POST /v1/standby-calls" {
		delete(response, "warnings")
	}
	encoded, err := json.Marshal(response)
	require.NoError(t, err)
	return encoded
}

// restoreBackup forms three voters from the backup at path, and starts them.
func (f *fixture) restoreBackup(path string) {
	description, err := backup.Verify(path)
	require.NoError(f.t, err)
	templateFile := config.GetNodeFile(f.clusterDirectory, 3)
	text, err := os.ReadFile(templateFile)
	require.NoError(f.t, err)
	template, err := config.LoadNode(templateFile)
	require.NoError(f.t, err)
	text = bytes.Replace(text, fmt.Append(nil, template.ClusterID), fmt.Append(nil, description.ClusterID), 1)
	require.NoError(f.t, os.WriteFile(templateFile, text, 0o600))
	restored, err := backup.Restore(path, backup.Options{
		ClusterSpec: f.spec, ClusterDirectory: f.clusterDirectory, KeptTokens: []string{"archive"},
	})
	require.NoError(f.t, err)
	for _, voter := range restored.Nodes {
		f.node, err = config.LoadNode(config.GetNodeFile(f.clusterDirectory, voter.ID))
		require.NoError(f.t, err)
		f.startNode(f.node)
	}
	f.waitUntilReady()
}
