package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"zephra.example/zephra/internal/protocol/wire"
)

// retainedSegment is a segment whose readings center has confirmed.
type retainedSegment struct {
	segment
	center wire.Center
}

// retainedDirectoryName is that of the spool's subdirectory for retained segments.
const retainedDirectoryName = "saved"

// retainedNameFormat holds the name of the segment, the cluster ID and the recovery epoch.
const retainedNameFormat = "%s.saved-%016x-%d"

func (r *retainedSegment) formatName() string {
	return fmt.Sprintf(retainedNameFormat, r.segment.formatName(), r.center.ClusterID, r.center.Epoch)
}

func parseRetainedName(name string) (r retainedSegment, isValid bool) {
	_, err := fmt.Sscanf(name, strings.Replace(retainedNameFormat, "%s", nameFormat, 1),
		&r.ordinal, &r.bootID, &r.firstSequence, &r.center.ClusterID, &r.center.Epoch)
	return r, err == nil && r.formatName() == name
}

func (s *Spool) getRetainedPath(file *retainedSegment) string {
	return filepath.Join(s.directory, retainedDirectoryName, file.formatName())
}

// loadRetained ignores an unreadable directory, because a broken disk must not prevent a start.
func (s *Spool) loadRetained() {
	entries, _ := os.ReadDir(filepath.Join(s.directory, retainedDirectoryName))
	for _, entry := range entries {
		if found, isValid := parseRetainedName(entry.Name()); isValid {
			s.retained = append(s.retained, found)
		}
	}
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// SetCenter states the source of the following confirmations. It returns the readings that center may have lost to the
// backlog.
func (s *Spool) SetCenter(center wire.Center) (err error) {
	if center.IsRecoveryOf(s.center) {
		for index := range s.segments {
			s.segments[index].pending = math.MaxUint64 // LoadBacklog clears the bits of records that do not exist.
		}
	}
	s.center = center
	s.retained = slices.DeleteFunc(s.retained, func(file retainedSegment) bool {
		if !center.IsRecoveryOf(file.center) {
			return false
		}
		if renameErr := ignoreMissingFile(
			os.Rename(s.getRetainedPath(&file), s.getPath(&file.segment)),
		); renameErr != nil {
			err = renameErr
			return false
		}
		file.pending = math.MaxUint64
		s.segments = append(s.segments, file.segment)
		return true
	})
	slices.SortFunc(s.segments, func(a, b segment) int { return cmp.Compare(a.ordinal, b.ordinal) })
	return errors.Join(err, s.Close())
}

// retainConfirmedSegments retains every segment without a pending record, except the newest. It deletes one that it
// cannot rename, as on a full disk.
func (s *Spool) retainConfirmedSegments() (err error) {
	if len(s.segments) == 0 {
		return nil
	}
	newest := s.segments[len(s.segments)-1]
	s.segments = slices.DeleteFunc(s.segments, func(candidate segment) bool {
		if candidate.pending != 0 || candidate == newest {
			return false
		}
		file := retainedSegment{candidate, s.center}
		path := s.getRetainedPath(&file)
		if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.Rename(s.getPath(&candidate), path) != nil {
			err = errors.Join(err, ignoreMissingFile(os.Remove(s.getPath(&candidate))))
			return true
		}
		index, _ := slices.BinarySearchFunc(s.retained, file.ordinal,
			func(other retainedSegment, ordinal uint64) int { return cmp.Compare(other.ordinal, ordinal) })
		s.retained = slices.Insert(s.retained, index, file)
		return true
	})
	return err
}

// limitRetained deletes the oldest retained segments above maxCount.
func (s *Spool) limitRetained(maxCount int) (err error) {
	for ; len(s.retained) > maxCount; s.retained = s.retained[1:] {
		err = errors.Join(err, ignoreMissingFile(os.Remove(s.getRetainedPath(&s.retained[0]))))
	}
	return err
}
