package runner

import (
	"context"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/load"
	"zephra.example/zephra/internal/simulation/relay"
)

// measureSiteTraffic sets run.SiteTrafficBytes to what the packet relay receives from now until run.End.
func measureSiteTraffic(ctx context.Context, run *history.Run) error {
	startBytes, err := relay.CountPacketBytes()
	if err != nil || !load.SleepUntil(ctx, run.End) {
		return err
	}
	endBytes, err := relay.CountPacketBytes()
	run.SiteTrafficBytes = endBytes - startBytes
	return err
}
