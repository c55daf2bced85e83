package units

import "strconv"

// FormatMoney returns amount with two decimals. An amount that rounds to zero has no sign.
func FormatMoney(amount float64) string {
	if text := strconv.FormatFloat(amount, 'f', 2, 64); text != "-0.00" {
		return text
	}
	return "0.00"
}
