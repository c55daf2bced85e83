package capability

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	optimumCaseCount = flag.Uint64("optimum-cases", 2, "schedules of each shape that are compared with glpsol")
	allowsTransfers  = flag.Bool("optimum-transfers", false,
		"let the optimum run sites against their target, which moves energy between them and wastes some")
)

// objectiveFactor lifts the reduced costs above glpsol's tolerance, below which it ends short of the optimum.
const objectiveFactor = 100_000

// formatProgram returns a linear program, in CPLEX format, for the largest multiple of the fleet targets of slots.
// Unlike the solver, it has no margin on power, and divides each target with knowledge of all later ones.
func (f *Fleet) formatProgram(slots []slot) string {
	var rows, bounds strings.Builder
	for t, current := range slots {
		var sum strings.Builder
		for index, site := range f.Sites {
			name, limit := fmt.Sprintf("%d_%d", index, t), site.getLimits(current.outlookSlot, firm)
			limit.minPower = min(limit.minPower, -1) // The program divides by it.
			previous := fmt.Sprintf("- e%d_%d = 0", index, t-1)
			if t == 0 {
				previous = fmt.Sprintf("= %f", site.getEnergy()/1000)
			}
			fmt.Fprintf(&rows, "e%[1]s + %[2]f d%[1]s - %[3]f c%[1]s %[4]s\n",
				name, current.hours/site.Efficiency, current.hours*site.Efficiency, previous)
			fmt.Fprintf(&bounds, "e%[1]s <= %[2]f\nd%[1]s <= %[3]f\nc%[1]s <= %[4]f\n",
				name, site.getUsableCapacity()/1000, limit.maxPower/1000, -limit.minPower/1000)
			if len(current.targets) > 0 {
				fmt.Fprintf(&rows, "%f d%s + %f c%[2]s <= 1\n", 1000/limit.maxPower, name, -1000/limit.minPower)
				fmt.Fprintf(&sum, "+ d%[1]s - c%[1]s\n", name)
			}
			for _, target := range current.targets {
				if !*allowsTransfers && target.Power >= 0 {
					fmt.Fprintf(&rows, "c%s = 0\n", name)
				}
				if !*allowsTransfers && target.Power <= 0 {
					fmt.Fprintf(&rows, "d%s = 0\n", name)
				}
			}
		}
		for _, target := range current.targets {
			fmt.Fprintf(&rows, "%s %+f scale = 0\n", &sum, -target.Power.KW())
		}
	}
	return fmt.Sprintf("Maximize\n%d scale\nSubject To\n%sBounds\n%sEnd\n", objectiveFactor, &rows, &bounds)
}

func solveProgram(t *testing.T, program string) float64 {
	t.Helper()
	path := filepath.Join(t.TempDir(), "program.lp")
	require.NoError(t, os.WriteFile(path, []byte(program), 0o600))
	output, err := exec.CommandContext(t.Context(), "glpsol", "--lp", path, "--output", path+".out").Output()
	require.NoError(t, err, "%s", output)
	report, err := os.ReadFile(path + ".out")
	require.NoError(t, err)
	match := regexp.MustCompile(`OPTIMAL\nObjective: +\w+ = (\S+)`).FindSubmatch(report)
	require.NotNil(t, match, "%s", output)
	optimum, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return optimum / objectiveFactor
}

func TestAcceptedPowerIsNearTheOptimum(t *testing.T) {
	if _, err := exec.LookPath("glpsol"); err != nil {
		t.Skip("glpsol is not installed")
	}
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			var ratios []float64
			for seed := range *optimumCaseCount {
				random := rand.New(rand.NewPCG(seed, 1))
				f, request := drawFleet(random, 24), shape.draw(random, 50_000)
				intervals := request.Intervals
				claims := request.addTo(f.Position)
				optimum := solveProgram(t, f.formatProgram(f.solveClaims(claims, exact).slots))
				accepted := searchFraction(optimum/marginFactor, func(fraction float64) bool {
					request.Intervals = scaleIntervals(intervals, fraction)
					return f.findFailure(request, firm) == nil
				})
				ratios = append(ratios, accepted/optimum)
			}
			slices.Sort(ratios)
			belowCount, _ := slices.BinarySearch(ratios, 0.95)
			t.Logf("lowest %.3f, median %.3f, highest %.3f of the optimum; %d of %d below 0.95",
				ratios[0], ratios[len(ratios)/2], ratios[len(ratios)-1], belowCount, len(ratios))
			require.Greater(t, ratios[len(ratios)/2], 0.95)
			require.Greater(t, ratios[0], 0.9)
			require.Less(t, ratios[len(ratios)-1], 1.001/marginFactor, "more was accepted than is possible")
		})
	}
}
