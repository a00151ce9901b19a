package duty

import (
	"cmp"
	"slices"
)

const (
	// FuluGasLimit is what Ethereum's clients vote for before Gloas. Releases with no gas schedule sign it under Gloas too.
	FuluGasLimit = 60_000_000
	// gloasGasLimit is what every public network's GAS_LIMIT_SCHEDULE (EIP-8261) begins with, at Gloas.
	gloasGasLimit = 200_000_000
	// usualBlobLimit is the newest entry of every public network's BLOB_SCHEDULE.
	usualBlobLimit = 21
)

// Limit holds from an epoch on, until the next entry of its schedule.
type Limit struct {
	Epoch Epoch
	Value uint64
}

// limitIn returns the entry of a schedule that holds in an epoch. The schedule is in order.
func limitIn(schedule []Limit, e Epoch) (_ uint64, found bool) {
	for _, limit := range slices.Backward(schedule) {
		if limit.Epoch <= e {
			return limit.Value, true
		}
	}
	return 0, false
}

func (c *Chain) builtIn() KnownNetwork {
	known, _ := Network{GenesisValidatorsRoot: c.GenesisValidatorsRoot}.Known()
	return known
}

// GasLimitFor returns the gas limit that a proposer asks for in a slot: the pool's, or else the network's.
// Members sign it with no consensus, so no beacon node has a say in it.
func (c *Chain) GasLimitFor(config ProposerConfig, s Slot) uint64 {
	usual := uint64(FuluGasLimit)
	if c.RulesAt(s).SeparatePayload {
		scheduled, _ := limitIn(c.builtIn().GasLimits, c.EpochOf(s))
		usual = cmp.Or(scheduled, gloasGasLimit)
	}
	return cmp.Or(config.GasLimit, usual)
}

// SetBlobLimits takes a beacon node's blob schedule, and may be called while the chain is in use.
// On a known network, the node can only add entries after the built-in ones.
func (c *Chain) SetBlobLimits(claimed []Limit) {
	builtIn := c.builtIn().BlobLimits
	schedule := slices.Clone(builtIn)
	for _, limit := range claimed {
		if len(builtIn) == 0 || limit.Epoch > builtIn[len(builtIn)-1].Epoch {
			schedule = append(schedule, limit)
		}
	}
	slices.SortStableFunc(schedule, func(a, b Limit) int { return cmp.Compare(a.Epoch, b.Epoch) })
	c.blobLimits.Store(&schedule)
}

// MaxBlobs returns how many blobs a bid may commit to in an epoch. Where no schedule says, that is Ethereum's limit.
func (c *Chain) MaxBlobs(e Epoch) uint64 {
	schedule := c.builtIn().BlobLimits
	if set := c.blobLimits.Load(); set != nil {
		schedule = *set
	}
	if limit, found := limitIn(schedule, e); found {
		return limit
	}
	return usualBlobLimit
}
