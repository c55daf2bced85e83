package collector

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	probeVersion = 1
	maxProbeSize = 256
)

// probeHeader starts a probe and its reply. In a reply, the ID of the reference clock follows it.
type probeHeader struct {
	Version               uint8
	RunID                 uint64
	SentAt, ReferenceTime units.Instant
}

func (c Config) encodeProbe(probe history.Probe) []byte {
	// Append fails only for a type without a fixed size.
	datagram, _ := binary.Append(
		nil,
		binary.BigEndian,
		probeHeader{probeVersion, c.RunID, probe.SentAt, probe.ReferenceTime},
	)
	return append(datagram, probe.ReferenceClock...)
}

func (c Config) decodeProbe(datagram []byte) (probe history.Probe, isValid bool) {
	var header probeHeader
	size, err := binary.Decode(datagram, binary.BigEndian, &header)
	probe = history.Probe{
		SentAt:         header.SentAt,
		ReferenceTime:  header.ReferenceTime,
		ReferenceClock: string(datagram[size:]),
	}
	return probe, err == nil && header.Version == probeVersion && header.RunID == c.RunID
}

func (c Config) answerProbes(socket net.PacketConn) error {
	clockID, err := history.ReadClockID()
	if err != nil {
		return err
	}
	for buffer := make([]byte, maxProbeSize); ; {
		size, sender, err := socket.ReadFrom(buffer)
		if err != nil {
			return err
		}
		if probe, isValid := c.decodeProbe(buffer[:size]); isValid {
			probe.ReferenceClock, probe.ReferenceTime = clockID, clock.Now()
			_, _ = socket.WriteTo(c.encodeProbe(probe), sender) // A lost reply only widens an error bound.
		}
	}
}

// RecordProbes sends a probe every history.ProbeInterval, and records each reply, until ctx ends.
// It ignores network errors, because a cut or a collector that starts later causes them.
func (c Config) RecordProbes(ctx context.Context, recorder history.Recorder) error {
	socket, err := net.Dial("udp", c.Address)
	if err != nil {
		return err
	}
	go func() {
		defer socket.Close()
		for ticks := time.Tick(history.ProbeInterval); ctx.Err() == nil; <-ticks {
			_, _ = socket.Write(c.encodeProbe(history.Probe{SentAt: clock.Now()}))
		}
	}()
	for buffer := make([]byte, maxProbeSize); ; {
		size, err := socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if probe, isValid := c.decodeProbe(buffer[:size]); isValid {
			recorder.Append(history.Record{Time: clock.Now(), Probe: &probe})
		}
	}
}
