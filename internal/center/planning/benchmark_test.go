package planning

import (
	"bytes"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// bufferConn returns what was written to it.
type bufferConn struct {
	net.Conn
	buffer bytes.Buffer
}

func (c *bufferConn) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (c *bufferConn) Write(data []byte) (int, error) { return c.buffer.Write(data) }
func (c *bufferConn) SetDeadline(time.Time) error    { return nil }

func measureLiveBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkBlock reports the costs of each step for one site with a month of noisy load. Run it with -cpu 1.
func BenchmarkBlock(b *testing.B) {
	inputs := economicstest.NewInputs(blockSize)
	readUsage := func(site units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) ([]telemetry.IntervalUsage, error) {
		random := rand.New(rand.NewPCG(uint64(site), 0))
		return economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
			return 50 + int64(site%300) + 10*int64(start.Hour()) + random.Int64N(40), 0
		})(site, period, nil)
	}
	var replanner economics.Replanner
	computePlans := func() []round.SitePlan {
		plans, err := replanner.ComputePlans(b.Context(), inputs, readUsage)
		require.NoError(b, err)
		return plans
	}
	bytesBefore := measureLiveBytes()
	computePlans()
	historyBytes := measureLiveBytes() - bytesBefore

	plans := computePlans()
	planBytes := measureLiveBytes() - bytesBefore - historyBytes
	runtime.KeepAlive(plans)

	var planning, sending, receiving time.Duration
	var sentBytes int
	for b.Loop() {
		connection := &bufferConn{}
		stream, startedAt := newMessageStream(connection), time.Now()
		plans := computePlans()
		planning, startedAt = planning+time.Since(startedAt), time.Now()
		require.NoError(b, stream.sendMessage(reply{Plans: plans}, 0))
		sending, sentBytes, startedAt = sending+time.Since(startedAt), connection.buffer.Len(), time.Now()
		var answer reply
		require.NoError(b, stream.decoder.Decode(&answer))
		receiving += time.Since(startedAt)
	}
	for name, duration := range map[string]time.Duration{"plan": planning, "send": sending, "receive": receiving} {
		b.ReportMetric(float64(duration.Microseconds())/float64(b.N*blockSize), name+"-µs/site")
	}
	b.ReportMetric(float64(sentBytes)/blockSize, "sent-B/site")
	b.ReportMetric(planBytes/blockSize, "plan-B/site")
	b.ReportMetric(historyBytes/blockSize, "history-B/site")
}
