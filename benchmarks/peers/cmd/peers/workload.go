package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"peers/internal/wire"
)

const replicaCount = 3

// order holds one expected value per site: an 8-byte version and 56 random bytes.
type order struct {
	version      uint64
	values       [][]byte
	startTime    time.Time
	latencies    []atomic.Int64
	pendingCount atomic.Int64
	done         chan struct{}
}

type reportSender func(report []byte) error

type workload struct {
	// submitOrder returns once the system acknowledges all values as durable.
	submitOrder func(ctx context.Context, values [][]byte) error
	// orders maps the version of each incomplete order to its *order.
	orders      sync.Map
	lastVersion atomic.Uint64

	mismatchCount, duplicateCount, staleCount, retryCount atomic.Int64
	reportCount, reportErrorCount                         atomic.Int64
}

func (w *workload) recordReceipt(siteIndex int, value []byte, receiptTime time.Time) {
	if len(value) != wire.ValueSize {
		w.mismatchCount.Add(1)
		return
	}
	entry, _ := w.orders.Load(binary.BigEndian.Uint64(value))
	switch current, isIncomplete := entry.(*order); {
	case !isIncomplete:
		w.staleCount.Add(1)
	case !bytes.Equal(value, current.values[siteIndex]):
		w.mismatchCount.Add(1)
	case !current.latencies[siteIndex].CompareAndSwap(0, int64(receiptTime.Sub(current.startTime))):
		w.duplicateCount.Add(1)
	case current.pendingCount.Add(-1) == 0:
		close(current.done)
	}
}

// runOrder returns the latency of each site that received its value within -order-timeout.
// If leader is not nil, it receives SIGKILL immediately before the order starts.
func (w *workload) runOrder(leader *os.Process) (latencies []time.Duration) {
	current := &order{
		version:   w.lastVersion.Add(1),
		latencies: make([]atomic.Int64, *siteCount),
		done:      make(chan struct{}),
	}
	buffer := make([]byte, *siteCount*wire.ValueSize)
	rand.Read(buffer)
	for value := range slices.Chunk(buffer, wire.ValueSize) {
		binary.BigEndian.PutUint64(value, current.version)
		current.values = append(current.values, value)
	}
	current.pendingCount.Store(int64(*siteCount))
	ctx, cancel := context.WithTimeout(context.Background(), *orderTimeout)
	defer cancel()
	if leader != nil {
		exitOnError(leader.Kill())
	}
	current.startTime = time.Now()
	w.orders.Store(current.version, current)
	defer w.orders.Delete(current.version)
	err := w.submitOrder(ctx, current.values)
	select {
	case <-current.done:
	case <-ctx.Done():
	}
	if missingCount := current.pendingCount.Load(); err != nil || missingCount > 0 {
		fmt.Printf("INCOMPLETE version=%d missing=%d error=%v\n", current.version, missingCount, err)
	}
	for siteIndex := range current.latencies {
		if latency := current.latencies[siteIndex].Load(); latency != 0 {
			latencies = append(latencies, time.Duration(latency))
		}
	}
	return latencies
}

// submitBatches calls submitBatch concurrently for each range [start, end) and retries failures until ctx expires.
func (w *workload) submitBatches(
	ctx context.Context,
	submitBatch func(ctx context.Context, start, end int) error,
) error {
	var group sync.WaitGroup
	for start := 0; start < *siteCount; start += *batchSize {
		group.Go(func() {
			for ctx.Err() == nil {
				attemptContext, cancel := context.WithTimeout(ctx, *retryTimeout)
				err := submitBatch(attemptContext, start, min(start+*batchSize, *siteCount))
				cancel()
				if err == nil {
					return
				}
				w.retryCount.Add(1)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	group.Wait()
	return ctx.Err()
}

func connectSites(connectSite func(siteIndex int) reportSender) []reportSender {
	const concurrency = 256
	senders := make([]reportSender, *siteCount)
	var group sync.WaitGroup
	for offset := range concurrency {
		group.Go(func() {
			for siteIndex := offset; siteIndex < *siteCount; siteIndex += concurrency {
				senders[siteIndex] = connectSite(siteIndex)
			}
		})
	}
	group.Wait()
	return senders
}

// startReports sends one report per site every wire.ReportInterval, with uniformly distributed phases.
func (w *workload) startReports(senders []reportSender) {
	for siteIndex, sendReport := range senders {
		go func() {
			time.Sleep(wire.ReportInterval * time.Duration(siteIndex) / time.Duration(len(senders)))
			ticker := time.NewTicker(wire.ReportInterval)
			for range *runTimeout / wire.ReportInterval {
				report := make([]byte, wire.ReportSize)
				rand.Read(report)
				if sendReport(report) == nil {
					w.reportCount.Add(1)
				} else {
					w.reportErrorCount.Add(1)
				}
				<-ticker.C
			}
		}()
	}
	time.Sleep(wire.ReportInterval)
}

func formatPercentiles(samples []time.Duration) string {
	if len(samples) == 0 {
		return "samples=0"
	}
	slices.Sort(samples)
	getMilliseconds := func(percent int) float64 { return samples[(len(samples)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf(
		"samples=%d p50=%.2fms p99=%.2fms max=%.2fms",
		len(samples),
		getMilliseconds(50),
		getMilliseconds(99),
		getMilliseconds(100),
	)
}

func (w *workload) printCounters() {
	fmt.Printf(
		"counters mismatches=%d duplicates=%d stale=%d retries=%d report_errors=%d\n",
		w.mismatchCount.Load(),
		w.duplicateCount.Load(),
		w.staleCount.Load(),
		w.retryCount.Load(),
		w.reportErrorCount.Load(),
	)
}

// measureOrders runs one warm-up order and then -orders measured orders.
func (w *workload) measureOrders(servers ...*os.Process) {
	fmt.Println("warmup", formatPercentiles(w.runOrder(nil)))
	time.Sleep(500 * time.Millisecond)
	generator, err := os.FindProcess(os.Getpid())
	exitOnError(err)
	startTime, startReportCount := time.Now(), w.reportCount.Load()
	serverCPU, generatorCPU := readCPUTime(servers...), readCPUTime(generator)
	latencies := make([][]time.Duration, *orderCount)
	var group sync.WaitGroup
	for index := range latencies {
		group.Go(func() { latencies[index] = w.runOrder(nil) })
		time.Sleep(*orderInterval)
	}
	group.Wait()
	samples := slices.Concat(latencies...)
	seconds := time.Since(startTime).Seconds()
	var rssMiB []int
	for _, server := range servers {
		rssMiB = append(rssMiB, readProcField(server, "status", "VmRSS")/1024)
	}
	fmt.Printf(
		"orders %s missing=%d orders_per_second=%.2f\n",
		formatPercentiles(samples),
		*orderCount**siteCount-len(samples),
		float64(*orderCount)/seconds,
	)
	fmt.Printf("resources server_cores=%.3f server_rss_mib=%v generator_cores=%.2f generator_reports_per_second=%.0f\n",
		(readCPUTime(servers...)-serverCPU).Seconds()/seconds, rssMiB,
		(readCPUTime(generator)-generatorCPU).Seconds()/seconds, float64(w.reportCount.Load()-startReportCount)/seconds)
	w.printCounters()
}

// measureFailovers kills the leader before an order, and restarts it afterwards.
// findLeader must block until all replicas are up to date.
func (w *workload) measureFailovers(servers []*os.Process, findLeader func() int, startReplica func(replicaIndex int)) {
	for trialIndex := range *failoverCount {
		leaderIndex := findLeader()
		fmt.Printf("failover leader=%d %s\n", leaderIndex, formatPercentiles(w.runOrder(servers[leaderIndex])))
		if trialIndex == *failoverCount-1 {
			w.printCounters()
			return
		}
		_, _ = servers[leaderIndex].Wait()
		startReplica(leaderIndex)
		findLeader()
		time.Sleep(3 * time.Second)
	}
}
