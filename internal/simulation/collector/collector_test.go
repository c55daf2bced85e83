package collector

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
)

func FuzzDecodeProbe(f *testing.F) {
	config := Config{RunID: 7}
	f.Add(config.encodeProbe(history.Probe{SentAt: 1, ReferenceTime: 2, ReferenceClock: "host/boot"}))
	f.Add(Config{RunID: 8}.encodeProbe(history.Probe{}))
	f.Add([]byte{probeVersion})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if probe, isValid := config.decodeProbe(datagram); isValid {
			require.Equal(t, datagram, config.encodeProbe(probe))
		}
	})
}

func TestRefusedUploadLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "load.jsonl"), nil, 0o600))
	require.ErrorContains(t, storeFile(directory, "nested/north-0.jsonl", strings.NewReader("")), "does not match")
	require.ErrorContains(t, storeFile(directory, "report.json", strings.NewReader("")), "does not match")
	require.ErrorContains(t, storeFile(directory, "load.jsonl", strings.NewReader("")), "already")
	require.ErrorIs(
		t,
		storeFile(directory, "north-0.jsonl", iotest.TimeoutReader(strings.NewReader("partial"))),
		iotest.ErrTimeout,
	)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
