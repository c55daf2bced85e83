package api

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// unmarshalBody rejects repeated field names. huma validates a generic decoding, in which the last field
// wins, and then decodes into a struct, in which repeated objects merge: their values would escape validation.
func unmarshalBody(data []byte, target any) error {
	err := json.Unmarshal(data, target) // This also bounds the depth of the recursion below.
	if _, isGeneric := target.(*any); err != nil || !isGeneric {
		return err
	}
	return checkUniqueFields(json.NewDecoder(bytes.NewReader(data)))
}

// checkUniqueFields consumes one JSON value.
func checkUniqueFields(decoder *json.Decoder) error {
	first, err := decoder.Token()
	if _, isContainer := first.(json.Delim); !isContainer {
		return err
	}
	for seen := map[json.Token]bool{}; decoder.More(); {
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
		if err := checkUniqueFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
