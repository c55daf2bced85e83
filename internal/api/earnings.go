package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/round"
	"zephra.example/zephra/internal/units"
)

const (
	monthLayout = "2006-01"
	// A fleet report is reused for reuseFactor times its computation time, which bounds its share of the CPU.
	// For as long again it is still served while its successor is computed.
	reuseFactor = 50
)

type earningsInput struct {
	Month        string `query:"month" pattern:"^2[01][0-9][0-9]-(0[1-9]|1[0-2])$" doc:"Such as 2027-07. The present month by default."`
	SiteID       string `query:"site_id" maxLength:"64" doc:"The whole fleet by default."`
	IncludeSites bool   `query:"include_sites" doc:"Add a row for each site."`
}

// reportKey identifies the inputs of a fleet report, other than readings.
type reportKey struct {
	month     time.Time
	revision  lease.Version
	siteCount int
}

// fleetReport is one computation of the earnings of all sites. The fields after done are set when it closes.
type fleetReport struct {
	key  reportKey
	done chan struct{}

	sites               []economics.Earnings
	err                 error
	refreshAt, expireAt time.Time
}

// reportCache runs at most one fleet report at a time, and keeps the newest.
type reportCache struct {
	mutex           sync.Mutex
	newest, running *fleetReport
}

// getReport returns a recent result of compute for key.
func (c *reportCache) getReport(ctx context.Context, key reportKey, compute func() ([]economics.Earnings, error)) ([]economics.Earnings, error) {
	for {
		report := c.selectReport(key, compute)
		select {
		case <-ctx.Done():
			return nil, newRefusal(client.CodeTimeout, "the report is still being computed; repeat the request")
		case <-report.done:
		}
		if report.key == key {
			return report.sites, report.err
		}
	}
}

// selectReport returns the newest report if it is usable, or else the running one, which may have another key.
func (c *reportCache) selectReport(key reportKey, compute func() ([]economics.Earnings, error)) *fleetReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	isUsable := c.newest != nil && c.newest.key == key && c.newest.err == nil && now.Before(c.newest.expireAt)
	if c.running == nil && (!isUsable || now.After(c.newest.refreshAt)) {
		report := &fleetReport{key: key, done: make(chan struct{})}
		c.running = report
		go func() {
			report.sites, report.err = compute()
			reuse := reuseFactor * time.Since(now)
			report.refreshAt, report.expireAt = now.Add(reuse), now.Add(2*reuse)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.newest, c.running = report, nil
			close(report.done)
		}()
	}
	if isUsable {
		return c.newest
	}
	return c.running
}

func (s *Server) getEarnings(ctx context.Context, input *earningsInput) (client.EarningsReport, error) {
	readAt := time.Now()
	inputs, err := readView(ctx, s.backend, func(view *round.View) (*economics.Inputs, error) {
		if input.SiteID == "" {
			return economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records))), nil
		}
		index, err := (&SitePath{SiteID: input.SiteID}).findSite(view)
		if err != nil {
			return nil, err
		}
		return economics.CopyInputs(view, index, index+1), nil
	})
	if err != nil {
		return client.EarningsReport{}, err
	}
	report := client.EarningsReport{Month: cmp.Or(input.Month, inputs.GetEarliestLocalTime().Format(monthLayout))}
	if len(inputs.Sites) == 0 {
		return report, nil
	}
	month, err := time.Parse(monthLayout, report.Month)
	if err != nil {
		return report, err
	}
	readUsage, err := s.telemetry.OpenUsageReader(ctx)
	if err != nil {
		return report, convertBackendError(err)
	}
	var sites []economics.Earnings
	compute := func() ([]economics.Earnings, error) { return economics.ComputeEarnings(inputs, month, readUsage) }
	if input.SiteID == "" {
		sites, err = s.reports.getReport(ctx, reportKey{month, inputs.Saved.Revision, len(inputs.Sites)}, compute)
	} else {
		sites, err = compute()
	}
	for _, site := range sites {
		addEarnings(&report, site, input.IncludeSites)
	}
	if report.Coverage.ReportingCount > 0 {
		report.Coverage.StalenessMS = (inputs.Time.Sub(report.Coverage.OldestTimestamp) + time.Since(readAt)).Milliseconds() + 1
	}
	return report, err
}

func addEarnings(report *client.EarningsReport, site economics.Earnings, includesRow bool) {
	row := client.Earnings{
		BillWithoutBattery: site.BillWithoutBattery, BillWithBattery: site.BillWithBattery, Savings: site.BillWithoutBattery - site.BillWithBattery,
		Revenue: site.Revenue, Sold: site.Sold, Energy: client.Energy(site.Energy),
	}
	if includesRow {
		report.Sites = append(report.Sites, client.SiteEarnings{SiteID: site.SiteID, Region: site.Region, Tariff: site.Tariff, Earnings: row})
	}
	report.BillWithoutBattery += row.BillWithoutBattery
	report.BillWithBattery += row.BillWithBattery
	report.Savings += row.Savings
	report.Revenue += row.Revenue
	report.Sold += row.Sold
	report.Charged += row.Charged
	report.Discharged += row.Discharged
	coverage := &report.Coverage
	if coverage.SiteCount++; !site.MeteredUntil.IsZero() {
		if coverage.ReportingCount++; coverage.ReportingCount == 1 || site.MeteredUntil.Before(coverage.OldestTimestamp) {
			coverage.OldestTimestamp = site.MeteredUntil.UTC()
		}
	}
}
