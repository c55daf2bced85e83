package planning

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
)

// moveDivisor is the ratio of all blocks to those that may leave a voter that holds them, in one pass.
const moveDivisor = 32

// block is the part of a pass's sites that has one block number.
type block struct {
	number int
	sites  []economics.Site
}

// listBlocks divides sites, whose indexes ascend.
func listBlocks(sites []economics.Site) (blocks []block) {
	for len(sites) > 0 {
		number, count := int(sites[0].Index/blockSize), 1
		for count < len(sites) && int(sites[count].Index/blockSize) == number {
			count++
		}
		blocks, sites = append(blocks, block{number, sites[:count]}), sites[count:]
	}
	return blocks
}

// participant is a voter that has started a pass.
type participant struct {
	blockPlanner
	node     units.NodeID
	isLeader bool
	// heldBlocks is the result of Worker.listHeldBlocks.
	heldBlocks []int
	// warm are the assigned blocks whose history the voter holds, and cold the other ones.
	warm, cold []block
}

func (p *participant) holdsBlock(number int) bool {
	_, exists := slices.BinarySearch(p.heldBlocks, number)
	return exists
}

// computeRank is a rendezvous hash, so that another set of followers changes the home of few blocks. The leader is last.
func (p *participant) computeRank(number int) uint64 {
	if p.isLeader {
		return 0
	}
	return rand.NewPCG(uint64(number), uint64(p.node)).Uint64() | 1
}

// assignBlocks gives each block to its home, which is the participant of the highest rank. A block whose history only
// another participant holds stays there, except that with allowsMoves a few move once every block is held.
func assignBlocks(blocks []block, participants []*participant, allowsMoves bool) {
	isUnheld := func(b block) bool {
		return !slices.ContainsFunc(participants, func(p *participant) bool { return p.holdsBlock(b.number) })
	}
	moveCount := 0
	if allowsMoves && !slices.ContainsFunc(blocks, isUnheld) {
		moveCount = (len(blocks) + moveDivisor - 1) / moveDivisor
	}
	ranked := slices.Clone(participants)
	for _, next := range blocks {
		slices.SortFunc(ranked, func(a, b *participant) int {
			return cmp.Compare(b.computeRank(next.number), a.computeRank(next.number))
		})
		holder := slices.IndexFunc(ranked, func(p *participant) bool { return p.holdsBlock(next.number) })
		if holder > 0 && moveCount > 0 {
			holder, moveCount = -1, moveCount-1
		}
		if holder < 0 {
			ranked[0].cold = append(ranked[0].cold, next)
		} else {
			ranked[holder].warm = append(ranked[holder].warm, next)
		}
	}
}
