package runner_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/relay"
)

func TestScenarioWithPacketLossKeepsEveryPromise(t *testing.T) {
	if err := relay.CheckPrivileges(t.Context()); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	for _, name := range []string{"packet-loss", "downlink-cut"} {
		t.Run(name, func(t *testing.T) { runPacketScenario(t, "testdata/"+name+".yaml") })
	}
}

func runPacketScenario(t *testing.T, path string) {
	t.Parallel()
	command := newCommand(t, buildPrograms(t), "sim", "run", path, "--output", t.ArtifactDir())
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() == 2 && strings.Contains(string(output), syscall.EPERM.Error()) {
		t.Skipf("this host grants no capabilities in a user namespace: %s", output)
	}
	require.NoError(t, err, "%s", output)
}
