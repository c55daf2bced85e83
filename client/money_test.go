package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestAmountThatRoundsToZeroHasNoSign(t *testing.T) {
	row := client.SettlementRow{}
	row.ContractAmount, row.ImbalanceAmount, row.Revenue = -0.004, -0.006, 0.004
	text := fmt.Sprint(client.SettlementReport{Rows: []client.SettlementRow{row}}.ListRows())
	require.Contains(t, text, " 0.00 -0.01 0.00 ")
}
