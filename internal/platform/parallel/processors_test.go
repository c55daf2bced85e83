package parallel

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareProcessorsAreNoCores(t *testing.T) {
	expected := CountCores()
	defer AddSpareProcessors(0)
	for range 2 { // A node that restarts after corruption calls it again.
		AddSpareProcessors(2)
		require.Equal(t, expected+2, runtime.GOMAXPROCS(0))
		require.Equal(t, expected, CountCores())
	}
}
