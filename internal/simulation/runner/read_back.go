package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/simulation/deployment"
)

// readBackRequestsPerVoter keeps a voter's cores busy across round trips.
const readBackRequestsPerVoter = 6

// readBack records the stored telemetry of every site. The voters take turns, because each has all of it.
type readBack struct {
	voters       []*deployment.Node
	recorder     history.Recorder
	revoked      map[string]bool
	requestCount atomic.Uint64
}

// recordSites repeats a read until its sites' backlogs have drained. Only the retries end with retryContext, so that
// every site is read back at least once.
func (r *readBack) recordSites(ctx, retryContext context.Context, sites []client.Site) error {
	batches := slices.Collect(slices.Chunk(sites, client.MaxMeterDataSites))
	return deployment.ForEachWithLimit(
		readBackRequestsPerVoter*len(r.voters),
		batches,
		func(batch []client.Site) error {
			var stored []client.MeterData
			err := waitUntil(retryContext, func() error {
				if err := r.readMissingStatuses(ctx, batch); err != nil {
					return err
				}
				newest, err := r.readSites(ctx, batch)
				if err != nil {
					return err
				}
				stored = newest
				for index := range batch {
					err = cmp.Or(err, r.checkDrained(&batch[index], stored[index].Runs))
				}
				return err
			})
			for index := range stored {
				r.recordMeterData(&stored[index])
			}
			return err
		},
	)
}

// readSites returns all pages of each site. It tries each voter once.
func (r *readBack) readSites(ctx context.Context, sites []client.Site) (stored []client.MeterData, err error) {
	siteIDs := make([]string, len(sites))
	for index := range sites {
		siteIDs[index] = sites[index].ID
	}
	firstIndex := int(r.requestCount.Add(1))
	for offset := range r.voters {
		stored, err = readMeterData(ctx, r.voters[(firstIndex+offset)%len(r.voters)].Client, siteIDs)
		if err == nil {
			return stored, nil
		}
	}
	return nil, fmt.Errorf("list meter data of sites %s to %s: %w", siteIDs[0], siteIDs[len(siteIDs)-1], err)
}

func readMeterData(ctx context.Context, api *client.Client, siteIDs []string) ([]client.MeterData, error) {
	list, err := api.ListMeterData(ctx, siteIDs, "")
	failure, isResponse := errors.AsType[*client.Error](err)
	if isResponse && failure.Status == http.StatusNotFound {
		return readMeterDataBySite(ctx, api, siteIDs)
	}
	if err != nil {
		return nil, err
	}
	if len(list.Sites) != len(siteIDs) {
		return nil, fmt.Errorf("the response has %d sites, expected %d", len(list.Sites), len(siteIDs))
	}
	for index := range list.Sites {
		for data := &list.Sites[index]; data.NextPageToken != ""; {
			next, err := api.ListMeterData(ctx, []string{data.SiteID}, data.NextPageToken)
			if err != nil {
				return nil, err
			}
			next.Sites[0].Runs = append(data.Runs, next.Sites[0].Runs...)
			*data = next.Sites[0]
		}
	}
	return list.Sites, nil
}

// readMeterDataBySite is readMeterData for a release without GET /v1/meter-data. Each reading is a run of its own.
func readMeterDataBySite(ctx context.Context, api *client.Client, siteIDs []string) ([]client.MeterData, error) {
	stored := make([]client.MeterData, len(siteIDs))
	for index, siteID := range siteIDs {
		data := &stored[index]
		data.SiteID = siteID
		for query, hasMore := (client.ReadingQuery{}), true; hasMore; hasMore = query.PageToken != "" {
			page, err := api.ListReadings(ctx, siteID, query)
			if err != nil {
				return nil, fmt.Errorf("list readings of site %s: %w", siteID, err)
			}
			for _, reading := range page.Readings {
				data.Runs = append(data.Runs, client.MeterRun{
					BootID: reading.BootID, FirstSequence: reading.Sequence, MeterEpoch: reading.MeterEpoch,
					Charge:  []client.WattHours{reading.Charge},
					Charged: []client.WattHours{reading.Charged}, Discharged: []client.WattHours{reading.Discharged},
				})
			}
			query.PageToken = page.NextPageToken
		}
		energy, err := api.GetSiteEnergy(ctx, siteID, time.Time{}, time.Time{})
		if err != nil {
			return nil, fmt.Errorf("get energy of site %s: %w", siteID, err)
		}
		if energy.Lifetime != nil {
			data.Lifetime.Charged = energy.Lifetime.Charged - energy.AcrossRestarts.Charged
			data.Lifetime.Discharged = energy.Lifetime.Discharged - energy.AcrossRestarts.Discharged
		}
	}
	return stored, nil
}

func (r *readBack) recordMeterData(data *client.MeterData) {
	now := clock.Now()
	for _, run := range data.Runs {
		r.recorder.Append(history.Record{Time: now, Site: data.SiteID, StoredRun: new(history.StoredRun(run))})
	}
	stored := &history.Stored{Totals: new(history.EnergyTotals(data.Lifetime))}
	r.recorder.Append(history.Record{Time: now, Site: data.SiteID, Stored: stored})
}

// readMissingStatuses reads the sites without a live status again: one that has just moved shows none until its clock is
// known. A live status precedes the commit of its reading, so it then waits for lease.ReportInterval.
func (r *readBack) readMissingStatuses(ctx context.Context, sites []client.Site) error {
	var delay time.Duration
	for index := range sites {
		if site := &sites[index]; site.Reading == nil && !r.isDecommissioned(site) {
			newest, err := r.voters[0].Client.GetSite(ctx, site.ID)
			if err != nil {
				return fmt.Errorf("get site %s, which had no live status: %w", site.ID, err)
			}
			if site.Reading = newest.Reading; site.Reading != nil {
				delay = lease.ReportInterval
			}
		}
	}
	time.Sleep(delay)
	return nil
}

func (r *readBack) isDecommissioned(site *client.Site) bool {
	return r.revoked[site.ID] || site.Lease == client.LeaseRetired
}

// checkDrained requires every reading of a site's current boot up to its live status, unless the site was
// decommissioned. A backlog is sent oldest first, so the readings of earlier boots precede those.
func (r *readBack) checkDrained(site *client.Site, runs []client.MeterRun) error {
	if r.isDecommissioned(site) {
		return nil
	}
	live := site.Reading
	if live == nil {
		return fmt.Errorf("site %s has no live status", site.ID)
	}
	var storedCount uint64
	for _, run := range runs {
		if run.BootID == live.BootID && run.FirstSequence <= live.Sequence {
			storedCount += min(uint64(len(run.Charge)), live.Sequence-run.FirstSequence+1)
		}
	}
	if storedCount < live.Sequence {
		return fmt.Errorf("site %s: %d of the %d readings of its current boot are stored",
			site.ID, storedCount, live.Sequence)
	}
	return nil
}
