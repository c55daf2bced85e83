package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSearchesInManyTargetsAgreeWithScans(t *testing.T) {
	random, scopes := rand.New(rand.NewPCG(1, 2)), []int{0, 1, 2}
	for number := range scopetree.GroupNumber(60) {
		scopes = append(scopes, scopetree.NewGroup(scopes[random.IntN(min(len(scopes), 6))], number+1))
	}
	scopes = append(scopes, FleetRegion)
	slices.SortFunc(scopes, scopetree.CompareInnerFirst)
	// listSteered returns the innermost target around scope, and all targets inside that one.
	listSteered := func(targets []Target, scope int) (steering *Target, inside []Target) {
		index := slices.IndexFunc(targets, func(target Target) bool { return scopetree.Contains(target.Region, scope) })
		if index < 0 {
			return nil, nil
		}
		isOutside := func(target Target) bool { return !scopetree.Contains(targets[index].Region, target.Region) }
		return &targets[index], slices.DeleteFunc(slices.Clone(targets), isOutside)
	}
	for range 200 {
		var lists [2][]Target
		for _, scope := range scopes {
			power := units.Watts(random.IntN(2))
			for index := range lists {
				if random.IntN(40) == 0 {
					power = units.Watts(random.IntN(3))
				}
				if power != 0 {
					lists[index] = append(lists[index], Target{Region: scope, Power: power})
				}
			}
		}
		change := CompareTargets(lists[0], lists[1])
		for _, scope := range scopes {
			steering, before := listSteered(lists[0], scope)
			_, after := listSteered(lists[1], scope)
			require.Equal(t, steering, FindSteeringTarget(lists[0], scope))
			require.Equal(t, steering != nil, HasTarget(lists[0], scope))
			require.Equal(t, !slices.Equal(before, after), change.AffectsScope(scope))
		}
	}
}
