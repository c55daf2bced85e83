package runner_test

import (
	"bufio"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/simulation/verify"
)

// killRelays kills the relays that are children of the runner parentID.
func killRelays(t *testing.T, parentID int) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, candidate := range processes {
		status, _ := candidate.Stat()
		arguments, _ := candidate.CmdLine()
		if status.PPID == parentID && slices.Contains(arguments, "relay") {
			require.NoError(t, syscall.Kill(candidate.PID, syscall.SIGKILL))
		}
	}
}

func TestRelayFailureIsExitCodeTwoWithoutReport(t *testing.T) {
	t.Parallel()
	outputDirectory := t.ArtifactDir()
	scenarioPath := filepath.Join(moduleRoot, "scenarios/small/regional-cut.yaml")
	command := newCommand(t, buildPrograms(t), "sim", "run", scenarioPath, "--output", outputDirectory)
	pipe, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	reader := bufio.NewReader(pipe)
	for line := ""; !strings.Contains(line, "applying the load"); {
		line, err = reader.ReadString('\n')
		require.NoError(t, err)
	}
	killRelays(t, command.Process.Pid)
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.EqualError(t, command.Wait(), "exit status 2")
	require.Contains(t, string(output), "the fault relay failed")
	require.NoFileExists(t, filepath.Join(outputDirectory, verify.ReportFile))
	requireNoWitness(t, config.GetNodeFile(filepath.Join(outputDirectory, "deployment", "cluster"), 1))
}
