package allowance

// Tier is an index of Demand.Tiers.
type Tier int

// The tiers up to TierRunning are the power that a site runs for itself, in the order in which they get allowances (D1).
// The others bound what it can give to a trade, in the order in which dispatch uses them.
const (
	// TierTest is the test of an inverter's timer. It is granted whole or not at all.
	TierTest Tier = iota
	// TierFloor is the recharge to a floor.
	TierFloor
	// TierConnection is the power that holds the import limit or the export limit.
	TierConnection
	// TierCommitment is the charging for the commitment that overrides trades.
	TierCommitment
	// TierPromise is the power that the energy plan needs of the site for a call, an award or a schedule. It follows the
	// trades of RankSchedule.
	TierPromise
	// TierDemandLimit is the power that holds the client's demand limit. It follows the trades of RankOrder.
	TierDemandLimit
	// TierReserve is all other charging for the reserve, for a raise or for a later order.
	TierReserve
	// TierPlan is the power of the site's plan.
	TierPlan
	// TierRunning is the site's present setpoint.
	TierRunning

	// TierSustained is what the site can hold within its demand limit, TierAvailable what it can deliver now within that
	// limit, and TierUsable what it can deliver without it.
	TierSustained
	TierAvailable
	TierUsable
	tierCount
)

// SiteState says how a site takes part in a division.
type SiteState uint8

// Values of SiteState.
const (
	// Movable is a site in contact that confirms its allowances.
	Movable SiteState = iota
	// Silent is a site that counts at all that it may hold. Its envelope is lowered only during an excess.
	Silent
	// Uncontrolled is a Silent site in contact that does not keep its allowance.
	Uncontrolled
	// Retired is a Silent site that gets no envelope.
	Retired
)

// Demand is the input of a division for one site.
type Demand struct {
	State SiteState
	// IsConfirmed is set if the entry of the division confirms the site's row, and IsLost if it counts it as unlimited.
	IsConfirmed, IsLost bool
	// IsSlow is set if the site may measure its power late, and so take seconds to confirm a lowering.
	IsSlow bool
	// Tiers holds the total power of the site in each tier.
	Tiers [tierCount]Powers
	// With HasBand, the site gives a Trade with KeepsSoldEnergy no more than Unsold.
	HasBand bool
	Unsold  Powers
}

// Rank is that of a claim on a scope's power (D1).
type Rank int

// Values of Rank, highest first. Signals have RankOrder.
const (
	RankCall Rank = iota
	RankAward
	RankSchedule
	RankOrder
	RankCount
)

// Supply holds the summed power of sites in TierSustained, TierAvailable and TierUsable. An element is negative if the
// sites must run in the opposite direction.
type Supply [tierCount - TierSustained]Powers

// Trade is the power that a set of sites must deliver together. Only some of them may be in the divided group.
type Trade struct {
	// Positions holds disjoint lists of the movable sites that are in the group.
	Positions [][]int
	// Limited is the supply that the present allowances of any group decide, and Own the part of it at Positions. Fixed is
	// all other supply.
	Fixed, Limited, Own Supply
	// Power holds, by rank, the power for the claims of that rank and above.
	Power [RankCount]Powers
	// KeepsSoldEnergy is set if the power of RankOrder may not spend the energy of later sales (D4).
	KeepsSoldEnergy bool
}

// Interval holds the trades of one time.
type Interval struct {
	// Stages ascend from the innermost scopes. The trades of one stage share no site.
	Stages [][]Trade
	// IsNear is set if the interval starts sooner than an allowance can move. Only then does it take from a lower rank.
	IsNear bool
}
