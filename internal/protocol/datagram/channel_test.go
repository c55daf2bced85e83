package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	testRoundTrip = 100 * time.Millisecond
	siteEnd       = 0
	nodeEnd       = 1
)

var testSecret = Secret{1: 1, 40: 2}

type packetInTransit struct {
	receiver  int
	arrivesAt units.Instant
	data      []byte
}

// testPath connects two channels. Their messages are probes, whose tokens count from 1.
type testPath struct {
	t         *testing.T
	now       units.Instant
	channels  [2]*Channel
	inTransit []packetInTransit
	// drawDelays returns the delay of each copy of a packet that arrives.
	drawDelays  func() []time.Duration
	packetCount int
	// handleMessage, if set, is called for each received message.
	handleMessage func(receiver int, token uint64)
	// sentCount is by sender. received and streamed hold tokens by receiver.
	sentCount          [2]uint64
	received, streamed [2][]uint64
}

func deliverOnce() []time.Duration { return []time.Duration{testRoundTrip / 2} }

func newTestPath(t *testing.T) *testPath {
	p := &testPath{t: t, now: 1, drawDelays: deliverOnce}
	p.channels = [2]*Channel{
		NewChannel(&testSecret, 7, true, testRoundTrip),
		NewChannel(&testSecret, 7, false, testRoundTrip),
	}
	p.channels[siteEnd].Probe()
	p.advanceTime(time.Second)
	p.sendMessage(siteEnd, 0)
	p.advanceTime(time.Second)
	require.True(t, p.channels[siteEnd].IsUp() && p.channels[nodeEnd].IsUp())
	return p
}

func (p *testPath) sendMessage(sender, copyCount int) {
	p.sentCount[sender]++
	if channel := p.channels[sender]; channel.IsUp() {
		channel.Queue(wire.AppendFrame(nil, &wire.Probe{Stamp: p.now, Token: p.sentCount[sender]}))
		channel.RequestCopies(copyCount)
	} else {
		p.streamed[1-sender] = append(p.streamed[1-sender], p.sentCount[sender])
	}
}

func (p *testPath) advanceTime(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; p.now = p.now.Add(CopyInterval) {
		p.inTransit = slices.DeleteFunc(p.inTransit, func(packet packetInTransit) bool {
			if packet.arrivesAt > p.now {
				return false
			}
			arrival, err := p.channels[packet.receiver].Receive(p.now, packet.data)
			require.NoError(p.t, err)
			for _, message := range arrival.Messages {
				p.received[packet.receiver] = append(p.received[packet.receiver], message.(*wire.Probe).Token)
				if p.handleMessage != nil {
					p.handleMessage(packet.receiver, message.(*wire.Probe).Token)
				}
			}
			return true
		})
		p.flushChannel(siteEnd)
		p.flushChannel(nodeEnd)
	}
}

func (p *testPath) flushChannel(sender int) {
	packet, frames := p.channels[sender].Flush(p.now, false)
	if packet != nil {
		require.LessOrEqual(p.t, len(packet), MaxPacketSize)
		p.packetCount++
		for _, delay := range p.drawDelays() {
			p.inTransit = append(p.inTransit, packetInTransit{1 - sender, p.now.Add(delay), slices.Clone(packet)})
		}
	}
	for stream := bytes.NewReader(frames); stream.Len() > 0; {
		message, err := wire.ReadFrame(stream)
		require.NoError(p.t, err)
		p.streamed[1-sender] = append(p.streamed[1-sender], message.(*wire.Probe).Token)
	}
}

func TestEveryMessageArrivesDespiteLossDuplicationAndReordering(t *testing.T) {
	streamedCount := 0
	const lossySeedCount = 300 // Each further seed also has an outage, which outlasts the retries.
	for seed := range uint64(lossySeedCount + 30) {
		p, random := newTestPath(t), rand.New(rand.NewPCG(seed, 0))
		loss := random.Float64() * 0.6
		p.drawDelays = func() (delays []time.Duration) {
			for probability := 1 - loss; random.Float64() < probability; probability = 0.1 {
				delays = append(delays, time.Duration(random.Int64N(int64(testRoundTrip))))
			}
			return delays
		}
		for step := range 104 {
			switch {
			case seed >= lossySeedCount && step == 40:
				loss = 1
			case seed >= lossySeedCount && step == 60:
				loss = 0.3
			case step == 100:
				p.drawDelays = deliverOnce
			}
			if !p.channels[siteEnd].IsUp() {
				p.channels[siteEnd].Probe()
			}
			// An answer that was lost together with the peer's retries follows the sender's next message.
			p.sendMessage(max(random.IntN(2)*(1-step/100), step/100*(step%2)), random.IntN(3))
			p.advanceTime(time.Duration(random.Int64N(int64(4 * testRoundTrip))))
		}
		p.advanceTime(10 * time.Second)
		for receiver, tokens := range p.received {
			require.IsIncreasing(t, tokens, "seed %d", seed)
			all := slices.Compact(slices.Sorted(slices.Values(append(tokens, p.streamed[receiver]...))))
			require.Len(t, all, int(p.sentCount[1-receiver]), "seed %d", seed)
			streamedCount += len(p.streamed[receiver])
		}
	}
	require.True(
		t,
		streamedCount > 0 && streamedCount < 3000,
		"%d of about 34,000 messages used the stream",
		streamedCount,
	)
}

func TestLateNodeGetsFewRetriesAndKeepsThePath(t *testing.T) {
	p := newTestPath(t)
	p.drawDelays, p.packetCount = func() []time.Duration { return []time.Duration{2 * time.Second} }, 0
	p.sendMessage(siteEnd, 0)
	p.advanceTime(time.Second)
	require.Equal(t, 4, p.packetCount)
	p.drawDelays = func() []time.Duration { return nil }
	p.advanceTime(time.Second)
	require.True(t, p.channels[siteEnd].IsUp())
	p.advanceTime(500 * time.Millisecond)
	require.Len(t, p.streamed[nodeEnd], 1, "the stream must have the message before the site's timeout of 3 s")
}

func TestCopyReplacesALostPacketWithoutARoundTrip(t *testing.T) {
	p := newTestPath(t)
	p.drawDelays = func() []time.Duration {
		p.drawDelays = deliverOnce
		return nil
	}
	p.sendMessage(nodeEnd, 1)
	p.advanceTime(testRoundTrip/2 + 2*CopyInterval)
	require.Equal(t, []uint64{1}, p.received[siteEnd])
}

func TestPacketWithCopiesDoesNotWaitForAnEarlierLostAnswer(t *testing.T) {
	p := newTestPath(t)
	p.handleMessage = func(receiver int, _ uint64) {
		if receiver == nodeEnd {
			p.sendMessage(nodeEnd, 0)
			p.drawDelays = func() []time.Duration { return nil }
		}
	}
	p.sendMessage(siteEnd, 0)
	p.advanceTime(3 * testRoundTrip)
	p.drawDelays = deliverOnce
	p.sendMessage(nodeEnd, 1)
	p.advanceTime(testRoundTrip/2 + 2*CopyInterval)
	require.Equal(t, []uint64{1, 2}, p.received[siteEnd])
}

func TestAnswerRepeatsAnEarlierOneThatItsRequestDidNotAcknowledge(t *testing.T) {
	p := newTestPath(t)
	p.handleMessage = func(receiver int, token uint64) {
		if receiver == siteEnd {
			p.sendMessage(siteEnd, 0)
		}
		if receiver == siteEnd && token == 1 {
			p.drawDelays = func() []time.Duration { return nil } // This loses the answer and the first retry.
		}
	}
	p.sendMessage(nodeEnd, 0)
	p.advanceTime(3 * testRoundTrip)
	p.drawDelays = deliverOnce
	p.sendMessage(nodeEnd, 0)
	p.advanceTime(testRoundTrip + 2*CopyInterval)
	require.Equal(t, []uint64{1, 2, 3}, p.received[nodeEnd])
}

func TestRequestAndAnswerTakeTwoPackets(t *testing.T) {
	p := newTestPath(t)
	site, node := p.channels[siteEnd], p.channels[nodeEnd]
	p.sendMessage(siteEnd, 0)
	request, _ := site.Flush(p.now, false)
	_, err := node.Receive(p.now, request)
	require.NoError(t, err)
	early, _ := node.Flush(p.now, true)
	require.Nil(t, early)
	p.packetCount = 0
	p.sendMessage(nodeEnd, 0)
	p.advanceTime(10 * time.Second)
	require.Equal(t, 1, p.packetCount)
}

// A step, the status that asks for a confirmation, and that confirmation take three packets. Any of them may be lost.
func TestAnswerThatAwaitsAnAnswerNeedsNoFourthPacket(t *testing.T) {
	for lostIndex := range 4 {
		p := newTestPath(t)
		p.packetCount = 0
		p.drawDelays = func() []time.Duration {
			if p.packetCount == lostIndex {
				return nil
			}
			return deliverOnce()
		}
		p.handleMessage = func(receiver int, token uint64) {
			if receiver == nodeEnd || token == 1 {
				p.sendMessage(receiver, 0)
			}
			if receiver == siteEnd && token == 1 {
				p.channels[siteEnd].AwaitAnswer()
			}
		}
		p.sendMessage(nodeEnd, 0)
		p.advanceTime(time.Second)
		require.Equal(t, []uint64{1, 2}, p.received[siteEnd], "lost packet %d", lostIndex)
		p.advanceTime(10 * time.Second)
		if lostIndex == 0 {
			require.Equal(t, 3, p.packetCount)
		}
	}
}

func TestForgedReplayedAndReflectedPacketsHaveNoEffect(t *testing.T) {
	p := newTestPath(t)
	p.sendMessage(siteEnd, 0)
	packet, _ := p.channels[siteEnd].Flush(p.now, false)
	isAuthentic := func(receiver *Channel, packet []byte) bool {
		arrival, err := receiver.Receive(p.now, slices.Clone(packet))
		require.NoError(t, err)
		return arrival.IsAuthentic
	}
	for index := range packet {
		forged := slices.Clone(packet)
		forged[index] ^= 0x10
		require.False(t, isAuthentic(p.channels[nodeEnd], forged) || isAuthentic(p.channels[nodeEnd], packet[:index]))
	}
	require.False(t, isAuthentic(p.channels[siteEnd], packet), "reflected")
	require.False(t, isAuthentic(NewChannel(&Secret{}, 7, false, 0), packet), "of another session")
	require.True(t, isAuthentic(p.channels[nodeEnd], packet))
	require.False(t, isAuthentic(p.channels[nodeEnd], packet), "replayed")
}

func FuzzAuthenticPayload(f *testing.F) {
	f.Add([]byte{flagComplete, 0, 0, 16, 2, 16, 1, 17, 3, 1, 2, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		sender, receiver := newPacketCipher(&testSecret, 7, true), NewChannel(&testSecret, 7, false, 0)
		arrival, _ := receiver.Receive(1, sender.sealPacket(nil, payload))
		require.True(t, arrival.IsAuthentic)
		require.LessOrEqual(t, len(arrival.Messages), len(payload))
	})
}

func TestDeferredFrameTakesOnePacket(t *testing.T) {
	p := newTestPath(t)
	p.packetCount = 0
	p.sendMessage(nodeEnd, 0)
	p.channels[nodeEnd].DeferAcknowledgement()
	p.advanceTime(5 * time.Second)
	require.Equal(t, []uint64{1}, p.received[siteEnd])
	require.Equal(t, 1, p.packetCount)
}

func TestLostDeferredFrameDoesNotDelayTheNext(t *testing.T) {
	p := newTestPath(t)
	p.drawDelays = func() []time.Duration { return nil }
	p.sendMessage(nodeEnd, 0)
	p.channels[nodeEnd].DeferAcknowledgement()
	p.advanceTime(time.Second)
	p.drawDelays = deliverOnce
	p.sendMessage(nodeEnd, 0)
	p.advanceTime(testRoundTrip/2 + CopyInterval)
	require.Equal(t, []uint64{1, 2}, p.received[siteEnd])
}

func TestChannelThatBacksOffRetriesRarelyUntilItsPeerIsQuickAgain(t *testing.T) {
	p := newTestPath(t)
	countPackets := func() int {
		p.packetCount, p.drawDelays = 0, func() []time.Duration { return nil }
		p.sendMessage(siteEnd, 0)
		p.advanceTime(time.Second)
		p.drawDelays = deliverOnce
		defer p.advanceTime(2 * time.Second)
		return p.packetCount
	}
	p.channels[siteEnd].BackOff()
	require.Equal(t, 1, countPackets())
	for range 12 {
		p.sendMessage(siteEnd, 0)
		p.advanceTime(time.Second)
	}
	require.GreaterOrEqual(t, countPackets(), 3)
}

func TestStatelessProbeIsAnsweredAndLeavesBothEndsDown(t *testing.T) {
	site, node := NewChannel(&testSecret, 7, true, testRoundTrip), NewChannel(&testSecret, 7, false, testRoundTrip)
	_, err := node.Receive(1, site.CreateProbe())
	require.NoError(t, err)
	answer, _ := node.Flush(1, false)
	arrival, err := site.Receive(2, answer)
	require.NoError(t, err)
	require.True(t, arrival.IsAuthentic)
	require.False(t, site.IsUp() || node.IsUp())
	require.Zero(t, site.GetDeadline())
}
