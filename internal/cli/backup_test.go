package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

func TestKnownIssueBackupRefusesToReplaceAnotherFile(t *testing.T) {
	startCluster(t)
	_, err := runCommand(t, "cluster backup --timeout 1s "+os.Getenv(ProfileVariable))
	expectedfailure.Run(t, "is not a backup", func(t require.TestingT) {
		require.ErrorContains(t, err, "operator.yaml exists and is not a backup")
	})
}
