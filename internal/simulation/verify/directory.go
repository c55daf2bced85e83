package verify

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/simulation/history"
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
		if name := strings.TrimSuffix(entry.Name(), history.GzipExtension); strings.HasSuffix(name, history.ProbeSuffix) {
			probePaths = append(probePaths, path)
		} else if strings.HasSuffix(name, history.Extension) {
			otherPaths = append(otherPaths, path)
		}
	}
	checker := &Checker{}
	if err := decodeFiles(probePaths, func() history.Recorder { return &probeRecorder{checker: checker} }); err != nil {
		return nil, err
	}
	if err := checker.fitClocks(); err != nil {
		return nil, err
	}
	if err := decodeFiles(otherPaths, func() history.Recorder { return &fileRecorder{checker: checker} }); err != nil {
		return nil, err
	}
	report, err := checker.Check()
	if err != nil {
		return nil, fmt.Errorf("check %s: %w", directory, err)
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", ReportFile, err)
	}
	return report, os.WriteFile(filepath.Join(directory, ReportFile), append(encoded, '\n'), 0o600)
}

func decodeFiles(paths []string, newRecorder func() history.Recorder) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		group.Go(func() error {
			if err := decodeFile(path, newRecorder()); err != nil {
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
	return history.Decode(input, recorder)
}
