package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/protocol/units"
)

func TestTokenBucketDecidesLikeARateLimiter(t *testing.T) {
	var bucket tokenBucket
	reference, random := rate.NewLimiter(backlogRate, backlogBurst), rand.New(rand.NewPCG(1, 2))
	now, counts := units.Instant(time.Hour), map[bool]int{}
	for index := range 10_000 {
		now = now.Add(time.Duration(random.Int64N(int64(1+index/100%2*3) * int64(time.Second) / 2)))
		expected := reference.AllowN(time.Unix(0, int64(now)), 1)
		require.Equal(t, expected, bucket.takeToken(now, backlogRate, backlogBurst), "request %d", index)
		counts[expected]++
	}
	require.Len(t, counts, 2)
}
