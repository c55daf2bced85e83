package telemetry

import "context"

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
