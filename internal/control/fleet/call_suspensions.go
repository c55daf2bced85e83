package fleet

import (
	"slices"

	"zephra.example/zephra/internal/control/position"
)

// maxSuspensionChangeCount bounds Call.SuspensionChanges. Beyond it, the shortest period joins the adjacent ones.
const maxSuspensionChangeCount = 128

func (t *transaction) setSuspension(call *Call, suspendsOrders bool) {
	if call.SuspendsOrders != suspendsOrders && t.SavesCallSuspensions() {
		changes := append(slices.Clone(call.SuspensionChanges), t.command.Time)
		if len(changes) > maxSuspensionChangeCount {
			shortest := 0
			for index := range changes[1:] {
				if changes[index+1]-changes[index] < changes[shortest+1]-changes[shortest] {
					shortest = index
				}
			}
			changes = slices.Delete(changes, shortest, shortest+2)
		}
		call.SuspensionChanges = changes
	}
	call.SuspendsOrders = suspendsOrders
}

// listCallClaims returns the claim of call, divided at each change of Call.SuspendsOrders. The newest part comes first.
func (s *State) listCallClaims(call *Call) (claims []position.Claim) {
	rest := s.GetCallClaim(call)
	for _, changedAt := range slices.Backward(call.SuspensionChanges) {
		part := rest
		part.Start = min(max(changedAt, rest.Start), rest.End)
		claims, rest.End, rest.IsExclusive = append(claims, part), part.Start, !rest.IsExclusive
	}
	return append(claims, rest)
}
