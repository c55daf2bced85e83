package fleet

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"io"

	"zephra.example/zephra/internal/protocol/units"
)

// snapshotFormatVersion precedes the gob encoding of State in a snapshot.
const snapshotFormatVersion = 1

// WriteSnapshot encodes the state.
func (s *State) WriteSnapshot(writer io.Writer) error {
	encoder := gob.NewEncoder(writer)
	if err := encoder.Encode(snapshotFormatVersion); err != nil {
		return err
	}
	return encoder.Encode(s)
}

// EncodeSnapshot returns what WriteSnapshot writes.
func (s *State) EncodeSnapshot() []byte {
	var buffer bytes.Buffer
	if err := s.WriteSnapshot(&buffer); err != nil {
		panic(fmt.Errorf("encode control snapshot: %w", err)) // Only a type that gob cannot encode causes this.
	}
	return buffer.Bytes()
}

// ReadSnapshot decodes a state that WriteSnapshot wrote.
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
