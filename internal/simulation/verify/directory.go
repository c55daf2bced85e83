package verify

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	fastjson "github.com/goccy/go-json"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/history"
)

// Names inside the output directory of a run.
const (
	HistoryDirectory = "history"
	ReportFile       = "report.json"
)

// CheckDirectory checks the files in directory/history and writes directory/report.json.
func CheckDirectory(directory string) (*Report, error) {
	entries, err := os.ReadDir(filepath.Join(directory, HistoryDirectory))
	if err != nil {
		return nil, fmt.Errorf("read the history of a run: %w", err)
	}
	var probePaths, otherPaths []string
	for _, entry := range entries {
		path := filepath.Join(directory, HistoryDirectory, entry.Name())
		name := strings.TrimSuffix(entry.Name(), history.GzipExtension)
		if strings.HasSuffix(name, history.ProbeSuffix) {
			probePaths = append(probePaths, path)
		} else if strings.HasSuffix(name, history.Extension) {
			otherPaths = append(otherPaths, path)
		}
	}
	checker := &Checker{}
	if err := decodeFiles(probePaths, checker.readProbeFile); err != nil {
		return nil, err
	}
	if err := checker.fitClocks(); err != nil {
		return nil, err
	}
	if err := decodeFiles(otherPaths, checker.readFile); err != nil {
		return nil, err
	}
	report, err := checker.Check()
	if err != nil {
		return nil, fmt.Errorf("check %s: %w", directory, err)
	}
	checker.checkStalls(report)
	checker.checkSockets(report)
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", ReportFile, err)
	}
	return report, os.WriteFile(filepath.Join(directory, ReportFile), append(encoded, '\n'), 0o600)
}

func (c *Checker) readProbeFile(path string) error {
	return decodeFile(path, &probeRecorder{checker: c})
}

func (c *Checker) readFile(path string) error {
	recorder := newFileRecorder(c)
	err := decodeFile(path, recorder)
	for _, entry := range recorder.sites {
		entry.site.endSources(entry.sources)
	}
	return err
}

func decodeFiles(paths []string, readFile func(path string) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		group.Go(func() error {
			if err := readFile(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func decodeFile(path string, recorder history.Recorder) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var input io.Reader = file
	if filepath.Ext(path) == history.GzipExtension {
		input, err = gzip.NewReader(file)
		if err != nil {
			return err
		}
	}
	// This library is 9 times as fast as the standard one. See journal/large-history.md.
	return history.DecodeWith(fastjson.Unmarshal, input, recorder)
}
