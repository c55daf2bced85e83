// Package witness keeps a replica.Witness in a file on a memory file system. The file outlives the
// process, but neither the host's boot nor MaxAge, and no copy of a disk includes it.
package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"zephra.example/zephra/internal/platform/memoryfile"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// MaxAge is how long a witness stays valid after its process has ended.
const MaxAge = 5 * time.Minute

const (
	formatVersion   = 2
	fileNamePrefix  = "zephra-witness-"
	bootIDPath      = "/proc/sys/kernel/random/boot_id"
	refreshInterval = time.Second
)

// record is the content of a file, big-endian.
type record struct {
	Version  uint8
	BootID   [36]byte
	StoredAt units.Instant
	Witness  replica.Witness
}

// File is an open witness file. A nil *File stores nothing.
type File struct {
	file *os.File
	last record
}

// GetPath returns the file for one log of a voter. The name does not depend on the data directory, so that
// all copies of a voter's disk share it. The directory is the one that systemd provides, or else /dev/shm.
func GetPath(cluster lease.ClusterID, node units.NodeID, logName string) string {
	name := fmt.Sprintf("%s%x-%d-%s", fileNamePrefix, uint64(cluster), node, logName)
	return filepath.Join(memoryfile.GetDefaultDirectory(), name)
}

// Open opens or creates the file at path. It also returns the witness of the previous process, which is zero
// if there is no valid one. now is the time since the host's boot.
func Open(path string, now units.Instant) (*File, replica.Witness, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, replica.Witness{}, err
	}
	removeExpiredFiles(filepath.Dir(path))
	file, err := memoryfile.OpenPrivate(path)
	if err != nil {
		return nil, replica.Witness{}, err
	}
	result := &File{file: file, last: record{Version: formatVersion}}
	copy(result.last.BootID[:], bootID)
	previous, isReadable := readRecord(file)
	if !isReadable || previous.BootID != result.last.BootID || now.Sub(previous.StoredAt) > MaxAge {
		previous = record{}
	}
	// This write allocates the file's page, so a full file system fails here and not in Store.
	if err := result.writeRecord(previous.Witness, now); err != nil {
		return nil, replica.Witness{}, errors.Join(err, file.Close())
	}
	return result, previous.Witness, nil
}

func readRecord(file io.Reader) (result record, isReadable bool) {
	data, err := io.ReadAll(file)
	if err != nil || len(data) == 0 {
		return record{}, false
	}
	if data[0] == 1 { // Version 1 ends before Witness.Fences.
		data[0] = formatVersion
		data = append(data, make([]byte, binary.Size(replica.FenceTable{}))...)
	}
	_, err = binary.Decode(data, binary.BigEndian, &result)
	return result, err == nil && result.Version == formatVersion
}

// removeExpiredFiles removes the files of voters that no longer run. Removing a witness is always safe.
func removeExpiredFiles(directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, fileNamePrefix+"*"))
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > MaxAge {
			_ = os.Remove(path) // It may belong to another user.
		}
	}
}

// Store replaces the stored witness. Call it regularly even without a change, so that the witness does not expire.
func (f *File) Store(value replica.Witness, now units.Instant) error {
	if f == nil || value == f.last.Witness && now.Sub(f.last.StoredAt) < refreshInterval {
		return nil
	}
	return f.writeRecord(value, now)
}

// writeRecord makes one system call within one page, which a signal cannot leave half done.
func (f *File) writeRecord(value replica.Witness, now units.Instant) error {
	f.last.Witness, f.last.StoredAt = value, now
	return binary.Write(io.NewOffsetWriter(f.file, 0), binary.BigEndian, &f.last)
}

// Close leaves the file for the next process.
func (f *File) Close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}
