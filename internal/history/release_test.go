package history_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
)

type releasedRecords []history.Record

func (r *releasedRecords) Append(record history.Record) { *r = append(*r, record) }

func TestHistoryOfEachReleaseDecodesInFull(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.jsonl.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		compressed, err := os.ReadFile(path)
		require.NoError(t, err)
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(t, err)
		text, err := io.ReadAll(reader)
		require.NoError(t, err)

		var expected, actual releasedRecords
		strictDecoder := json.NewDecoder(bytes.NewReader(text))
		strictDecoder.DisallowUnknownFields()
		for strictDecoder.More() {
			var record history.Record
			require.NoError(t, strictDecoder.Decode(&record), path)
			expected.Append(record)
		}
		require.NoError(t, history.Decode(bytes.NewReader(text), &actual), path)
		require.Equal(t, expected, actual, path)
	}
}
