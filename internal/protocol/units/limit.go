package units

// LimitAmount returns the value between zero and limit that is nearest to amount. limit may have either sign.
func LimitAmount[T ~int64](amount, limit T) T { return min(max(amount, min(limit, 0)), max(limit, 0)) }
