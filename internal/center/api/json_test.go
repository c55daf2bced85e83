package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedFieldsAreRefused(t *testing.T) {
	bodies := []string{
		`{"a":1,"a":2}`,
		`[{"b":{"a":{},"\u0061":{}}}]`,
		"{\"b\":\"\xff\\ud800\",\"a\":1e999,\"a\":2}",
	}
	for _, body := range bodies {
		require.EqualError(t, unmarshalBody([]byte(body), new(any)), `field "a" appears twice in one object`, body)
	}
}

// FuzzUnmarshalBody requires that no valid JSON value hides a later repeated field, and that invalid JSON is refused.
func FuzzUnmarshalBody(f *testing.F) {
	for _, seed := range []string{`{"a":[{"a":1},{"a":2}]}`, "\"\xff\"", `{"a":1} {}`, `[1,`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		if json.Valid([]byte(body)) {
			body = `{"a":` + body + `,"a":0}`
		}
		require.Error(t, unmarshalBody([]byte(body), new(any)))
	})
}
