package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// bulkPageSize is the number of sites in each request of ListAllSites.
	bulkPageSize = 2_000
	// maxConcurrentPages bounds the requests that ListAllSites has in flight.
	maxConcurrentPages = 4
)

// ListAllSites returns every site that matches query, from query.PageToken on, and ignores query.Limit.
// It requests several pages at once. The pages are separate reads, not one snapshot, so it also ignores query.Sort:
// a site whose charge changes could move to another page.
func (c *Client) ListAllSites(ctx context.Context, query SiteQuery) (SitePage, error) {
	query.Limit, query.Sort = bulkPageSize, ""
	return collectPages(query.PageToken, func(token string) (SitePage, error) {
		pageQuery := query
		pageQuery.PageToken = token
		return c.ListSites(ctx, pageQuery)
	})
}

func collectPages(firstToken string, getPage func(token string) (SitePage, error)) (SitePage, error) {
	var result SitePage
	var sitesByPage [][]Site
	for tokens := []string{firstToken}; len(sitesByPage) == 0 || tokens[0] != ""; {
		pages, err := getPages(tokens, getPage)
		if err != nil {
			return SitePage{}, err
		}
		for index, page := range pages {
			sitesByPage, result.MatchCount = append(sitesByPage, page.Sites), page.MatchCount
			// If the matches have changed since tokens was read, the later pages would repeat or skip sites.
			if index == len(pages)-1 || page.NextPageToken != tokens[index+1] {
				tokens = append([]string{page.NextPageToken}, page.LaterPageTokens...)
				break
			}
		}
	}
	result.Sites = slices.Concat(sitesByPage...)
	if result.Sites == nil {
		result.Sites = []Site{} // nil would encode as null.
	}
	return result, nil
}

func getPages(tokens []string, getPage func(token string) (SitePage, error)) ([]SitePage, error) {
	pages := make([]SitePage, len(tokens))
	requests, failed := errgroup.WithContext(context.Background())
	requests.SetLimit(maxConcurrentPages)
	for index, token := range tokens {
		requests.Go(func() (err error) {
			if failed.Err() == nil {
				pages[index], err = getPage(token)
			}
			return err
		})
	}
	return pages, requests.Wait()
}
