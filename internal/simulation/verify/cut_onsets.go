package verify

import (
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// cutOnsets holds the time of the last envelope that each machine's sites applied before a cut was marked as applied.
// The marks of a cut on several machines lie up to a second apart, which is far more than a round trip.
type cutOnsets map[machineCut]units.Instant

type machineCut struct {
	fault *history.Fault
	clock *machineClock
}

func (a *analysis) findCutOnsets() cutOnsets {
	onsets := cutOnsets{}
	for _, s := range a.sites {
		for _, fault := range s.faults {
			if last := s.findState(fault.AppliedAt); fault.Action == history.IsolateSites && last.mode == modeLeased {
				key := machineCut{fault, s.clock}
				onsets[key] = max(onsets[key], last.start)
			}
		}
	}
	return onsets
}

// delayCutSilences starts a silence of c that only a cut causes no sooner than the last envelope left its node.
func (a *analysis) delayCutSilences(c *capability) {
	for _, fault := range c.faults {
		contact := interval{fault.Start, a.getCutOnsets()[machineCut{fault, c.clock}].Add(-a.run.RoundTrip / 2)}
		if contact.end <= contact.start || a.quorumLosses.overlaps(contact) || c.isDisturbed(contact, fault) {
			continue
		}
		for index := range c.silences {
			if c.silences[index].start == contact.start {
				c.silences[index].start = contact.end
			}
		}
	}
}
