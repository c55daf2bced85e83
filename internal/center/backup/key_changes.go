package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// keyLogName is the file in a cluster directory that lists the key changes that were made with its profile.
	keyLogName = "site-keys.log"
	// keyChangeMessage is that of the line that a node logs for each revocation, enrollment and retirement.
	keyChangeMessage = "site key changed"
)

// logLine is a line of a node's log. Earlier releases state no epoch.
type logLine struct {
	Message string `json:"msg"`
	Site    string `json:"site"`
	Index   uint64 `json:"index"`
	Epoch   uint64 `json:"epoch"`
}

// RecordKeyChange notes in directory that the entry at version has ended a site's key, so that a recovery from older
// data refuses that key too. It does nothing unless directory is a cluster directory.
func RecordKeyChange(directory, siteID string, version lease.Version) error {
	if !config.IsClusterDirectory(directory) {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(directory, keyLogName), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	line := logLine{Message: keyChangeMessage, Site: siteID, Index: version.Index, Epoch: version.Epoch}
	return errors.Join(json.NewEncoder(file).Encode(line), file.Sync(), file.Close())
}

// listChangedSites returns the sorted IDs of the sites whose keys the logs of options show as changed after saved.
func listChangedSites(options Options, saved lease.Version) (siteIDs []string, _ error) {
	visit := func(line logLine) {
		version := lease.Version{Epoch: cmp.Or(line.Epoch, saved.Epoch), Index: line.Index}
		if line.Message == keyChangeMessage && saved.Before(version) {
			siteIDs = append(siteIDs, line.Site)
		}
	}
	_, err := readLogLines(filepath.Join(options.ClusterDirectory, keyLogName), visit)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, path := range options.NodeLogs {
		lineCount, err := readLogLines(path, visit)
		if err == nil && lineCount == 0 {
			err = fmt.Errorf("%s has no line of a node's JSON log", path)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(siteIDs)
	return slices.Compact(siteIDs), nil
}

// readLogLines skips other programs' lines, and a prefix such as journalctl adds. It refuses a key change that it
// cannot read.
func readLogLines(path string, visit func(logLine)) (lineCount int, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	for number := 1; err == nil; number++ {
		var text []byte
		text, err = reader.ReadBytes('\n')
		var line logLine
		isDecoded := json.Unmarshal(text[max(bytes.IndexByte(text, '{'), 0):], &line) == nil && line.Message != ""
		if isDecoded {
			visit(line)
			lineCount++
		} else if bytes.Contains(text, []byte(keyChangeMessage)) {
			return 0, fmt.Errorf(
				"line %d of %s has %q, but is not a node's whole JSON line",
				number,
				path,
				keyChangeMessage,
			)
		}
	}
	if errors.Is(err, io.EOF) {
		return lineCount, nil
	}
	return 0, fmt.Errorf("read %s: %w", path, err)
}
