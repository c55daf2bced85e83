package siteserver_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestOverloadedNodeAnswersABacklogOnlyWithTheNextReport(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	authtest.ReceiveValue(t, f.submissions)
	lateAt := clock.Now().Add(time.Hour) // The overload then outlasts the test.
	f.RecordLag(lateAt, lateAt.Add(-time.Second))

	site.sendMessage(&wire.Backlog{Readings: []wire.Reading{{BootID: 4, Sequence: 1}}})
	authtest.ReceiveValue(t, f.submissions).done(nil)
	f.SendProbe(9)
	require.EqualValues(t, 9, receiveMessage[*wire.Probe](site).Token)
	f.SendProbe(10)
	require.EqualValues(t, 10, receiveMessage[*wire.Probe](site).Token)
	require.Equal(t, []wire.SequenceRange{{BootID: 4, First: 1, Last: 1}}, site.exchangeReport().Saved)
}

// Each packet repeats the unacknowledged reports, so the last ones are larger than a connection's inbox.
func TestBurstOfDatagramsLosesNoReport(t *testing.T) {
	f := startFixture(t)
	site := f.connectSite(subjectIndex)
	site.exchangeReport()
	authtest.ReceiveValue(t, f.submissions)
	state := site.ConnectionState()
	secret, err := state.ExportKeyingMaterial(datagram.ExporterLabel, nil, len(datagram.Secret{}))
	require.NoError(t, err)
	channel := datagram.NewChannel((*datagram.Secret)(secret), uint64(subjectIndex)+1, true, time.Hour)
	socket, err := net.Dial("udp", f.listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	sendPacket := func() (size int) {
		packet, _ := channel.Flush(1, false)
		size, err := socket.Write(packet)
		require.NoError(t, err)
		return size
	}
	channel.Probe()
	sendPacket()
	answer := make([]byte, datagram.MaxPacketSize)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(authtest.Timeout)))
	size, err := socket.Read(answer)
	require.NoError(t, err)
	_, err = channel.Receive(1, answer[:size])
	require.NoError(t, err)

	for size = 0; size < datagram.MaxPacketSize/2; size = sendPacket() {
		channel.Queue(wire.AppendFrame(nil, site.newReport()))
	}
	for sequence := uint64(2); sequence <= site.sequence; sequence++ {
		require.Equal(t, sequence, authtest.ReceiveValue(t, f.submissions).readings[0].Sequence)
	}
}
