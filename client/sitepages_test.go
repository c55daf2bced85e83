package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextPageTokenIsFoundAtAnyPosition(t *testing.T) {
	for body, expected := range map[string]string{
		`{"next_page_token":"7","sites":[]}`:                         "7",
		`{"sites":[{"id":"next_page_token"}],"next_page_token":"7"}`: "7",
		`{"sites":[{"next_page_token":"7"}],"match_count":1}`:        "",
	} {
		actual, err := readNextPageToken([]byte(body))
		require.NoError(t, err, body)
		require.Equal(t, expected, actual, body)
	}
	for _, body := range []string{``, `{"sites":[`, `{"next_page_token":7}`} {
		_, err := readNextPageToken([]byte(body))
		require.Error(t, err, body)
	}
}

func FuzzReadNextPageToken(f *testing.F) {
	f.Add([]byte(`{"sites":[{"id":"a"}],"next_page_token":"7"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readNextPageToken(data) // Arbitrary data must not cause a panic.
		var page SitePage
		if json.Unmarshal(data, &page) != nil {
			return
		}
		if encoded, err := json.Marshal(page); err == nil {
			actual, err := readNextPageToken(encoded)
			require.NoError(t, err)
			require.Equal(t, page.NextPageToken, actual)
		}
	})
}
