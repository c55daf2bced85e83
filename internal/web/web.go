// Package web serves the operator console: static ES modules that call the public API from the browser.
package web

import (
	"embed"
	"net/http"
	"strings"
)

const assetPrefix = "/assets/"

// contentSecurityPolicy admits only this origin's files. Trusted Types without a policy make every
// DOM call that parses markup throw, so text from the API cannot become HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html assets
var files embed.FS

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
	header.Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, request.URL.Path)
}
