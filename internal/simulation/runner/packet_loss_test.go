package runner_test

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/verify"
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

func TestRoutedCutsEndLeasesWithoutARelay(t *testing.T) {
	if err := relay.CheckPrivileges(t.Context()); err != nil {
		t.Skip(err)
	}
	outputDirectory := runPacketScenario(t, "testdata/routed-cuts.yaml")
	report, err := verify.CheckDirectory(outputDirectory)
	require.NoError(t, err)
	requireLeasesEndedInCut(t, report)
	require.NoFileExists(t, filepath.Join(outputDirectory, "deployment", "relay.log"))
}

func runPacketScenario(t *testing.T, path string) (outputDirectory string) {
	t.Parallel()
	outputDirectory = t.ArtifactDir()
	command := newCommand(t, buildPrograms(t), "sim", "run", path, "--output", outputDirectory)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() == 2 && strings.Contains(string(output), syscall.EPERM.Error()) {
		t.Skipf("this host grants no capabilities in a user namespace: %s", output)
	}
	require.NoError(t, err, "%s", output)
	return outputDirectory
}
