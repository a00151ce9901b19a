package scenario

import (
	"cmp"
	"errors"
)

// HonestBuilders is how many honest builders bid under Gloas, in the slots that builder_share gives.
const HonestBuilders = 3

const (
	payloadCommitteeSize = 512
	maxBidGwei           = 1_000_000_000_000
)

// defaultBidGwei is the range of what a slot's best payload is worth: 0.01 to 0.2 ether.
var defaultBidGwei = [2]int64{10_000_000, 200_000_000}

// Gloas holds the keys of the Gloas fork. Every other key here needs GloasEpoch.
type Gloas struct {
	// The measured epoch from which Gloas holds. The deadlines, the wait and the blocks' times then shrink by a quarter.
	// With no builder, each block of ours is self-built, and `block_kb` and `blobs` size its envelope.
	GloasEpoch *int `yaml:"gloas_epoch,omitempty"`
	HezeEpoch  *int `yaml:"heze_epoch,omitempty"` // the same for Heze; no earlier than `gloas_epoch`
	// The same for Izar; no earlier than `heze_epoch`. All committees must have four members.
	IzarEpoch *int `yaml:"izar_epoch,omitempty"`
	// The run types the commands of `pool izar` with this cap from slot 0, and sends what they write. The ceremonies and the
	// registrations' finality must fit before the fork. It needs `--keys dkg` on one machine, and no real packets. Without
	// it, a dealer gives each validator a registered key that just lasts the run.
	IzarCapEther     int `yaml:"izar_cap_eth,omitempty"`
	PayloadCommittee int `yaml:"payload_committee,omitempty"` // our seats in each slot, of 512

	PayloadMS       *[2]int64 `yaml:"payload_ms,flow,omitempty"`   // from a block to its builder's payload
	PayloadSpreadMS int64     `yaml:"payload_spread_ms,omitempty"` // the longest that a payload takes to a node
	WithheldShare   float64   `yaml:"withheld_share,omitempty"`    // of the builders' payloads, which never come

	// What a slot's payload is worth, drawn evenly on a scale of logarithms. The default is 0.01 to 0.2 ETH.
	BidGwei         *[2]int64 `yaml:"bid_gwei,flow,omitempty"`
	BidSpread       float64   `yaml:"bid_spread,omitempty"`       // a bid is lower at a node by up to this share
	BidRise         float64   `yaml:"bid_rise,omitempty"`         // bids rise by this share in each second
	UnenforcedShare float64   `yaml:"unenforced_share,omitempty"` // of a bid, which the chain does not enforce

	// The pool's policy names only so many of them. The others' bids come only by gossip.
	ListedBuilders int   `yaml:"listed_builders,omitempty"`
	MinBidGwei     int64 `yaml:"min_bid_gwei,omitempty"`   // the least bid of the pool's policy
	BlockDelayMS   int64 `yaml:"block_delay_ms,omitempty"` // the block delay of the pool's policy
}

func (g *Gloas) gloasFields() fields {
	return fields{
		"gloas_epoch":       &g.GloasEpoch,
		"heze_epoch":        &g.HezeEpoch,
		"izar_epoch":        &g.IzarEpoch,
		"izar_cap_eth":      &g.IzarCapEther,
		"payload_committee": &g.PayloadCommittee,
		"payload_ms":        &g.PayloadMS,
		"payload_spread_ms": &g.PayloadSpreadMS,
		"withheld_share":    &g.WithheldShare,
		"bid_gwei":          &g.BidGwei,
		"bid_spread":        &g.BidSpread,
		"bid_rise":          &g.BidRise,
		"unenforced_share":  &g.UnenforcedShare,
		"listed_builders":   &g.ListedBuilders,
		"min_bid_gwei":      &g.MinBidGwei,
		"block_delay_ms":    &g.BlockDelayMS,
	}
}

// HasGloas reports whether the chain has a Gloas fork.
func (g Gloas) HasGloas() bool { return g.GloasEpoch != nil }

// PayloadRangeMS returns how long after its block a builder's payload comes, at the least and at the most.
func (g Gloas) PayloadRangeMS() (least, most int64) {
	if g.PayloadMS == nil {
		return 0, 0
	}
	return g.PayloadMS[0], g.PayloadMS[1]
}

// BidRangeGwei returns what a slot's best payload is worth when the slot begins, at the least and at the most.
func (g Gloas) BidRangeGwei() (least, most int64) {
	worth := cmp.Or(g.BidGwei, &defaultBidGwei)
	return worth[0], worth[1]
}

// BuildersListed returns how many of the honest builders the pool's policy lists under Gloas, from the first on.
// Without listed_builders, it lists all of them if builders bid at all.
func (s *Scenario) BuildersListed() int {
	if s.ListedBuilders == 0 && s.BuilderShare > 0 && s.HasGloas() {
		return HonestBuilders
	}
	return s.ListedBuilders
}

// UnderGloas reports whether Gloas holds in a slot. Slots count from measured slot 0, and are negative before it.
func (s *Scenario) UnderGloas(slot int) bool {
	return s.HasGloas() && slot >= *s.GloasEpoch*s.SlotsPerEpoch
}

// UnderHeze reports whether Heze holds in a slot, which is counted as for UnderGloas.
func (s *Scenario) UnderHeze(slot int) bool {
	return s.HezeEpoch != nil && slot >= *s.HezeEpoch*s.SlotsPerEpoch
}

// HasIzar reports whether the chain has an Izar fork.
func (g Gloas) HasIzar() bool { return g.IzarEpoch != nil }

// Times are the moments of one slot, in milliseconds from its start.
type Times struct {
	Wait             int64 // attesters wait for the block until then
	ProposalDeadline int64
	Deadline         int64 // of attestations

	// Another's block comes between these.
	EarliestBlock int64
	LatestBlock   int64

	// Under Gloas only.
	PayloadDeadline            int64
	PayloadAttestationDeadline int64
}

// TimesOf returns the times of a slot, which is counted as for UnderGloas.
func (s *Scenario) TimesOf(slot int) Times {
	t := Times{Wait: s.WaitMS(), ProposalDeadline: s.ProposalDeadlineMS(), Deadline: s.DeadlineMS}
	t.EarliestBlock, t.LatestBlock = s.BlockRangeMS(slot%s.SlotsPerEpoch == 0)
	if !s.UnderGloas(slot) {
		return t
	}
	shrink := func(ms int64) int64 { return ms * 3 / 4 }
	t.Deadline = shrink(t.Deadline)
	t.Wait = t.Deadline / 2
	t.ProposalDeadline = t.Deadline
	if s.EthereumTimes {
		t.ProposalDeadline = t.Wait
	}
	t.EarliestBlock = shrink(t.EarliestBlock)
	t.LatestBlock = shrink(t.LatestBlock)
	// These are half and three quarters of the slot, as on Ethereum, unless deadline_ms is longer than Ethereum's.
	t.PayloadDeadline = max(s.SlotMS/2, t.Deadline)
	t.PayloadAttestationDeadline = (t.PayloadDeadline + s.SlotMS) / 2
	return t
}

// GloasTimes returns the times of the first slot under Gloas. The scenario must have that fork.
func (s *Scenario) GloasTimes() Times { return s.TimesOf(*s.GloasEpoch * s.SlotsPerEpoch) }

func (s *Scenario) checkHeze() error {
	switch {
	case s.HezeEpoch == nil:
		return nil
	case !s.HasGloas() || *s.HezeEpoch < *s.GloasEpoch:
		return errors.New("the Heze fork follows Gloas: heze_epoch needs a gloas_epoch that is no later")
	case s.UnknownForkEpoch > 0 && s.UnknownForkEpoch <= *s.HezeEpoch:
		return errors.New("the unknown fork follows Heze: raise unknown_fork_epoch")
	}
	return within("heze_epoch", *s.HezeEpoch, 0, maxSlots)
}

func (s *Scenario) checkIzar() error {
	switch {
	case !s.HasIzar() && s.IzarCapEther != 0:
		return errors.New("izar_cap_eth needs the fork: set izar_epoch")
	case !s.HasIzar():
		return nil
	case s.HezeEpoch == nil || *s.IzarEpoch < *s.HezeEpoch:
		return errors.New("the Izar fork follows Heze: izar_epoch needs a heze_epoch that is no later")
	case s.UnknownForkEpoch > 0 && s.UnknownForkEpoch <= *s.IzarEpoch:
		return errors.New("the unknown fork follows Izar: raise unknown_fork_epoch")
	}
	for size, weight := range s.CommitteeSizes {
		if size != 4 && weight > 0 {
			return errors.New("a leanXMSS key has four members: izar_epoch needs committee_sizes: {4: 1}")
		}
	}
	return cmp.Or(within("izar_epoch", *s.IzarEpoch, 0, maxSlots), within("izar_cap_eth", cmp.Or(s.IzarCapEther, 32), 32, 8192))
}

func (s *Scenario) checkGloas() error {
	if !s.HasGloas() {
		if s.Gloas != (Gloas{}) {
			return errors.New("the keys for payloads, bids and listed builders need Gloas: set gloas_epoch")
		}
		return nil
	}
	if *s.GloasEpoch >= 0 && *s.GloasEpoch < s.FuluEpoch {
		return errors.New("the Gloas fork follows Fulu: raise gloas_epoch, or lower fulu_epoch")
	}
	if s.UnknownForkEpoch > 0 && s.UnknownForkEpoch <= *s.GloasEpoch {
		return errors.New("the unknown fork follows Gloas: raise unknown_fork_epoch")
	}
	if s.ListedBuilders > 0 && s.BuilderShare == 0 {
		return errors.New("listed_builders needs builders that bid: set builder_share")
	}
	soonest, latest := s.PayloadRangeMS()
	least, most := s.BidRangeGwei()
	return cmp.Or(
		within("gloas_epoch", *s.GloasEpoch, 0, maxSlots),
		within("deadline_ms (with gloas_epoch)", s.DeadlineMS, 2, s.SlotMS),
		within("payload_committee", s.PayloadCommittee, 0, payloadCommitteeSize),
		within("the end of payload_ms (at most two slots)", latest, 0, 2*s.SlotMS),
		within("the start of payload_ms", soonest, 0, latest),
		within("payload_spread_ms (at most slot_ms)", s.PayloadSpreadMS, 0, s.SlotMS),
		within("withheld_share", s.WithheldShare, 0, 1),
		within("the end of bid_gwei", most, 1, maxBidGwei),
		within("the start of bid_gwei", least, 1, most),
		within("bid_spread", s.BidSpread, 0, 1),
		within("bid_rise", s.BidRise, 0, 1),
		within("unenforced_share", s.UnenforcedShare, 0, 1),
		within("listed_builders", s.ListedBuilders, 0, HonestBuilders),
		within("min_bid_gwei", s.MinBidGwei, 0, maxBidGwei),
		within("block_delay_ms (at most half of a block's time)", s.BlockDelayMS, 0, s.GloasTimes().ProposalDeadline/2),
	)
}
