package siteruntime

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// ownerFileName is the file in a data directory that holds the ID of the site whose readings are in the spool.
	ownerFileName = "site-id"
	// clockTagMask selects the bits that all boot IDs on one monotonic clock share. The others are random.
	clockTagMask lease.BootID = 0xFFFF << 48
)

// checkOwner refuses the data directory of another site, whose readings this one would upload as its own (P6).
// It reports whether the directory names a site.
func checkOwner(directory, siteID string) (hasOwner bool, err error) {
	content, _ := os.ReadFile(filepath.Join(directory, ownerFileName)) // A broken disk must not prevent a start.
	owner, _, _ := strings.Cut(string(content), "\n")
	if string(content) != encodeOwner(owner) {
		return false, nil
	}
	if owner != siteID {
		return true, fmt.Errorf("data_directory %s holds the readings of site %q: "+
			"run that site until it has uploaded them, or use an empty directory", directory, owner)
	}
	return true, nil
}

// encodeOwner adds a checksum, so that a corrupt file is not taken for that of another site.
func encodeOwner(siteID string) string {
	return fmt.Sprintf("%s\n%08x\n", siteID, crc32.ChecksumIEEE([]byte(siteID)))
}

// writeOwner waits for the disk only if isDurable.
func writeOwner(directory, siteID string, isDurable bool) error {
	replace := atomicfile.ReplaceWithoutSync
	if isDurable {
		replace = atomicfile.Replace
	}
	return replace(filepath.Join(directory, ownerFileName), []byte(encodeOwner(siteID)))
}

// readClockTag returns a hash of the origin of the monotonic clock, which a reboot or a time namespace changes.
func readClockTag() lease.BootID {
	clockID, err := history.ReadClockID()
	if err != nil {
		return lease.BootID(rand.Uint64()) & clockTagMask
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // The file is absent without time namespaces.
	hash := sha256.Sum256(append(offsets, clockID...))
	return lease.BootID(binary.BigEndian.Uint64(hash[:])) & clockTagMask
}

func createBootID(clockTag lease.BootID) lease.BootID {
	return clockTag | max(lease.BootID(rand.Uint64())&^clockTagMask, 1)
}

// markOtherClocks flags the readings whose sample time is on another monotonic clock. The node cannot detect that
// at a host without a real-time clock, where the wall clock restarts too (P5).
func markOtherClocks(readings []wire.Reading, clockTag lease.BootID) {
	for index := range readings {
		if readings[index].BootID&clockTagMask != clockTag {
			readings[index].Flags |= wire.FlagTimeEstimated
		}
	}
}
