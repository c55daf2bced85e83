package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupRefusesToReplaceAnotherFile(t *testing.T) {
	startCluster(t)
	_, err := runCommand(t, "cluster backup --timeout 1s "+os.Getenv(ProfileVariable))
	require.ErrorContains(t, err, "operator.yaml exists and is not a backup")
}
