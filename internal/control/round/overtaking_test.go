package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	overtakingSiteCount = testRegionCount * testRegionSize
	overtakingSitePower = testRatedPower / 2
)

// holdCorrection empties site 0 under an order. It returns the dispatch rounds from then on, which are not applied.
func holdCorrection(t *testing.T) (*testFleet, *[]*fleet.Command) {
	t.Helper()
	f, held := newTestFleet(t), new([]*fleet.Command)
	f.assertOutcome(newFleetOrder(overtakingSiteCount*overtakingSitePower), "")
	f.advanceTime(time.Second)
	f.dropCommand = func(command *fleet.Command) {
		if command.Kind == fleet.KindDispatch {
			*held = append(*held, command)
		}
	}
	f.sites[0].isEmpty = true
	f.sendStatus(0, func(*wire.Status) {})
	f.advanceTime(2 * testStep)
	require.Len(t, *held, 1)
	return f, held
}

func (f *testFleet) commitHeldCommands(commands ...*fleet.Command) {
	dropCommand := f.dropCommand
	f.dropCommand = nil
	for _, command := range commands {
		f.commitCommand(command)
	}
	f.dropCommand = dropCommand
}

func TestOrderOvertakesACorrection(t *testing.T) {
	f, held := holdCorrection(t)
	// This order returns the corrected sites to the setpoints that are still saved.
	const power = (overtakingSiteCount - 1) * overtakingSitePower
	f.submitChange(newFleetOrder(power))
	f.advanceTime(testStep)
	require.Len(t, *held, 2)
	f.commitHeldCommands(*held...)
	require.Equal(t, power, f.sumSetpoints(0))
}

func TestSecondOrderWaitsForTheFirst(t *testing.T) {
	f, held := holdCorrection(t)
	for range 2 {
		f.submitChange(newFleetOrder(testRatedPower))
		f.advanceTime(testStep)
	}
	for position, expectedCount := range []int{2, 3} {
		require.Len(t, *held, 2)
		f.commitHeldCommands((*held)[position])
		f.advanceTime(testStep)
		require.Len(t, *held, expectedCount)
	}
}

func TestCallWaitsForACorrection(t *testing.T) {
	f, held := holdCorrection(t)
	f.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: testRatedPower, Duration: time.Minute}})
	f.advanceTime(testStep)
	require.Len(t, *held, 1)
}

// A silent site's doubt needs its newest envelope, which the state lacks until the correction is applied (D3).
func TestCorrectedSiteIsNotDescribedBeforeItsCorrectionIsApplied(t *testing.T) {
	f, held := holdCorrection(t)
	site := (*held)[0].Setpoints[1].Site
	f.sites[site].isCut = true
	record := f.Contacts.Records[site]
	record.IsOverdue = true
	f.outbox.publishRecord(f.Contacts, record)
	f.submitChange(newFleetOrder(testRatedPower))
	f.advanceTime(testStep)
	require.True(t, f.leader.dispatch.isResponsive(site))
	f.commitHeldCommands(*held...)
	f.advanceTime(testStep)
	require.False(t, f.leader.dispatch.isResponsive(site))
}
