package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadShedsOnlyReadsAndReserveChanges(t *testing.T) {
	const requestCount = 1000
	for _, test := range []struct {
		method, path string
		isShed       bool
	}{
		{http.MethodGet, "/v1/fleet", true},
		{http.MethodPost, clientReservesPath, true},
		{http.MethodPost, "/v1/orders", false},
		{http.MethodGet, clusterPath, false},
		{http.MethodGet, ownTokenPath, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var servedCount atomic.Int64
			var isOverloaded atomic.Bool
			shedder := newLoadShedder(isOverloaded.Load)
			serve := func(writer http.ResponseWriter) {
				request := httptest.NewRequest(test.method, test.path, nil)
				if failure := shedder.admitRequest(request); failure != nil {
					writeError(writer, failure)
				} else if test.path == clientReservesPath && request.Header.Get(headerShed) != "" {
					writeError(writer, newShedRefusal()) // As the leader does for a lowering.
				} else {
					servedCount.Add(1)
				}
			}
			sendRequests := func() (responses []*httptest.ResponseRecorder) {
				servedCount.Store(0)
				for range requestCount {
					response := httptest.NewRecorder()
					responses = append(responses, response)
					go serve(response)
					synctest.Wait()
				}
				return responses
			}
			sendRequests()
			require.EqualValues(t, requestCount, servedCount.Load(), "%s without an overload", test.path)

			isOverloaded.Store(true)
			responses := sendRequests()
			if !test.isShed {
				require.EqualValues(t, requestCount, servedCount.Load(), test.path)
				return
			}
			time.Sleep(requestTimeout)
			synctest.Wait()
			require.InDelta(t, int(maxShedWait/shedInterval), servedCount.Load(), 1, test.path)
			last := responses[requestCount-1]
			require.Equal(t, http.StatusServiceUnavailable, last.Code)
			require.Contains(t, last.Body.String(), "the center is behind")

			sendRequests()
			isOverloaded.Store(false)
			time.Sleep(shedHalfLife)
			require.Less(t, servedCount.Load(), int64(20), "%s just after the overload", test.path)
			time.Sleep(maxHalvingCount * shedHalfLife)
			synctest.Wait()
			require.EqualValues(t, requestCount, servedCount.Load(), "%s after the overload", test.path)
		})
	}
}

func TestOverloadRefusesNoRaiseOfAClientReserve(t *testing.T) {
	const requestCount = 200
	const body = `{"reserves": [{"site_id": "a", "expected_reserve_wh": 1000, "client_reserve_wh": 2000}]}`
	var refusedCount atomic.Int64
	synctest.Test(t, func(*testing.T) {
		shedder := newLoadShedder(func() bool { return true })
		for range requestCount {
			go func() {
				request := httptest.NewRequest(http.MethodPost, clientReservesPath, strings.NewReader(body))
				if shedder.admitRequest(request) != nil {
					refusedCount.Add(1)
				}
			}()
		}
		time.Sleep(requestTimeout)
	})
	require.Zero(t, refusedCount.Load(), "refused raises")
}

func TestAlarmsAndStatusDoNotWaitBehindOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shedder := newLoadShedder(func() bool { return true })
		admitRead := func(path string) bool {
			return shedder.admitRequest(httptest.NewRequest(http.MethodGet, path, nil)) == nil
		}
		for range 1000 {
			go admitRead("/v1/sites/site-1")
		}
		synctest.Wait()
		start := time.Now()
		areAdmitted := admitRead("/v1/alarms") && admitRead("/v1/fleet")
		elapsed := time.Since(start)
		time.Sleep(2 * maxShedWait)
		require.Zero(t, elapsed, "wait")
		require.True(t, areAdmitted)
	})
}
