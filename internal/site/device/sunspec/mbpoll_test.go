package sunspec_test

import (
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// The register types of mbpoll.
const typeUint16, typeInt32 = "4", "4:int"

// runMbpoll reads address, or writes value to it.
func (f *fixture) runMbpoll(registerType string, address int, value ...string) string {
	host, port, err := net.SplitHostPort(f.Address)
	require.NoError(f.t, err)
	arguments := []string{
		"-0",
		"-1",
		"-B",
		"-o",
		"10",
		"-p",
		port,
		"-t",
		registerType,
		"-r",
		strconv.Itoa(address),
		host,
		"--",
	}
	output, err := exec.CommandContext(f.t.Context(), "mbpoll", append(arguments, value...)...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

func (f *fixture) requireRegisters(registerType string, expected map[int]int) {
	for address, value := range expected {
		require.Regexp(
			f.t,
			regexp.QuoteMeta("["+strconv.Itoa(address)+"]:")+`\s+`+strconv.Itoa(value)+`\s`,
			f.runMbpoll(registerType, address),
		)
	}
}

// Operators have reported charging at 100 to 200 W, because writes ignored the scale factor.
func TestRawRegistersMatchInMbpoll(t *testing.T) {
	if _, err := exec.LookPath("mbpoll"); err != nil {
		t.Skip("mbpoll is not on PATH: install the Debian package mbpoll to run this test")
	}
	for factor, raw := range map[int16]int{-2: 12_340_000, -1: 1_234_000, 0: 123_400, 1: 12_340, 2: 1_234} {
		f := newFixture(t, factor)
		for _, sign := range []int{1, -1} {
			power := units.Watts(sign) * testPower
			require.NoError(t, f.driver.WriteCommand(f.createCommand(power)))
			require.Equal(t, power, f.ComputeState().Power)
			f.requireRegisters(typeInt32, map[int]int{40301: sign * raw})
			f.requireRegisters(typeUint16, map[int]int{40332: int(uint16(factor)), 40080: int(uint16(sign * 12_340))})
		}
		f.runMbpoll(typeInt32, 40301, strconv.Itoa(raw))
		require.Equal(t, testPower, f.ComputeState().Power)
	}

	f := newFixture(t, 0)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	f.elapsed.Add(int64(time.Second))
	f.requireRegisters(typeUint16, map[int]int{
		40002: 1, 40070: 701, 40225: 702, 40277: 704, 40344: 713, 40353: 802, 40417: 0xFFFF, // model IDs
		40186: 1, 40227: 30_000, 40270: 1, // W_SF, WMaxRtg, W_SF
		40299: 1, 40300: 1, 40307: 1, // WSetEna, WSetMod, WSetEnaRvrt
		40346: 60_000, 40351: 1, 40348: 7499, 40363: 3334, // WHRtg, WH_SF, SoC, SoCRsvMin rounded up
	})
	// marker, WSetRvrt, WSetRvrtTms, WSetRvrtRem
	f.requireRegisters(typeInt32, map[int]int{40000: 0x53756E53, 40303: 0, 40308: 3, 40310: 2})
	f.elapsed.Add(int64(2 * time.Second))
	// WSet, WSetRvrtRem, low halves of TotWhInj and TotWhAbs
	f.requireRegisters(typeInt32, map[int]int{40301: 0, 40310: 0, 40091: 102, 40095: 3})
}
