// Package backup writes backups of both replicated logs, and forms a cluster from a backup or from
// the disk of a surviving voter. See docs/recovery.md.
package backup

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
)

// A backup is a ZIP archive of a manifest and one snapshot for each log. The telemetry is the store's
// files, or its keys in a backup of keyStreamVersion.
const (
	formatVersion    = 2
	keyStreamVersion = 1
	manifestName     = "manifest.json"
	controlName      = "control"
	telemetryName    = "telemetry"
	maxManifestSize  = 4096
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion  int             `json:"format_version"`
	ClusterID      lease.ClusterID `json:"cluster_id,string"`
	StartedAt      time.Time       `json:"started_at"`
	ControlIndex   uint64          `json:"control_index"`
	TelemetryIndex uint64          `json:"telemetry_index"`
}

// Exporters each write the snapshot of one log and return its index.
type Exporters struct {
	Control, Telemetry func(io.Writer) (index uint64, err error)
}

// deferredWriter buffers its output until the first write after isReleased is set.
type deferredWriter struct {
	destination io.Writer
	buffer      bytes.Buffer
	isReleased  bool
}

func (w *deferredWriter) Write(data []byte) (int, error) {
	if !w.isReleased {
		return w.buffer.Write(data)
	}
	if _, err := w.buffer.WriteTo(w.destination); err != nil {
		return 0, err
	}
	return w.destination.Write(data)
}

// releasingWriter releases output at its first write.
type releasingWriter struct {
	io.Writer
	output *deferredWriter
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.output.isReleased = true
	return w.Writer.Write(data)
}

// Write streams a backup to destination. It writes nothing until the export of the telemetry has begun, so a voter
// that is busy or cannot read its store can still respond with an error, and the client tries another.
func Write(destination io.Writer, cluster lease.ClusterID, exporters Exporters) (err error) {
	output := &deferredWriter{destination: destination}
	archive := zip.NewWriter(output)
	manifest := Manifest{FormatVersion: formatVersion, ClusterID: cluster, StartedAt: time.Now().UTC()}
	// The control state goes first, so each of its changes has an audit record in its outbox or in the telemetry.
	manifest.ControlIndex, err = writeSnapshot(archive, controlName, exporters.Control)
	if err != nil {
		return err
	}
	manifest.TelemetryIndex, err = writeSnapshot(archive, telemetryName, func(writer io.Writer) (uint64, error) {
		return exporters.Telemetry(releasingWriter{writer, output})
	})
	if err != nil {
		return err
	}
	writer, err := archive.Create(manifestName)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(writer).Encode(manifest), archive.Close())
}

func writeSnapshot(archive *zip.Writer, name string, export func(io.Writer) (uint64, error)) (index uint64, err error) {
	// The store's files are compressed.
	writer, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
	if err == nil {
		index, err = export(writer)
	}
	if err != nil {
		return 0, fmt.Errorf("export the %s log: %w", name, err)
	}
	return index, nil
}

// Verify reads the whole backup at path, checks its checksums and returns its manifest.
func Verify(path string) (Manifest, error) {
	manifest, err := readManifest(path)
	if err != nil {
		return manifest, err
	}
	skipContents := func(io.Reader) error { return nil }
	return manifest, errors.Join(
		readEntry(path, controlName, skipContents),
		readEntry(path, telemetryName, skipContents),
	)
}

func readManifest(path string) (manifest Manifest, err error) {
	err = readEntry(path, manifestName, func(source io.Reader) error {
		return json.NewDecoder(io.LimitReader(source, maxManifestSize)).Decode(&manifest)
	})
	if err == nil && (manifest.FormatVersion < keyStreamVersion || manifest.FormatVersion > formatVersion) {
		err = fmt.Errorf(
			"backup %s has format version %d, expected %d to %d",
			path,
			manifest.FormatVersion,
			keyStreamVersion,
			formatVersion,
		)
	}
	return manifest, err
}

// readEntry passes one entry of the archive to consume, and then reads to its end, which verifies its checksum.
func readEntry(path, name string, consume func(io.Reader) error) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return fmt.Errorf("backup %s: %w", path, err)
	}
	defer archive.Close()
	entry, err := archive.Open(name)
	if err == nil {
		defer entry.Close()
		err = consume(entry)
		if err == nil {
			_, err = io.Copy(io.Discard, entry)
		}
	}
	if err != nil {
		return fmt.Errorf("backup %s: entry %s: %w", path, name, err)
	}
	return nil
}
