package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestSettlementTimeoutNamesAPeriodThatIsServed(t *testing.T) {
	var failure *client.Error
	require.ErrorAs(t, convertSettlementError(fmt.Errorf("meter: %w", context.DeadlineExceeded)), &failure)
	require.Equal(t, client.CodeTimeout, failure.Code)
	require.Contains(t, failure.Reason, "before the running 5-minute interval")
}
