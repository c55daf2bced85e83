package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"zephra.example/zephra/internal/simulation/scenario"
)

func TestRestartSelectsDiskContent(t *testing.T) {
	contentsByDisk := map[scenario.Disk]string{
		scenario.Intact: "new",
		scenario.Stale:  "old",
		scenario.Empty:  "",
	}
	for disk, expected := range contentsByDisk {
		host := &Host{dataDirectory: t.TempDir()}
		host.Arguments, host.LogPath = []string{"sleep", "600"}, filepath.Join(t.TempDir(), "log")
		t.Cleanup(host.Kill)
		path := filepath.Join(host.dataDirectory, "state")
		err := errors.Join(
			os.WriteFile(path, []byte("old"), 0o600),
			host.Start(),
			host.SaveStaleDisk(),
			os.WriteFile(path, []byte("new"), 0o600),
		)
		host.Kill()
		if err := errors.Join(err, host.RestartWithDisk(disk)); err != nil {
			t.Fatal(err)
		}
		if actual, _ := os.ReadFile(path); string(actual) != expected {
			t.Errorf("disk %s: expected content %q, actual %q", disk, expected, actual)
		}
	}
}
