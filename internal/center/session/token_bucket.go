package session

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// tokenBucket limits a rate by the generic cell rate algorithm. It takes 8 bytes, where a rate.Limiter takes 80 and a
// cache miss. The zero value is full.
type tokenBucket struct{ fullAt units.Instant }

// takeToken reports whether a bucket of burst tokens, which gains rate tokens a second, has one at now.
func (b *tokenBucket) takeToken(now units.Instant, rate, burst int) bool {
	interval := time.Second / time.Duration(rate)
	fullAt := max(b.fullAt, now).Add(interval)
	if fullAt.Sub(now) > time.Duration(burst)*interval {
		return false
	}
	b.fullAt = fullAt
	return true
}
