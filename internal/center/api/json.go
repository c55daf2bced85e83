package api

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// maxElementCount is the limit of sites in one request. It is checked before the body is decoded.
const maxElementCount = 100_000

// maxTokenCount bounds the memory of a decoded body. It allows maxElementCount objects of 11 fields.
const maxTokenCount = 25 * maxElementCount

// unmarshalBody rejects repeated field names. huma validates a generic decoding, in which the last field
// wins, and then decodes into a struct, in which repeated objects merge: their values would escape validation.
func unmarshalBody(data []byte, target any) error {
	if _, isGeneric := target.(*any); isGeneric {
		if err := checkStructure(data); err != nil {
			return err
		}
	}
	return jsonv1.Unmarshal(data, target)
}

// checkStructure fails at a repeated field, or beyond maxElementCount or maxTokenCount.
// It accepts the same syntax as jsonv1.Unmarshal, and leaves syntax errors to it.
func checkStructure(data []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowInvalidUTF8(true))
	for range maxTokenCount {
		_, err := decoder.ReadToken()
		failure, ok := errors.AsType[*jsontext.SyntacticError](err)
		if ok && errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("field %q appears twice in one object", failure.JSONPointer.LastToken())
		}
		if err != nil || decoder.StackDepth() == 0 {
			return nil
		}
		kind, elementCount := decoder.StackIndex(decoder.StackDepth())
		if kind == '{' {
			elementCount /= 2 // Names and values are counted separately.
		}
		if elementCount > maxElementCount {
			return fmt.Errorf("an array or object has more than %d elements", maxElementCount)
		}
	}
	return fmt.Errorf("the body has more than %d JSON tokens", maxTokenCount)
}
