package main

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestServeBatteryAppliesItsFlags(t *testing.T) {
	address, result := loopbacktest.ReserveAddress(t), make(chan error, 1)
	command := newRootCommand(
		[]string{
			"serve-battery",
			"--listen",
			address,
			"--capacity-wh",
			"1000000",
			"--initial-charge-wh",
			"503000",
			"--soc-scale-factor",
			"0",
		},
	)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- command.ExecuteContext(ctx) }()
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		driver, err := sunspec.Open(siteconfig.SunSpec{Address: address}, clock.Now, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer driver.Close()
		sample, err := driver.ReadSample()
		require.NoError(t, err)
		require.EqualValues(t, 500_000, sample.Charge)
	}, time.Minute, 10*time.Millisecond)
	cancel()
	require.NoError(t, <-result)
}
