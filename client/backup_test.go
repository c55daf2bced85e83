package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackupWaitsUntilAVoterHasCaughtUp(t *testing.T) {
	for refusalCount, timeout := range map[int64]time.Duration{2: time.Minute, 1000: 100 * time.Millisecond} {
		var attemptCount atomic.Int64
		api, _ := startNodes(t, timeout, func(writer http.ResponseWriter, _ *http.Request) {
			body := "archive"
			if attemptCount.Add(1) <= refusalCount {
				writer.WriteHeader(http.StatusServiceUnavailable)
				body = `{"outcome":"refused","code":"no_quorum","reason":"node 1 has not caught up"}`
			}
			_, _ = io.WriteString(writer, body)
		})
		var archive strings.Builder
		if err := api.WriteBackup(t.Context(), &archive); refusalCount == 2 {
			require.NoError(t, err)
			require.Equal(t, "archive", archive.String())
		} else {
			require.ErrorContains(t, err, "has not caught up")
		}
	}
}
