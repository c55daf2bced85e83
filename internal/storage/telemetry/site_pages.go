package telemetry

import (
	"context"
	"fmt"
)

// VisitSitePages calls visit with the page of each query, and with the summary that its site had after that page was
// read. All queries share one wait for a read index.
func (s *Service) VisitSitePages(
	ctx context.Context, queries []ReadingQuery, visit func(ReadingPage, SiteSummary),
) error {
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	for _, query := range queries {
		page, err := s.store.listReadings(query)
		if err != nil {
			return err
		}
		visit(page, s.store.getSiteSummary(query.Site))
	}
	return nil
}

// VisitAllPages calls visit with every page of each query, and with that query's index. All pages share one wait for a
// read index.
func (s *Service) VisitAllPages(
	ctx context.Context, queries []ReadingQuery, visit func(queryIndex int, page ReadingPage) error,
) error {
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	for queryIndex, query := range queries {
		for hasPage := true; hasPage; hasPage = query.Cursor != "" {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("read the readings of site %d of %d: %w", queryIndex+1, len(queries), err)
			}
			page, err := s.store.listReadings(query)
			if err == nil {
				err = visit(queryIndex, page)
			}
			if err != nil {
				return err
			}
			query.Cursor = page.NextCursor
		}
	}
	return nil
}
