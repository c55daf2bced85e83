package fleet

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"io"
	"slices"

	"zephra.example/zephra/internal/control/deepcopy"
	"zephra.example/zephra/internal/control/statehash"
	"zephra.example/zephra/internal/protocol/units"
)

// A snapshot is a sequence of gob values: snapshotFormatVersion, the State and, since format 2, the paths of the
// state's nonzero fields. Gob silently drops a field that the reader lacks, and the paths reveal that.
const snapshotFormatVersion = 2

// WriteSnapshot encodes the state.
func (s *State) WriteSnapshot(writer io.Writer) error {
	encoder := gob.NewEncoder(writer)
	for _, value := range []any{snapshotFormatVersion, s, statehash.ListUsedFields(s)} {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}

// EncodeSnapshot returns what WriteSnapshot writes.
func (s *State) EncodeSnapshot() []byte {
	var buffer bytes.Buffer
	if err := s.WriteSnapshot(&buffer); err != nil {
		panic(fmt.Errorf("encode control snapshot: %w", err)) // Only a type that gob cannot encode causes this.
	}
	return buffer.Bytes()
}

// ReadSnapshot decodes a state that WriteSnapshot wrote. It refuses one that this program cannot hold in full, or
// that breaks an invariant (R4).
func ReadSnapshot(reader io.Reader) (*State, error) {
	state, err := decodeSnapshot(gob.NewDecoder(reader))
	if err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	state.rebuildIndexes()
	if err := state.CheckInvariants(); err != nil {
		return nil, fmt.Errorf("control snapshot at index %d is inconsistent: %w", state.Version.Index, err)
	}
	return state, nil
}

func decodeSnapshot(decoder *gob.Decoder) (*State, error) {
	var formatVersion int
	if err := decoder.Decode(&formatVersion); err != nil {
		return nil, err
	}
	if formatVersion < 1 || formatVersion > snapshotFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected 1 to %d", formatVersion, snapshotFormatVersion)
	}
	state := &State{}
	if err := decoder.Decode(state); err != nil {
		return nil, err
	}
	if formatVersion == 1 {
		state.ClusterVersion = format1ClusterVersion
		return state, nil
	}
	var savedFields []string
	if err := decoder.Decode(&savedFields); err != nil {
		return nil, err
	}
	unknownFields := slices.DeleteFunc(savedFields, statehash.HasField[State])
	if len(unknownFields) > 0 {
		return nil, fmt.Errorf("unknown fields %q; upgrade this program", unknownFields)
	}
	return state, state.ClusterVersion.checkSupport()
}

// copyExportedFields is deepcopy.Copy, but shares the prices. They can take a gigabyte, and never change in place.
func (s *State) copyExportedFields() *State {
	withoutPrices := *s
	economics := &withoutPrices.Economics
	economics.Prices, economics.RealTimePrices, economics.GroupPrices = nil, nil, nil
	copied := deepcopy.Copy(&withoutPrices)
	copied.Economics.Prices, copied.Economics.RealTimePrices = s.Economics.Prices, s.Economics.RealTimePrices
	copied.Economics.GroupPrices = s.Economics.GroupPrices
	return copied
}

// Clone returns a copy that no later change of s affects.
func (s *State) Clone() *State {
	copied := s.copyExportedFields()
	copied.rebuildIndexes()
	return copied
}

// PrepareSnapshot copies s, and returns a function that gives the present result of EncodeSnapshot. It saves building
// the indexes of a Clone.
func (s *State) PrepareSnapshot() (encode func() []byte) {
	return s.copyExportedFields().EncodeSnapshot
}

// rebuildIndexes derives the unexported fields, which a snapshot omits.
func (s *State) rebuildIndexes() {
	s.siteIndexes, s.ratedPowers = make(map[string]units.SiteIndex, len(s.Sites)), nil
	for index := range units.SiteIndex(len(s.Sites)) {
		s.siteIndexes[s.Sites[index].ID] = index
		s.ratedPowers = append(s.ratedPowers, s.Sites[index].RatedPower)
	}
	s.rebuildGroupIndex()
	s.rebuildLimitIndex(s.Calendar.Time)
	saved := s.Results
	s.Results = ResultLog{}
	for _, result := range saved.Results {
		s.Results.add(result)
	}
	for _, result := range saved.SignalResults {
		s.Results.addSignalResult(result)
	}
}

// CheckInvariants returns an error for a state that no sequence of commands produces.
func (s *State) CheckInvariants() error {
	if len(s.Ledger.Rows) != len(s.Sites) || len(s.siteIndexes) != len(s.Sites) {
		return fmt.Errorf("%d sites have %d distinct IDs and %d ledger rows",
			len(s.Sites), len(s.siteIndexes), len(s.Ledger.Rows))
	}
	if len(s.Ledger.RegionConfirmed) != len(s.Regions) {
		return fmt.Errorf("%d regions have %d ledger totals", len(s.Regions), len(s.Ledger.RegionConfirmed))
	}
	return s.Ledger.CheckInvariants()
}
