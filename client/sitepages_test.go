package client

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutdatedPageTokensNeitherRepeatNorSkipSites(t *testing.T) {
	// Site 4 starts to match after the first page, and site 7 stops after the second.
	pages := map[string]SitePage{
		"":  {Sites: []Site{{Weight: 1}, {Weight: 2}}, NextPageToken: "3", LaterPageTokens: []string{"6", "8"}},
		"3": {Sites: []Site{{Weight: 3}, {Weight: 4}}, NextPageToken: "5", LaterPageTokens: []string{"7"}},
		"5": {Sites: []Site{{Weight: 5}, {Weight: 6}}, NextPageToken: "8"},
		"6": {Sites: []Site{{Weight: 6}, {Weight: 7}}, NextPageToken: "8"},
		"7": {Sites: []Site{{Weight: 8}}},
		"8": {Sites: []Site{{Weight: 8}}},
	}
	result, err := collectPages("", func(token string) (SitePage, error) { return pages[token], nil })
	require.NoError(t, err)
	require.Equal(
		t,
		SitePage{
			Sites: []Site{{Weight: 1}, {Weight: 2}, {Weight: 3}, {Weight: 4}, {Weight: 5}, {Weight: 6}, {Weight: 8}},
		},
		result,
	)

	_, err = collectPages(
		"",
		func(token string) (SitePage, error) { return pages[token], map[string]error{"5": io.EOF}[token] },
	)
	require.ErrorIs(t, err, io.EOF)
}
