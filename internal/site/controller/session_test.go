package controller

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

func listRanges(readings []wire.Reading) []wire.SequenceRange {
	var ranges []wire.SequenceRange
	for _, reading := range readings {
		ranges = append(
			ranges,
			wire.SequenceRange{BootID: reading.BootID, First: reading.Sequence, Last: reading.Sequence},
		)
	}
	return ranges
}

func (f *fixture) listBacklogs() []*wire.Backlog {
	f.completeLoads()
	return listMessages[*wire.Backlog](f.connection)
}

func TestProbeIsAnsweredWithItsTokenAndStamp(t *testing.T) {
	f := newFixture(t, testFloor)
	f.deliverMessage(&wire.Probe{Stamp: 99, Token: 5})
	assertEqual(t, "ProbeToken", f.getStatus().ProbeToken, 5)
	assertEqual(t, "Echo", f.getStatus().Echo, lease.Echo{Stamp: 99, ReceivedAt: f.now})
	f.connectSite(testClusterID)
	assertEqual(t, "ProbeToken on the next connection", f.getStatus().ProbeToken, 0)
}

func TestBacklogFollowsTheLiveReportOneBatchAtATime(t *testing.T) {
	f := newFixture(t, testFloor)
	f.site.HandleDisconnect()
	f.advanceTime(time.Minute)
	f.restartSite()
	f.completeLoads()
	_, isReport := f.connection.messages[0].(*wire.Report)
	assertEqual(t, "the session starts with a Report", isReport, true)
	expectedCount, sentCount := len(f.spool.readings)-1, 0
	for index := 0; len(f.spool.readings) > 0; index++ {
		f.advanceTime(2 * lease.ReportInterval)
		backlogs := f.listBacklogs()
		assertEqual(t, "Backlog count", len(backlogs), index+1)
		sentCount += len(backlogs[index].Readings)
		f.deliverMessage(&wire.Receipt{Saved: listRanges(backlogs[index].Readings)})
	}
	assertEqual(t, "count of backlog readings", sentCount, expectedCount)
}

func TestDroppedReadingIsSentAgainAfterTheNextTick(t *testing.T) {
	f := newFixture(t, testFloor)
	f.deliverMessage(&wire.Receipt{Saved: listRanges(f.listBacklogs()[0].Readings)})
	// The drop arrives while a load that excludes the reading is in progress.
	live := listMessages[*wire.Report](f.connection)[0].Reading
	f.deliverMessage(&wire.Receipt{Dropped: listRanges([]wire.Reading{live})})
	assertEqual(t, "Backlog count before the tick", len(f.listBacklogs()), 1)
	f.advanceTime(lease.ReportInterval)
	assertEqual(t, "resent reading", f.listBacklogs()[1].Readings[0], live)
}

func TestSessionIsAbortedWithItsCause(t *testing.T) {
	for expected, inject := range map[string]func(*fixture){
		`node refused the site: "no quorum"`: func(f *fixture) { f.deliverMessage(&wire.Refusal{Reason: "no quorum"}) },
		"no Receipt within 3s": func(f *fixture) {
			f.isNodeSilent = true
			f.advanceTime(5 * time.Second)
		},
		"readings neither saved nor dropped within 1m0s": func(f *fixture) {
			f.completeLoads()
			f.advanceTime(62 * time.Second)
		},
		"node has cluster ID 8, expected 7 of the applied envelope": func(f *fixture) {
			f.grantEnvelope(f.createEnvelope(0, 0))
			f.connectSite(8)
		},
		"received *wire.Hello after Welcome, expected Grant, Probe, Receipt, Confirmation or Refusal": func(f *fixture) {
			f.deliverMessage(&wire.Hello{})
		},
	} {
		f := newFixture(t, testFloor)
		inject(f)
		assertEqual(t, "abort reason", fmt.Sprint(f.connection.abortReason), expected)
	}
}

func TestReceiptTimeoutGrowsWithTheRoundTrip(t *testing.T) {
	f := newFixture(t, testFloor)
	f.isNodeSilent = true
	f.site.StartSession(f.getTime(), f.connection, &wire.Welcome{}, 6*time.Second, 0)
	f.advanceTime(14 * time.Second)
	assertEqual(t, "abort reason", f.connection.abortReason, nil)
}

func TestSlowWelcomeDoesNotDelayLaterFailover(t *testing.T) {
	f := newFixture(t, testFloor)
	f.site.StartSession(f.getTime(), f.connection, &wire.Welcome{}, 9*time.Second, 0)
	f.advanceTime(10 * time.Second)
	assertEqual(t, "abort reason", f.connection.abortReason, nil)
	f.isNodeSilent = true
	f.advanceTime(6 * time.Second)
	assertEqual[error](t, "abort reason", f.connection.abortReason, SilenceError{receiptTimeout})
}

func TestUnreadInputIsNotSilence(t *testing.T) {
	f := newFixture(t, testFloor)
	hasUnreadInput := true
	f.site.config.HasUnreadInput = func() bool { return hasUnreadInput }
	f.isNodeSilent = true
	f.site.StartSession(f.getTime(), f.connection, &wire.Welcome{}, 0, 0)
	f.advanceTime(10 * time.Second)
	assertEqual(t, "abort reason", f.connection.abortReason, nil)
	hasUnreadInput = false
	f.advanceTime(2 * time.Second)
	assertEqual[error](t, "abort reason", f.connection.abortReason, SilenceError{receiptTimeout})
}

func TestQueuedEnvelopesShareOneDeferredStep(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.site.config.DefersSteps = true
	var commands []units.Watts
	f.battery.modifyCommand = func(command *device.Command) { commands = append(commands, command.Power) }
	for _, setpoint := range []units.Watts{1000, 2000, 3000} {
		f.grantEnvelope(f.createEnvelope(testFloor, setpoint))
	}
	f.advanceTime(0)
	assertEqual(t, "count of commands", len(commands), 1)
	assertEqual(t, "true power", f.getTruePower(), 3000)
	assertEqual(t, "acknowledged Version", f.getStatus().Version, f.version)
}
