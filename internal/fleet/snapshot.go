package fleet

import (
	"encoding/gob"
	"fmt"
	"io"
	"slices"

	"zephra.example/zephra/internal/units"
)

// snapshotFormatVersion precedes the gob encoding of State in a snapshot.
const snapshotFormatVersion = 1

// Capture copies the state and returns a function that writes the copy as a snapshot.
// The function may run concurrently with Apply.
func (s *State) Capture() func(io.Writer) error {
	clone := *s
	clone.Ledger, clone.Sites = s.Ledger.Clone(), slices.Clone(s.Sites)
	clone.Orders.Open, clone.Orders.Closed = slices.Clone(s.Orders.Open), slices.Clone(s.Orders.Closed)
	clone.Results = ResultLog{Results: slices.Clone(s.Results.Results)}
	return func(writer io.Writer) error {
		encoder := gob.NewEncoder(writer)
		if err := encoder.Encode(snapshotFormatVersion); err != nil {
			return err
		}
		return encoder.Encode(&clone)
	}
}

// ReadSnapshot decodes a state that Capture wrote.
func ReadSnapshot(reader io.Reader) (*State, error) {
	decoder := gob.NewDecoder(reader)
	var formatVersion int
	if err := decoder.Decode(&formatVersion); err != nil {
		return nil, fmt.Errorf("decode control snapshot header: %w", err)
	}
	if formatVersion != snapshotFormatVersion {
		return nil, fmt.Errorf("control snapshot has format version %d, expected %d", formatVersion, snapshotFormatVersion)
	}
	state := &State{siteIndexes: map[string]units.SiteIndex{}}
	if err := decoder.Decode(state); err != nil {
		return nil, fmt.Errorf("decode control snapshot: %w", err)
	}
	for index := range units.SiteIndex(len(state.Sites)) {
		state.siteIndexes[state.Sites[index].ID] = index
	}
	results := state.Results.Results
	state.Results = ResultLog{}
	for _, result := range results {
		state.Results.add(result)
	}
	return state, nil
}
