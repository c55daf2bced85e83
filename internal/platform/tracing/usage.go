package tracing

import (
	"bytes"
	"os"
	"runtime/metrics"
	"strconv"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/history"
)

// tickMicroseconds is the unit of /proc/stat.
const tickMicroseconds = 10_000

// statColumns maps the columns of a core's line in /proc/stat.
var statColumns = [...]history.Resource{
	history.CoreUser, history.CoreUser, history.CoreSystem, history.CoreIdle, history.CoreIOWait,
	history.CoreInterrupt, history.CoreInterrupt, history.CoreSteal,
}

// usageMeter converts cumulative counters to differences. A counter that the kernel lacks stays zero.
type usageMeter struct {
	cores    unix.CPUSet
	previous history.TraceUsage
	buffer   []byte
}

func newUsageMeter() *usageMeter {
	meter := &usageMeter{buffer: make([]byte, 16<<10)}
	_ = unix.SchedGetaffinity(0, &meter.cores)
	meter.measureUsage()
	return meter
}

// measureUsage returns the use since the previous call.
func (m *usageMeter) measureUsage() (usage history.TraceUsage) {
	var totals history.TraceUsage
	var process unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &process)
	totals[history.ProcessUser], totals[history.ProcessSystem] = process.Utime.Nano()/1000, process.Stime.Nano()/1000
	totals[history.ProcessRunQueue] = m.sumRunQueueNanoseconds() / 1000
	samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(samples)
	totals[history.ProcessGC] = int64(samples[0].Value.Float64() * 1e6)
	addCoreTimes(&totals, m.readFile("/proc/stat"), &m.cores)
	for resource := range usage {
		usage[resource] = max(totals[resource]-m.previous[resource], 0) // A thread may have exited.
	}
	m.previous = totals
	return usage
}

// readFile returns the start of a file in /proc. The result is valid until the next call.
func (m *usageMeter) readFile(path string) []byte {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	count, _ := unix.Read(descriptor, m.buffer)
	return m.buffer[:max(count, 0)]
}

func (m *usageMeter) sumRunQueueNanoseconds() (sum int64) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if fields := bytes.Fields(m.readFile("/proc/self/task/" + thread.Name() + "/schedstat")); len(fields) > 1 {
			sum += parseCounter(fields[1])
		}
	}
	return sum
}

// addCoreTimes adds the lines of stat, which is the content of /proc/stat, that describe one of cores.
func addCoreTimes(totals *history.TraceUsage, stat []byte, cores *unix.CPUSet) {
	for line := range bytes.Lines(stat) {
		rest, isCore := bytes.CutPrefix(line, []byte("cpu"))
		if !isCore {
			return
		}
		name, rest, _ := bytes.Cut(rest, []byte(" "))
		if len(name) == 0 || !cores.IsSet(int(parseCounter(name))) {
			continue
		}
		fields := bytes.Fields(rest)
		for column, field := range fields[:min(len(fields), len(statColumns))] {
			totals[statColumns[column]] += parseCounter(field) * tickMicroseconds
		}
	}
}

func parseCounter(field []byte) int64 {
	value, _ := strconv.ParseInt(string(field), 10, 64)
	return value
}
