package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// newBodyRequest returns a request whose body has size bytes, and a reader that shows how many are unread.
func newBodyRequest(size int, isLengthDeclared bool) (*http.Request, *bytes.Reader) {
	content := bytes.NewReader(make([]byte, size))
	request := httptest.NewRequest(http.MethodPost, "/", content)
	if !isLengthDeclared {
		request.ContentLength = -1
	}
	return request, content
}

func TestBodyAtEachClassBoundaryIsReadAndReleased(t *testing.T) {
	admission := newBodyAdmission()
	for _, size := range []int{
		0, maxSmallBodySize, maxSmallBodySize + 1, maxMediumBodySize, maxMediumBodySize + 1, maxBodySize,
	} {
		for _, isLengthDeclared := range []bool{true, false} {
			request, _ := newBodyRequest(size, isLengthDeclared)
			var body requestBody
			require.Nil(t, admission.readBody(request, maxBodySize, &body))
			require.Equal(t, size, body.Len())
			body.releaseMemory()
		}
	}
	require.True(t, admission[1].budget.TryAcquire(mediumBodyBudget))
	require.True(t, admission[2].budget.TryAcquire(maxBodySize))
}

func TestBodyAboveItsLimitIsRefusedWithoutReadingTheExcess(t *testing.T) {
	for isLengthDeclared, expectedUnreadSize := range map[bool]int{true: 2000, false: 999} {
		request, content := newBodyRequest(2000, isLengthDeclared)
		require.ErrorContains(t, newBodyAdmission().readBody(request, 1000, new(requestBody)), "exceeds 1000 bytes")
		require.Equal(t, expectedUnreadSize, content.Len())
	}
}

func TestFullBudgetRefusesOnlyBodiesOfItsClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := newBodyAdmission()
		var first requestBody
		request, _ := newBodyRequest(maxBodySize, true)
		require.Nil(t, admission.readBody(request, maxBodySize, &first))
		for _, size := range []int{maxSmallBodySize, maxMediumBodySize} {
			request, _ = newBodyRequest(size, false)
			require.Nil(t, admission.readBody(request, maxBodySize, new(requestBody)))
		}
		time.Sleep(admissionTimeout) // This is the processing time of the first request.
		first.isRefused = true
		first.releaseMemory()

		request, content := newBodyRequest(maxMediumBodySize+1, true)
		require.Equal(t, client.CodeOverloaded, admission.readBody(request, maxBodySize, new(requestBody)).Code)
		require.Equal(t, maxMediumBodySize+1, content.Len())
		time.Sleep((refusalDelayFactor - 1) * admissionTimeout)
		require.Nil(t, admission.readBody(request, maxBodySize, new(requestBody)))
	})
}

func TestNestedArraysCountTowardOneTokenLimit(t *testing.T) {
	row := "[" + strings.Repeat("0,", maxElementCount-1) + "0],"
	body := "[" + strings.Repeat(row, maxTokenCount/maxElementCount) + "0]"
	require.ErrorContains(t, unmarshalBody([]byte(body), new(any)), "JSON tokens")
}
