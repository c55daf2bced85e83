package runner_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
)

const moduleRoot = "../../.."

// buildDirectory receives both programs, once for all tests.
var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "zephra-programs-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

var buildOnce = sync.OnceValue(func() error {
	// The test cache tracks only the files that this process accesses, not those that the compiler reads.
	for _, name := range []string{"client", "cmd", "examples", "internal"} {
		returnError := func(_ string, _ fs.FileInfo, err error) error { return err }
		if err := filepath.Walk(filepath.Join(moduleRoot, name), returnError); err != nil {
			return err
		}
	}
	build := exec.Command("go", "build", "-C", moduleRoot, "-o", buildDirectory,
		"./cmd/zephra", "./cmd/zephra-site")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

// buildPrograms links both programs into a new directory, by which countProcesses tells tests apart, and returns the
// path of zephra.
func buildPrograms(t *testing.T) string {
	t.Helper()
	require.NoError(t, buildOnce())
	directory, err := os.MkdirTemp(buildDirectory, "")
	require.NoError(t, err)
	for _, name := range []string{"zephra", "zephra-site"} {
		require.NoError(t, os.Link(filepath.Join(buildDirectory, name), filepath.Join(directory, name)))
	}
	return filepath.Join(directory, "zephra")
}

// runProgram requires the exit code expectedCode and returns the output.
func runProgram(t *testing.T, expectedCode int, executable string, arguments ...string) string {
	t.Helper()
	command := newCommand(t, executable, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("zephra %v: expected exit code %d, actual %v\n%s", arguments, expectedCode, err, output)
	}
	return string(output)
}

func newCommand(t *testing.T, executable string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// countProcesses returns the number of running processes whose program is beside executable.
func countProcesses(t *testing.T, executable string) (count int) {
	t.Helper()
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if path, _ := process.Executable(); filepath.Dir(path) == filepath.Dir(executable) {
			count++
		}
	}
	return count
}

type recorderFunc func(history.Record)

func (f recorderFunc) Append(record history.Record) { f(record) }

func scanHistory(t *testing.T, outputDirectory string, visit recorderFunc) {
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "history", "*"+history.Extension))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, history.Decode(bytes.NewReader(readStableFile(t, path)), visit))
	}
}

// readStableFile reads path until two successive reads agree, because a running site changes its history in place.
func readStableFile(t *testing.T, path string) []byte {
	const maxReadCount = 1000
	var previous []byte
	for range maxReadCount {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if bytes.Equal(content, previous) {
			return content
		}
		previous = content
	}
	t.Fatalf("%s changed between each of %d reads", path, maxReadCount)
	return nil
}
