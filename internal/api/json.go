package api

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// maxElementCount is the limit of sites in one request. It is checked before the body is decoded.
const maxElementCount = 100_000

// unmarshalBody rejects repeated field names. huma validates a generic decoding, in which the last field
// wins, and then decodes into a struct, in which repeated objects merge: their values would escape validation.
func unmarshalBody(data []byte, target any) error {
	// json.Valid also bounds the depth of the recursion in checkStructure.
	if _, isGeneric := target.(*any); isGeneric && json.Valid(data) {
		if err := checkStructure(json.NewDecoder(bytes.NewReader(data))); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, target)
}

// checkStructure consumes one JSON value. It fails at a repeated field, or at an element beyond maxElementCount.
func checkStructure(decoder *json.Decoder) error {
	first, err := decoder.Token()
	if _, isContainer := first.(json.Delim); !isContainer {
		return err
	}
	seen := map[json.Token]bool{}
	for elementCount := 0; decoder.More(); elementCount++ {
		if elementCount == maxElementCount {
			return fmt.Errorf("an array or object has more than %d elements", maxElementCount)
		}
		if first == json.Delim('{') {
			name, err := decoder.Token()
			if err != nil {
				return err
			}
			if seen[name] {
				return fmt.Errorf("field %q appears twice in one object", name)
			}
			seen[name] = true
		}
		if err := checkStructure(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
