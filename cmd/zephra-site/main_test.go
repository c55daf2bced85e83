package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestUnconfirmedReadingsSurviveSIGKILL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 20)
	f.setDropping(true)
	process := f.startProcess()
	f.waitForStatuses("has sent 4 readings", func(status wire.Status) bool { return status.Anchor.Sequence >= 4 })
	require.NoError(f.t, process.Process.Kill())
	_ = process.Wait()

	data, err := os.ReadFile(filepath.Join(f.directory, f.config.HistoryFile))
	require.NoError(f.t, err)
	produced := producedReadings{}
	require.NoError(f.t, history.Decode(bytes.NewReader(data), produced))
	if len(produced) != len(f.config.Sites) {
		t.Fatalf("history has %d boots, expected %d", len(produced), len(f.config.Sites))
	}
	f.setDropping(false)
	f.startProcess()
	for bootID, lastSequence := range produced {
		// SIGKILL can fall between the record of the last reading and its spool write.
		for sequence := uint64(1); sequence < lastSequence; sequence++ {
			reading := lease.Anchor{BootID: bootID, Sequence: sequence}
			f.waitUntil(fmt.Sprintf("reading %v is stored", reading), func() bool { return f.stored[reading] })
		}
	}
}

func TestSitesLeaveNodesThatResetRefuseOrFallSilent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 20)
	f.addNode(func(net.Conn) error { return nil })
	for _, onlyMessage := range []wire.Message{&wire.Refusal{Reason: "no quorum"}, &wire.Welcome{ClusterID: 1}} {
		f.addNode(func(socket net.Conn) error {
			defer func() { <-t.Context().Done() }()
			return wire.WriteFrame(socket, onlyMessage)
		})
	}
	f.startProcess()
	f.waitForStatuses("delivers its setpoint", func(status wire.Status) bool { return status.Power == testSetpoint })
}

func TestStalledSpoolDelaysNoEnvelope(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	spoolDirectory := filepath.Join(f.directory, "north-0", "spool")
	require.NoError(f.t, os.MkdirAll(spoolDirectory, 0o700))
	// Opening a FIFO without a writer blocks, as a stalled disk does.
	require.NoError(
		f.t,
		syscall.Mkfifo(filepath.Join(spoolDirectory, fmt.Sprintf("%016x-%016x-%016x.v1", 1, 1, 1)), 0o600),
	)
	f.startProcess()
	f.waitForStatuses("is renewed while its backlog is blocked", func(status wire.Status) bool {
		firstReading := lease.Anchor{BootID: status.Anchor.BootID, Sequence: 1}
		return status.LeaseSequence >= 4 && status.Power == testSetpoint && !f.stored[firstReading]
	})
}

func TestSIGHUPInjectsFaultsAndSIGTERMExitsCleanly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	process := f.startProcess()
	f.waitForStatuses("delivers its setpoint", func(status wire.Status) bool { return status.Power == testSetpoint })
	f.config.Sites[0].ClockOffsetMillis = (2 * time.Hour).Milliseconds()
	f.config.Sites[0].Battery.Events = []siteconfig.BatteryEvent{{Action: siteconfig.ActionFail}}
	f.saveConfig()
	require.NoError(f.t, process.Process.Signal(syscall.SIGHUP))
	f.waitForStatuses("shows the clock step and the failure", func(status wire.Status) bool {
		return time.Until(time.UnixMilli(status.SiteUnixMilli)) > time.Hour && status.Flags&wire.FlagDeviceFault != 0 &&
			status.Power == 0
	})
	require.NoError(f.t, process.Process.Signal(syscall.SIGTERM))
	require.NoError(f.t, process.Wait())
}

func TestWriteToReloadFIFOInjectsFaults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	fifoPath := filepath.Join(f.directory, "reload")
	require.NoError(f.t, syscall.Mkfifo(fifoPath, 0o600))
	f.startProcess("--reload-fifo", fifoPath)
	f.waitForStatuses("delivers its setpoint", func(status wire.Status) bool { return status.Power == testSetpoint })
	f.config.Sites[0].Battery.Events = []siteconfig.BatteryEvent{{Action: siteconfig.ActionFail}}
	if err := watchFIFO(f.saveConfig(), nil); err == nil {
		t.Error("watchFIFO accepted a regular file")
	}
	require.NoError(f.t, os.WriteFile(fifoPath, []byte("\n"), 0))
	f.waitForStatuses(
		"shows the failure",
		func(status wire.Status) bool { return status.Flags&wire.FlagDeviceFault != 0 },
	)
}

// answerSOCKS answers one SOCKS5 request for an IPv4 address with replyCode.
func answerSOCKS(socket net.Conn, replyCode byte) error {
	for _, reply := range [][]byte{{5, 0}, {5, replyCode, 0, 1, 0, 0, 0, 0, 0, 0}} {
		if _, err := socket.Read(make([]byte, 64)); err != nil {
			return err
		}
		if _, err := socket.Write(reply); err != nil {
			return err
		}
	}
	return nil
}

// relaySOCKS serves one SOCKS5 request, and connects it to nodeAddress.
func relaySOCKS(socket net.Conn, nodeAddress string) error {
	if err := answerSOCKS(socket, 0); err != nil {
		return err
	}
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(socket, node)
		_ = socket.Close()
	}()
	_, err = io.Copy(node, socket)
	return errors.Join(err, node.Close())
}

func TestSetpointContinuesAfterAnyConnectionError(t *testing.T) {
	t.Parallel()
	replyCodes := map[string]byte{
		"node closes the connection": 0,
		"connection refused":         5,
		"network unreachable":        3,
	}
	for name, replyCode := range replyCodes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			var isDown, hasReturned atomic.Bool
			var statusCount atomic.Int32
			var firstStatus atomic.Pointer[wire.Status]
			f.config.Nodes = nil
			f.addNode(func(socket net.Conn) error {
				return f.serveMessages(socket, func(message wire.Message) error {
					if report, isReport := message.(*wire.Report); isReport && hasReturned.Load() {
						firstStatus.CompareAndSwap(nil, &report.Status)
					}
					// The first Status acknowledges the step, and the second follows the Receipt that confirms it.
					if _, isStatus := message.(*wire.Status); isStatus && statusCount.Add(1) == 2 {
						isDown.Store(true)
						time.AfterFunc(
							2*lease.ReportInterval+time.Second,
							func() { hasReturned.Store(true); isDown.Store(false) },
						)
					}
					if isDown.Load() {
						return io.EOF
					}
					return nil
				})
			})
			f.config.Sites[0].Proxy = f.startListener(func(socket net.Conn) error {
				if isDown.Load() && replyCode != 0 {
					return answerSOCKS(socket, replyCode)
				}
				return relaySOCKS(socket, f.config.Nodes[0])
			})
			f.startProcess()
			f.waitUntil("the site reports after the outage", func() bool { return firstStatus.Load() != nil })
			require.Equal(t, wire.LimitNone, firstStatus.Load().Limit)
			require.Equal(t, testSetpoint, firstStatus.Load().Power)
		})
	}
}

func TestUnansweredDialNeitherBlocksNorIsAbandoned(t *testing.T) {
	t.Parallel()
	// Once the third attempt has started, the proxy answers either the first, or the third and later ones.
	for name, answeredAttempt := range map[string]int32{"slow link": 1, "end of a cut": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			var attemptCount atomic.Int32
			thirdStarted, nodeAddress := make(chan struct{}), f.config.Nodes[0]
			f.config.Sites[0].Proxy = f.startListener(func(socket net.Conn) error {
				defer func() { <-t.Context().Done() }()
				attempt := attemptCount.Add(1)
				if attempt == 3 {
					close(thirdStarted)
				}
				if min(attempt, 3) != answeredAttempt {
					return nil
				}
				<-thirdStarted
				return relaySOCKS(socket, nodeAddress)
			})
			f.startProcess()
			f.waitForStatuses(
				"delivers its setpoint",
				func(status wire.Status) bool { return status.Power == testSetpoint },
			)
		})
	}
}
