package tracing

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/history"
)

type traceList []*history.Trace

func (l *traceList) Append(record history.Record) {
	if record.Trace != nil {
		*l = append(*l, record.Trace)
	}
}

func TestProcessIsNotTracedByDefault(t *testing.T) {
	t.Setenv(FileVariable, "")
	stop, err := Start(history.Trace{})
	require.NoError(t, err)
	require.Zero(t, ReadTime())
	require.NoError(t, stop())
}

func TestOperatorProfileInTheEnvironmentDoesNotPreventTracing(t *testing.T) {
	t.Setenv(FileVariable, filepath.Join(t.TempDir(), "trace.jsonl"))
	t.Setenv("ZEPHRA_PROFILE", "cluster/operator.yaml")
	stop, err := Start(history.Trace{})
	require.NoError(t, err)
	require.NoError(t, stop())
}

func TestStopWritesTheLastSpans(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	t.Setenv(FileVariable, path)
	stop, err := Start(history.Trace{NodeID: 7})
	require.NoError(t, err)
	expected := history.Span{Kind: history.SpanPlan, Start: ReadTime(), End: ReadTime(), Index: 12}
	RecordSpan(expected)
	require.NoError(t, stop())

	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var traces traceList
	require.NoError(t, history.Decode(file, &traces))
	var spans []history.Span
	for _, trace := range traces {
		require.Equal(t, 7, trace.NodeID)
		spans = append(spans, trace.Spans...)
	}
	require.Contains(t, spans, expected)
}

func TestProfilerWritesEachKind(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "profiles")
	profiles, err := startProfiler("cpu,heap,stalls", filepath.Join(directory, "node-1"))
	require.NoError(t, err)
	profiles.stalls <- struct{}{}
	require.NoError(t, profiles.stop())
	for _, pattern := range []string{"node-1-*.cpu.pprof", "node-1-*.heap.pprof", "node-1-*.trace"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.Len(t, paths, 1, pattern)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NotEmpty(t, content)
	}
}

func TestUnknownProfileKindIsRefused(t *testing.T) {
	require.EqualError(t, CheckProfileKinds("cpu,disk"), `profile kind is "disk", expected one of cpu, heap, stalls`)
}

func TestCoreTimesCoverOnlyThePermittedCores(t *testing.T) {
	const stat = "cpu  99 99 99 99 99 99 99 99 0 0\ncpu0 50 50 50 50 50 50 50 50 0 0\ncpu1 1 2 4 8 16 32 64 128 9 9\n" +
		"intr 5\n"
	var cores unix.CPUSet
	cores.Set(1)
	var actual history.TraceUsage
	addCoreTimes(&actual, []byte(stat), &cores)
	require.Equal(t, history.TraceUsage{
		history.CoreUser: 30_000, history.CoreSystem: 40_000, history.CoreIdle: 80_000, history.CoreIOWait: 160_000,
		history.CoreInterrupt: 960_000, history.CoreSteal: 1_280_000,
	}, actual)
}
