// Package docs_test checks the links of every Markdown file in the repository.
package docs_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/text"
)

// ignoredDirectories hold build output, not source files.
var ignoredDirectories = []string{".git", ".tools", "bin", "dist", "out"}

// anchorPunctuation matches the characters that GitHub removes from a heading to form its anchor.
var anchorPunctuation = regexp.MustCompile(`[^\pL\pN_ -]`)

type document struct{ links, anchors []string }

func (d *document) addHeading(heading string) {
	slug := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := slug
	for suffix := 1; slices.Contains(d.anchors, anchor); suffix++ {
		anchor = fmt.Sprintf("%s-%d", slug, suffix)
	}
	d.anchors = append(d.anchors, anchor)
}

// addSubtree collects the links and anchors of node and its descendants.
func (d *document) addSubtree(node ast.Node, source []byte) {
	switch node := node.(type) {
	case *ast.Link:
		d.links = append(d.links, string(node.Destination))
	case *ast.Image:
		d.links = append(d.links, string(node.Destination))
	case *ast.Heading:
		d.addHeading(string(node.Lines().Value(source)))
	}
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		d.addSubtree(child, source)
	}
}

// readDocuments returns every path in root. Only the documents of Markdown files have links and anchors.
func readDocuments(root fs.FS) (map[string]*document, error) {
	documents := map[string]*document{}
	err := fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains(ignoredDirectories, filePath) {
			return fs.SkipDir
		}
		documents[filePath] = &document{}
		if path.Ext(filePath) != ".md" {
			return nil
		}
		source, err := fs.ReadFile(root, filePath)
		if err != nil {
			return err
		}
		documents[filePath].addSubtree(goldmark.DefaultParser().Parse(text.NewReader(source)), source)
		return nil
	})
	return documents, err
}

// listBrokenLinks returns "FILE: LINK" for each relative link in root whose file or anchor does not exist.
func listBrokenLinks(t *testing.T, root fs.FS) []string {
	t.Helper()
	documents, err := readDocuments(root)
	require.NoError(t, err)
	require.NotNil(t, documents["README.md"], "root has no README.md")
	var brokenLinks []string
	for filePath, source := range documents {
		for _, link := range source.links {
			parsed, err := url.Parse(link)
			require.NoError(t, err, filePath)
			if parsed.IsAbs() {
				continue
			}
			target := source
			if parsed.Path != "" {
				target = documents[path.Join(path.Dir(filePath), parsed.Path)]
			}
			if target == nil || parsed.Fragment != "" && !slices.Contains(target.anchors, parsed.Fragment) {
				brokenLinks = append(brokenLinks, filePath+": "+link)
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestRelativeLinksResolve(t *testing.T) {
	require.Empty(t, listBrokenLinks(t, os.DirFS("..")))
}

func TestBrokenLinksAreDetected(t *testing.T) {
	root := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n[valid](docs/page.md#a-sites-node_host) [valid](docs/) [broken](#absent)\n" +
			"![broken](absent.png) [external](https://example.com/absent.md) `[code](absent.md)`\n")},
		"docs/page.md": {Data: []byte("## A site's `node_host`\n## Twice\n## Twice\n```\n# Comment\n```\n" +
			"[valid](../README.md#top) [valid](#twice-1) [broken](#comment) [broken](../README.md#twice)\n")},
	}
	expected := []string{
		"README.md: #absent", "README.md: absent.png", "docs/page.md: #comment", "docs/page.md: ../README.md#twice",
	}
	require.Equal(t, expected, listBrokenLinks(t, root))
}
