package simulated

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	slotVersion = 1
	// slotSize divides the page size. SIGKILL can interrupt a write only at a page boundary, so a
	// slot is replaced atomically.
	slotSize = 128
)

type siteHash = [sha256.Size]byte

type slot struct {
	Version uint8
	Site    siteHash
	State   State
}

// StateFile stores the states of all batteries of a process in fixed-size slots of one file.
type StateFile struct {
	file    *os.File
	slots   []slot
	indexes map[siteHash]int
}

// OpenStateFile opens or creates the file at path, and locks it against other processes.
func OpenStateFile(path string) (*StateFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &StateFile{file: file, indexes: map[siteHash]int{}}
	if err := f.loadSlots(); err != nil {
		return nil, errors.Join(fmt.Errorf("battery state file %s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *StateFile) loadSlots() error {
	if err := unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another process: %w", err)
	}
	data, err := io.ReadAll(f.file)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(data, slotSize) {
		var decoded slot
		if _, err := binary.Decode(chunk, binary.LittleEndian, &decoded); err != nil {
			return fmt.Errorf("slot %d: %w", len(f.slots), err)
		}
		if decoded.Version != slotVersion {
			return fmt.Errorf("slot %d: version is %d, expected %d", len(f.slots), decoded.Version, slotVersion)
		}
		f.addSlot(decoded)
	}
	return nil
}

func (f *StateFile) addSlot(added slot) {
	f.indexes[added.Site] = len(f.slots)
	f.slots = append(f.slots, added)
}

// OpenBattery calls New with the saved state of config.SiteID, and with a SaveState that writes its slot.
// Calls must not overlap, but the batteries may be used concurrently with each other.
func (f *StateFile) OpenBattery(config Config) (*Battery, error) {
	hash := sha256.Sum256([]byte(config.SiteID))
	if _, exists := f.indexes[hash]; !exists {
		f.addSlot(slot{Site: hash})
	}
	index := f.indexes[hash]
	config.SaveState = func(state State) error {
		var data [slotSize]byte
		if _, err := binary.Encode(data[:], binary.LittleEndian, &slot{slotVersion, hash, state}); err != nil {
			return err
		}
		_, err := f.file.WriteAt(data[:], int64(index)*slotSize)
		return err
	}
	return New(config, f.slots[index].State)
}

// Close closes the file and releases its lock.
func (f *StateFile) Close() error { return f.file.Close() }
