package api

import (
	"context"
	"math"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/storage/telemetry"
)

// maxMeterDataReadings bounds the readings in one response. The requested sites share it equally.
const maxMeterDataReadings = 100_000

type meterDataInput struct {
	SiteIDs   []string `query:"site,explode" required:"true" minItems:"1" maxItems:"100" doc:"Repeat it for each site."`
	PageToken string   `query:"page_token" maxLength:"256" doc:"next_page_token of the one requested site."`
}

func (s *Server) listMeterData(ctx context.Context, input *meterDataInput) (list client.MeterDataList, err error) {
	siteCount := len(input.SiteIDs)
	if input.PageToken != "" && siteCount != 1 {
		return list, newFinalRefusal(client.CodeInvalid, "page_token requires 1 site, actual %d", siteCount)
	}
	queries, err := readAppliedView(s.backend, func(view *round.View) (queries []telemetry.ReadingQuery, err error) {
		for _, siteID := range input.SiteIDs {
			index, err := (&SitePath{SiteID: siteID}).findSite(view)
			if err != nil {
				return nil, err
			}
			queries = append(queries, telemetry.ReadingQuery{
				Site: index, Range: telemetry.TimeRange{ToUnixMilli: math.MaxInt64}, Cursor: input.PageToken,
				Limit: min(maxMeterDataReadings/siteCount, telemetry.MaxPageSize),
			})
		}
		return queries, nil
	})
	if err != nil {
		return list, err
	}
	err = s.telemetry.VisitSitePages(ctx, queries, func(page telemetry.ReadingPage, summary telemetry.SiteSummary) {
		list.Sites = append(list.Sites, client.MeterData{
			SiteID: input.SiteIDs[len(list.Sites)], Runs: groupMeterRuns(page.Readings),
			Lifetime: client.Energy(summary.Lifetime), NextPageToken: page.NextCursor,
		})
	})
	if err != nil {
		return list, convertBackendError(err)
	}
	return list, nil
}

func groupMeterRuns(readings []telemetry.Reading) []client.MeterRun {
	runs := []client.MeterRun{}
	for index := range readings {
		reading, previous := &readings[index], &readings[max(index-1, 0)]
		if reading.BootID != previous.BootID || reading.MeterEpoch != previous.MeterEpoch ||
			reading.Sequence != previous.Sequence+1 {
			runs = append(runs, client.MeterRun{
				BootID: uint64(reading.BootID), FirstSequence: reading.Sequence, MeterEpoch: reading.MeterEpoch,
			})
		}
		run := &runs[len(runs)-1]
		run.Charge = append(run.Charge, reading.Charge)
		run.Charged = append(run.Charged, reading.Charged)
		run.Discharged = append(run.Discharged, reading.Discharged)
	}
	return runs
}
