package openadrtest

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/require"
)

// SchemaVariable is the environment variable with the path of the OpenADR Alliance's OpenAPI file.
const SchemaVariable = "ZEPHRA_OPENADR_SCHEMA"

// addValidation fails the test for each request or response that violates the schema.
func addValidation(t *testing.T, handler http.Handler) http.Handler {
	path := os.Getenv(SchemaVariable)
	if path == "" {
		return handler
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// Package regexp has no lookahead. This one only excludes a duration without a number.
	document, err := openapi3.NewLoader().LoadFromData(bytes.ReplaceAll(content, []byte(`(?=\\d|T\\d)`), nil))
	require.NoError(t, err)
	document.Servers = nil
	router, err := gorillamux.NewRouter(document)
	require.NoError(t, err)
	return openapi3filter.NewValidator(router,
		openapi3filter.OnLog(func(_ context.Context, message string, err error) { t.Errorf("%s: %v", message, err) }),
		openapi3filter.ValidationOptions(openapi3filter.Options{
			AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true,
		})).Middleware(handler)
}
