package units

import "math/bits"

// ReduceProportionally scales nonnegative amounts down to a sum of at most limit, and returns their sum.
func ReduceProportionally[T ~int64](amounts []T, limit T) (sum T) {
	for _, amount := range amounts {
		sum += amount
	}
	if sum <= limit || sum == 0 {
		return sum
	}
	ScaleProportionally(amounts, sum, max(limit, 0))
	return max(limit, 0)
}

// ScaleProportionally scales amounts by target/sum in 128-bit arithmetic. Each division's remainder carries into the
// next, so the new sum is exactly target and each element is within 1 of its exact value.
func ScaleProportionally[T ~int64](amounts []T, sum, target T) {
	var quotient, remainder uint64
	for index, amount := range amounts {
		high, low := bits.Mul64(uint64(amount), uint64(target))
		low, carry := bits.Add64(low, remainder, 0)
		quotient, remainder = bits.Div64(high+carry, low, uint64(sum))
		amounts[index] = T(quotient)
	}
}
