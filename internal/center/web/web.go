// Package web serves the operator console: static ES modules that call the public API from the browser.
package web

import (
	"archive/tar"
	"crypto/sha256"
	"embed"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
)

const assetPrefix = "/assets/"

// contentSecurityPolicy admits only this origin's files. Trusted Types without a policy make every
// DOM call that parses markup throw, so text from the API cannot become HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html
var indexPage string

//go:embed assets
var assets embed.FS

// getVersionedPrefix returns a path prefix with a hash of all assets. Browsers can then cache them
// without expiry, and never mix the modules of two releases.
var getVersionedPrefix = sync.OnceValue(func() string {
	hash := sha256.New()
	_ = tar.NewWriter(hash).AddFS(assets) // Neither an embedded file nor a hash fails.
	return fmt.Sprintf("%s%.8x/", assetPrefix, hash.Sum(nil))
})

// IsAssetRequest reports whether request is for ServeAsset. Assets hold no fleet data and need no token.
func IsAssetRequest(request *http.Request) bool {
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	return isRead && (request.URL.Path == "/" || strings.HasPrefix(request.URL.Path, assetPrefix))
}

// ServeAsset serves one file of the console.
func ServeAsset(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	if request.URL.Path == "/" {
		header.Set("Cache-Control", "no-cache")
		header.Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(writer, strings.ReplaceAll(indexPage, assetPrefix, getVersionedPrefix()))
		return
	}
	name, isCurrent := strings.CutPrefix(request.URL.Path, getVersionedPrefix())
	if !isCurrent {
		http.NotFound(writer, request)
		return
	}
	header.Set("Cache-Control", "max-age=31536000, immutable")
	http.ServeFileFS(writer, request, assets, assetPrefix+name)
}
