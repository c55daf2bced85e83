package api

import (
	"bytes"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// deadlineRecorder records the size of the body at each new write deadline.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	offsets []int
}

func (r *deadlineRecorder) SetWriteDeadline(time.Time) error {
	r.offsets = append(r.offsets, r.Body.Len())
	return nil
}

func TestLargeWriteOfABackupRenewsItsDeadline(t *testing.T) {
	recorder, data := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, bytes.Repeat([]byte("abc"), 200<<10)
	byteCount, err := (&streamingWriter{ResponseWriter: recorder}).Write(data)
	require.NoError(t, err)
	require.Len(t, data, byteCount)
	require.Equal(t, data, recorder.Body.Bytes())
	require.Equal(t, []int{0, 256 << 10, 512 << 10}, recorder.offsets)
}
