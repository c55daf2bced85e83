package client

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// bulkPageSize is the number of sites in each request of ListAllSites.
	bulkPageSize = 5_000
	// maxConcurrentDecodes bounds the pages that ListAllSites decodes at once. A further page waits.
	maxConcurrentDecodes = 4
)

// ListAllSites returns every site that matches query, from query.PageToken on, and ignores query.Limit.
// It decodes each page while it requests the next. The pages are separate reads, not one snapshot.
func (c *Client) ListAllSites(ctx context.Context, query SiteQuery) (SitePage, error) {
	var pages []*SitePage
	var decoders errgroup.Group
	decoders.SetLimit(maxConcurrentDecodes)
	query.Limit = bulkPageSize
	for len(pages) == 0 || query.PageToken != "" {
		r := newSitesRequest(query)
		data, failure := c.sendWithRetries(ctx, r)
		if failure != nil {
			return SitePage{}, failure
		}
		page := new(SitePage)
		pages = append(pages, page)
		decoders.Go(func() error { return decodeResponse(r, data, page) })
		var err error
		if query.PageToken, err = readNextPageToken(data); err != nil {
			return SitePage{}, wrapDecodeError(r, err)
		}
	}
	if err := decoders.Wait(); err != nil {
		return SitePage{}, err
	}
	sitesByPage := make([][]Site, len(pages))
	for index, page := range pages {
		sitesByPage[index] = page.Sites
	}
	result := *pages[len(pages)-1]
	if len(pages) > 1 { // Concat would turn an empty list into nil, which encodes as null.
		result.Sites = slices.Concat(sitesByPage...)
	}
	return result, nil
}

// readNextPageToken reads the JSON object in data only as far as next_page_token. It returns "" if that is absent.
func readNextPageToken(data []byte) (pageToken string, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	_, err = decoder.Token() // The opening brace.
	for err == nil && decoder.More() {
		var name json.Token
		if name, err = decoder.Token(); err != nil {
			break
		}
		if name == "next_page_token" {
			err = decoder.Decode(&pageToken)
			break
		}
		err = decoder.Decode(new(json.RawMessage))
	}
	return pageToken, err
}
