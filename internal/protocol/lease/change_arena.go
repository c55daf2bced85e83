package lease

// arenaBlockSize is the number of changes in one allocation of a ChangeArena. One live list keeps its whole block.
const arenaBlockSize = 4 * MaxChangeCount

// ChangeArena allocates the changes of many timetables in blocks. The zero value is ready for use.
type ChangeArena struct{ free PowerChanges }

// Allocate returns count zero changes, without spare capacity.
func (a *ChangeArena) Allocate(count int) PowerChanges {
	if count > len(a.free) {
		a.free = make(PowerChanges, max(count, arenaBlockSize))
	}
	changes := a.free[:count:count]
	a.free = a.free[count:]
	return changes
}
