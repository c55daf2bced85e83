package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

func listSitesOfLog(t *testing.T, text string) ([]string, error) {
	options := Options{ClusterDirectory: t.TempDir(), NodeLogs: []string{filepath.Join(t.TempDir(), "nodes.log")}}
	require.NoError(t, os.WriteFile(options.NodeLogs[0], []byte(text), 0o600))
	return listChangedSites(options, lease.Version{Epoch: 5, Index: 100})
}

func TestNodeLogRevokesOnlyTheKeysThatChangedAfterTheData(t *testing.T) {
	siteIDs, err := listSitesOfLog(t, `Started zephra-center.service.
{"msg":"site key changed","site":"saved","index":100,"epoch":5}
{"msg":"site key changed","site":"earlier-epoch","index":900,"epoch":4}
{"msg":"site key changed","site":"later-epoch","index":7,"epoch":6}
{"msg":"session ended","site":"other-message","index":101}
Jul 14 10:00:00 a zephra[7]: {"msg":"site key changed","site":"later","index":101,"epoch":5}
{"msg":"site key changed","site":"later","index":101,"epoch":5}
{"msg":"site key changed","site":"earlier-release","index":102}`)
	require.NoError(t, err)
	require.Equal(t, []string{"earlier-release", "later", "later-epoch"}, siteIDs)
}

func TestUnreadableNodeLogIsRefused(t *testing.T) {
	_, err := listSitesOfLog(t, "clinic\n")
	require.ErrorContains(t, err, "has no line of a node's JSON log")
	_, err = listSitesOfLog(t, `{"msg":"node started"}`+"\n"+`{"msg":"site key changed","site":"cli`)
	require.ErrorContains(t, err, "line 2 of")
}
