package synthetic

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/hugepages"
	"zephra.example/zephra/internal/protocol/units"
)

// maxShardSize is the most sites that share one goroutine.
const maxShardSize = 12_000

// These equal the periods and rates of package siteserver on an idle node.
const (
	pollInterval      = 10 * time.Millisecond
	handoversPerPoll  = 32
	sweepInterval     = time.Second
	handshakeInterval = pollInterval / 20
	maxHandshakeWait  = 8 * time.Second
)

// Serve replaces the site listener of a gateway. It runs the sites of config on table until ctx ends.
func Serve(ctx context.Context, config *Config, table *session.Table) (err error) {
	controlFile, err := os.Open(config.ControlFile)
	if err != nil {
		return err
	}
	defer controlFile.Close()
	writer, err := history.OpenWriter(config.HistoryFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()

	group, ctx := errgroup.WithContext(ctx)
	go hugepages.CollapseHeap(ctx)
	shardCount := len(config.Sites)/maxShardSize + 1
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), shardCount+1)) // Idle processors spin, and mark the heap at once.
	var shards []*shard
	for sites := range slices.Chunk(config.Sites, len(config.Sites)/shardCount+1) {
		added := newShard(config, table, controlFile, writer)
		added.handshakeInterval = time.Duration(shardCount) * handshakeInterval
		shards = append(shards, added)
		group.Go(func() error { return added.run(ctx, sites) })
	}
	polledAt := clock.Now()
	isBehind := func(running *shard) bool { return units.Instant(running.readThrough.Load()) < polledAt }
	for ticks := time.Tick(pollInterval); ctx.Err() == nil && writer.Err() == nil; <-ticks {
		table.HandOverSites(clock.Now(), handoversPerPoll)
		// As in package siteserver, a poll ends when all that preceded it is processed. A lag thus counts as a stall.
		if !slices.ContainsFunc(shards, isBehind) {
			table.DetectTimeouts(polledAt)
			polledAt = clock.Now()
		}
	}
	group.Go(writer.Err)
	return group.Wait()
}
