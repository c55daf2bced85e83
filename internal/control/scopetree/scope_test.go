package scopetree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseIsTheInverseOfString(t *testing.T) {
	for text, expected := range map[string]Scope{
		"fleet": {}, "north": {Path: "north"}, "region:fleet": {Path: "fleet"}, "site:north-0": {SiteID: "north-0"},
		"north/node-11/feeder-17/a": {Path: "north/node-11/feeder-17/a"},
	} {
		actual, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, text, actual.String())
	}
}

func TestParseNamesTheCauseOfAnError(t *testing.T) {
	for text, expected := range map[string]string{
		"site:": `invalid name ""`, "region:": `invalid name ""`, "north/": `invalid name ""`, " ": `invalid name " "`,
		"site:a/b": `invalid name "a/b"`, "a/b/c/d/e": "has 5 levels, expected at most 4",
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestAPathIsInsideExactlyItsEnclosingScopes(t *testing.T) {
	const path = "north/node-11"
	enclosing := ListEnclosing(path)
	require.Equal(t, []Scope{{Path: path}, {Path: "north"}, {}}, enclosing)
	for _, scope := range enclosing {
		require.True(t, scope.ContainsPath(path), scope)
	}
	for _, scope := range []Scope{{Path: "north/node-1"}, {Path: "nor"}, {Path: path + "/a"}, {SiteID: "north"}} {
		require.False(t, scope.ContainsPath(path), scope)
	}
}
