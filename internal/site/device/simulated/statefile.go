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

	"zephra.example/zephra/internal/site/siteconfig"
)

// A slot holds its format version, the index of its valid State, the hash of the site ID and two States.
// A change overwrites the other State and then the index, so SIGKILL cannot tear it.
const (
	slotVersion = 1
	// slotSize divides the page size. SIGKILL can interrupt a write only at a page boundary, so a
	// slot is appended atomically.
	slotSize         = 256
	validIndexOffset = 1
	hashOffset       = 2
	statesOffset     = hashOffset + sha256.Size
	stateSize        = (slotSize - statesOffset) / 2
)

type siteHash = [sha256.Size]byte

type slot []byte

func (s slot) getStateBytes(index byte) []byte {
	return s[statesOffset+int(index%2)*stateSize:][:stateSize]
}

func (s slot) saveState(state State) error {
	index := s[validIndexOffset] ^ 1
	if _, err := binary.Encode(s.getStateBytes(index), binary.LittleEndian, &state); err != nil {
		return err
	}
	s[validIndexOffset] = index
	return nil
}

// StateFile stores the states of all batteries of a process in fixed-size slots of one memory-mapped file.
type StateFile struct {
	file *os.File
	// mapping extends beyond size, the end of the file, by enough for the sites of one process.
	mapping []byte
	size    int
	slots   map[siteHash]slot
}

// OpenStateFile opens or creates the file at path, and locks it against other processes.
func OpenStateFile(path string) (*StateFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &StateFile{file: file, slots: map[siteHash]slot{}}
	if err := f.mapSlots(); err != nil {
		return nil, errors.Join(fmt.Errorf("battery state file %s: %w", path, err), f.Close())
	}
	return f, nil
}

func (f *StateFile) mapSlots() error {
	if err := unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locked by another process: %w", err)
	}
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	f.size = int(size)
	if size%slotSize != 0 {
		return fmt.Errorf("size is %d, expected a multiple of %d", size, slotSize)
	}
	f.mapping, err = unix.Mmap(
		int(f.file.Fd()),
		0,
		f.size+siteconfig.MaxSiteCount*slotSize,
		unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_SHARED,
	)
	if err != nil {
		return err
	}
	for found := range slices.Chunk(f.mapping[:size], slotSize) {
		if found[0] != slotVersion {
			return fmt.Errorf("slot %d: version is %d, expected %d", len(f.slots), found[0], slotVersion)
		}
		f.slots[siteHash(found[hashOffset:])] = found
	}
	return nil
}

func (f *StateFile) appendSlot(hash siteHash) error {
	if f.size == len(f.mapping) {
		return fmt.Errorf("battery state file has no slot for more than %d new sites", siteconfig.MaxSiteCount)
	}
	data := [slotSize]byte{slotVersion}
	copy(data[hashOffset:], hash[:])
	if _, err := f.file.WriteAt(data[:], int64(f.size)); err != nil {
		return err
	}
	f.slots[hash], f.size = f.mapping[f.size:][:slotSize], f.size+slotSize
	return nil
}

// OpenBattery calls New with the saved state of config.SiteID, and with a SaveState that writes its slot.
// Calls must not overlap, but the batteries may be used concurrently with each other.
func (f *StateFile) OpenBattery(config Config) (*Battery, error) {
	hash := sha256.Sum256([]byte(config.SiteID))
	if f.slots[hash] == nil {
		if err := f.appendSlot(hash); err != nil {
			return nil, err
		}
	}
	target := f.slots[hash]
	var saved State
	encoded := target.getStateBytes(target[validIndexOffset])
	if _, err := binary.Decode(encoded, binary.LittleEndian, &saved); err != nil {
		return nil, err
	}
	config.SaveState = target.saveState
	return New(config, saved)
}

// Close closes the file and releases its lock. Its batteries must not be used afterwards.
func (f *StateFile) Close() error {
	if f.mapping == nil {
		return f.file.Close()
	}
	return errors.Join(unix.Munmap(f.mapping), f.file.Close())
}
