package process

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func startShell(t *testing.T, script string) *Process {
	t.Helper()
	child := &Process{Arguments: []string{"sh", "-c", script}, LogPath: filepath.Join(t.TempDir(), "log")}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(child.Kill)
	return child
}

func readState(t *testing.T, child *Process) string {
	t.Helper()
	if child.command == nil {
		return "exited"
	}
	entry, err := procfs.NewProc(child.command.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	if stat, _ := entry.Stat(); stat.State == "T" {
		return "stopped"
	}
	return "running"
}

func TestOverlappingFaultsNest(t *testing.T) {
	child := startShell(t, "exec sleep 600")
	kill := func() error { child.Kill(); return nil }
	for index, step := range []struct {
		apply    func() error
		expected string
	}{
		{child.Pause, "stopped"}, {child.Pause, "stopped"}, {child.Resume, "stopped"},
		{kill, "exited"}, {kill, "exited"}, {child.Restart, "exited"},
		{child.Restart, "stopped"}, {child.Resume, "running"}, {child.CheckExit, "running"},
	} {
		if err := step.apply(); err != nil {
			t.Fatalf("step %d: %v", index, err)
		}
		if actual := readState(t, child); actual != step.expected {
			t.Fatalf("step %d: expected state %s, actual %s", index, step.expected, actual)
		}
	}
}

func TestUnexpectedExitIsReportedAfterKill(t *testing.T) {
	child := startShell(t, "exit 7")
	if _, err := child.waitForState(unix.WEXITED); err != nil {
		t.Fatal(err)
	}
	child.Kill()
	if err := child.CheckExit(); err == nil || !strings.Contains(err.Error(), "exit status 7") {
		t.Fatalf("expected exit status 7, actual %v", err)
	}
}
