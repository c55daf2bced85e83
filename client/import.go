package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// ImportRequest is the body of Client.ImportSites and Client.PreviewImport.
type ImportRequest struct {
	CSV []byte `json:"csv_base64" doc:"The file as a spreadsheet saved it."`
}

// ImportPreview lists the sites that an import would add.
type ImportPreview struct {
	Sites    []SiteSpec    `json:"sites"`
	Terms    []TermsUpdate `json:"terms,omitempty" doc:"One element for each site whose row states a term."`
	Warnings []string      `json:"warnings,omitempty" doc:"The columns that the import ignores."`
}

// ImportSites adds the sites of a CSV file: all of them or none. A refusal names rows and columns.
func (c *Client) ImportSites(ctx context.Context, csv []byte) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/site-imports", ImportRequest{CSV: csv})
}

// PreviewImport checks a CSV file as ImportSites does, and saves nothing.
func (c *Client) PreviewImport(ctx context.Context, csv []byte) (ImportPreview, error) {
	body, _ := json.Marshal(ImportRequest{CSV: csv}) // Encoding a byte slice cannot fail.
	return callOperation[ImportPreview](
		ctx,
		c,
		request{method: http.MethodPost, path: "/v1/site-imports/dry-run", body: body},
	)
}
