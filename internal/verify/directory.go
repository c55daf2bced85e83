package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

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
	var checker Checker
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == history.Extension {
			group.Go(func() error { return checker.loadFile(filepath.Join(directory, HistoryDirectory, entry.Name())) })
		}
	}
	if err := group.Wait(); err != nil {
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

func (c *Checker) loadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(history.Decode(file, c), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
