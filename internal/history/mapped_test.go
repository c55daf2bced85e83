package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

const testShardCount = 4

// appendConcurrently appends the times 1 to recordCount on each shard, and calls onAppend after each.
func appendConcurrently(t *testing.T, path string, recordCount int, onAppend func(Record)) {
	writer, err := OpenMappedWriter(path)
	require.NoError(t, err)
	var group sync.WaitGroup
	for index := range testShardCount {
		shard, record := writer.NewShard(), Record{Site: strings.Repeat("s", 1+300*index), Fallback: &Fallback{}}
		group.Go(func() {
			for range recordCount {
				record.Time++
				shard.Append(record)
				onAppend(record)
			}
		})
	}
	group.Wait()
	require.NoError(t, writer.Close())
}

// readLastTimes fails unless the times of each site count up from 1.
func readLastTimes(t *testing.T, path string) (lastTimes map[string]units.Instant, content []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var records recordList
	require.NoError(t, Decode(bytes.NewReader(content), &records))
	lastTimes = map[string]units.Instant{}
	for _, record := range records {
		if record.Header != nil {
			continue
		}
		lastTimes[record.Site]++
		if record.Time != lastTimes[record.Site] {
			t.Fatalf("time: expected %d, actual %d", lastTimes[record.Site], record.Time)
		}
	}
	return lastTimes, content
}

func TestMappedFileIsPlainJSONLinesAcrossWindows(t *testing.T) {
	const recordCount = 36_000
	path := filepath.Join(t.TempDir(), "site"+Extension)
	appendConcurrently(t, path, recordCount, func(Record) {})
	lastTimes, content := readLastTimes(t, path)
	lineCount := bytes.Count(content, []byte("\n"))
	if lineCount != 1+testShardCount*recordCount || lastTimes["s"] != recordCount || len(content) <= windowSize {
		t.Fatalf(
			"file has %d lines and %d bytes, expected all records and more than one window",
			lineCount,
			len(content),
		)
	}
	for line := range bytes.Lines(content) {
		if !json.Valid(line) || len(line) > blockSize {
			t.Fatalf("line %q is not one JSON value of at most %d bytes", line, blockSize)
		}
	}
}

func TestAppendedRecordsSurviveSIGKILL(t *testing.T) {
	const pathVariable, acknowledgedCount = "ZEPHRA_HISTORY_TEST_PATH", 500
	if path := os.Getenv(pathVariable); path != "" {
		appendConcurrently(t, path, 100*acknowledgedCount, func(record Record) {
			if record.Time == acknowledgedCount {
				fmt.Println(record.Site)
			}
		})
		return
	}
	for range 10 {
		path := filepath.Join(t.TempDir(), "site"+Extension)
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), pathVariable+"="+path)
		output, err := child.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, child.Start())
		site, _, err := bufio.NewReader(output).ReadLine()
		require.NoError(t, err)
		require.NoError(t, child.Process.Kill())
		_ = child.Wait()
		appendToFile(t, path, Record{Time: 1, Site: "restarted", Fallback: &Fallback{}})
		lastTimes, _ := readLastTimes(t, path)
		if lastTimes[string(site)] < acknowledgedCount || lastTimes["restarted"] != 1 {
			t.Fatalf(
				"last times are %v, expected at least %d for %s and 1 after the restart",
				lastTimes,
				acknowledgedCount,
				site,
			)
		}
	}
}

func TestDecodeSkipsInterruptedLines(t *testing.T) {
	assertRecords(t, []byte(headerLine+"#\"t\":1,  \n  \n{\"t\":2}  \n"), Record{Time: 2})
}

func TestOversizedRecordIsReportedByClose(t *testing.T) {
	writer, err := OpenMappedWriter(filepath.Join(t.TempDir(), "site"+Extension))
	require.NoError(t, err)
	writer.NewShard().Append(Record{Site: strings.Repeat("s", blockSize)})
	if err := writer.Close(); err == nil || !strings.Contains(err.Error(), "expected fewer than 32768") {
		t.Errorf("error is %v, expected one that names the limit", err)
	}
}

func BenchmarkParallelAppend(b *testing.B) {
	writer, err := OpenMappedWriter(filepath.Join(b.TempDir(), "site"+Extension))
	require.NoError(b, err)
	for name, createRecorder := range map[string]func() Recorder{
		"write": func() Recorder { return writer.writer },
		"mmap":  func() Recorder { return writer.NewShard() },
	} {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				record := Record{
					Time:  1 << 42,
					Site:  "north-1000",
					Apply: &Apply{Version: Version{1, 5000}, Share: 190_000, Setpoint: 120_000},
				}
				for recorder := createRecorder(); iterations.Next(); {
					recorder.Append(record)
				}
			})
		})
	}
	require.NoError(b, writer.Close())
}
