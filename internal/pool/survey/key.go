package survey

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// This file says where one validator stands, from the log, its certificates and its members' word.

// Threshold returns how many of some members make a signature.
func Threshold(members []cluster.OperatorID) int { return 2*cluster.Tolerated(len(members)) + 1 }

// sharingsOf returns a generation's sharing, or for one of the old log all that it has had, the latest first.
func sharingsOf(g *poolstate.Generation) []manifest.Digest {
	all := []manifest.Digest{g.Sharing}
	for _, old := range slices.Backward(g.Old) {
		if old.Digest != g.Sharing {
			all = append(all, old.Digest)
		}
	}
	return all
}

func holds(h *keyapi.Holding, sharing manifest.Digest) bool {
	return h != nil && (slices.Contains(h.Shares, sharing) || slices.Contains(h.Pending, sharing))
}

// claiming returns the operators that say they can show a sharing's certificate.
func (k *Key) claiming(sharing manifest.Digest) (ids []cluster.OperatorID) {
	for id, h := range k.Holdings {
		if slices.Contains(h.Certified, sharing) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// count returns how many of some members say that they hold a share of a sharing, and how many say that they do not.
func (k *Key) count(members []cluster.OperatorID, sharing manifest.Digest) (holders, shareless int) {
	for _, id := range members {
		if h := k.Holdings[id]; holds(h, sharing) {
			holders++
		} else if h != nil {
			shareless++
		}
	}
	return holders, shareless
}

func (k *Key) isHeld(members []cluster.OperatorID, sharing manifest.Digest) bool {
	holders, _ := k.count(members, sharing)
	return len(members) > 0 && holders >= Threshold(members)
}

// Holders returns how many members of a generation say that they hold a share of it, and how many say that they do not.
func (k *Key) Holders(generation uint32) (holders, shareless int) {
	g := k.Generation(generation)
	return k.count(g.Members, k.sharingOf(g))
}

// sharingOf returns the sharing with which a generation's members work.
func (k *Key) sharingOf(g *poolstate.Generation) manifest.Digest {
	if len(g.Old) == 0 {
		return g.Sharing
	}
	for _, sharing := range sharingsOf(g) {
		if k.isHeld(g.Members, sharing) {
			return sharing
		}
	}
	return g.Sharing
}

// Last returns the number of the newest generation.
func (k *Key) Last() uint32 { return k.NextGeneration() - 1 }

// Certificate returns a generation's certificate, or nil.
func (k *Key) Certificate(generation uint32) (found *manifest.Certificate) {
	sharing := k.sharingOf(k.Generation(generation))
	for _, c := range k.certificates {
		if c.Generation == generation && (found == nil || c.digest == sharing) {
			found = c.Certificate
		}
	}
	return found
}

// Current returns the certificate of the newest generation that has one, or nil.
func (k *Key) Current() *manifest.Certificate {
	if len(k.certificates) == 0 {
		return nil
	}
	return k.Certificate(k.certificates[0].Generation)
}

// Held returns each certificate of which a threshold of members say that they hold shares, the newest first.
// One may lie, and former members keep their shares until every new member has proved its own.
func (k *Key) Held() (held []*manifest.Certificate) {
	for _, c := range k.certificates {
		if k.isHeld(c.Members.IDs(), c.digest) {
			held = append(held, c.Certificate)
		}
	}
	return held
}

// LastImport returns the newest generation that the whole key has dealt, or 0. No shares from before it may deal.
func (k *Key) LastImport() uint32 {
	for number, generation := range slices.Backward(k.Generations) {
		if generation.Kind == poolstate.Import {
			return uint32(number)
		}
	}
	return 0
}

// HasLost reports whether enough of a generation's members answer, and too few of them hold its shares.
// Shares that are only out of reach are not lost.
func (k *Key) HasLost(generation uint32) bool {
	holders, shareless := k.Holders(generation)
	threshold := Threshold(k.Generation(generation).Members)
	return holders < threshold && holders+shareless >= threshold
}

// Dealers returns the certificates whose shares may deal the next generation, the best first. That is the newest
// generation's. An earlier one deals only if its shares are held, and the members of each later one can still hand over.
func (k *Key) Dealers() (dealers []*manifest.Certificate) {
	for generation := k.Last(); ; generation-- {
		holders, shareless := k.Holders(generation)
		threshold := Threshold(k.Generation(generation).Members)
		if c := k.Certificate(generation); c != nil && holders >= threshold {
			dealers = append(dealers, c)
		}
		if generation == k.LastImport() || holders+shareless < threshold {
			return dealers
		}
	}
}

// AwaitsCertificate reports whether the newest generation has no certificate, and may yet get one.
func (k *Key) AwaitsCertificate() bool {
	return k.Certificate(k.Last()) == nil && !k.StoppedUnused() && (k.Stopped() || !k.HasLost(k.Last()))
}

// LacksCommit reports whether a member holds a share of the newest generation, and has not got its certificate.
func (k *Key) LacksCommit() bool {
	sharing := k.sharingOf(k.Newest())
	for _, h := range k.Holdings {
		if slices.Contains(h.Pending, sharing) {
			return true
		}
	}
	return false
}

// HasMemberBehind reports whether a member of the newest generation has only certificates of earlier ones. Until it gets
// the newest, it may sign with an earlier share.
func (k *Key) HasMemberBehind() bool {
	sharing := k.sharingOf(k.Newest())
	return slices.ContainsFunc(k.Newest().Members, func(id cluster.OperatorID) bool {
		h := k.Holdings[id]
		return h != nil && len(h.Certified) > 0 && !slices.Contains(h.Certified, sharing)
	})
}

// IsOnChain reports whether over f members, and so an honest one, say that they have found the key on the chain.
func (k *Key) IsOnChain() bool {
	found := 0
	for _, id := range k.Members() {
		if h := k.Holdings[id]; h != nil && len(h.Certified) > 0 && !h.Unindexed {
			found++
		}
	}
	return found > cluster.Tolerated(len(k.Members()))
}

// MayRunElsewhere reports whether a member has seen the key sign elsewhere since its last import, or can no longer find out.
func (k *Key) MayRunElsewhere() bool {
	return slices.ContainsFunc(k.Members(), func(id cluster.OperatorID) bool {
		h := k.Holdings[id]
		isOfEarlier := func(g poolstate.Generation) bool { return g.Has(h.Import.Sharing) }
		return h != nil && (h.DoppelgangerDetected || h.DoppelgangerMissed) && !slices.ContainsFunc(k.Generations[:k.LastImport()], isOfEarlier)
	})
}

// HasPassedCheck reports whether enough members to sign say that their newest shares are past any doppelganger check.
func (k *Key) HasPassedCheck() bool {
	sharing, passed := k.sharingOf(k.Newest()), 0
	for _, id := range k.Members() {
		if h := k.Holdings[id]; h != nil && slices.Contains(h.Shares, sharing) && !h.DoppelgangerChecking && !h.DoppelgangerDetected {
			passed++
		}
	}
	return passed >= Threshold(k.Members())
}

// SeesWithdrawal reports whether over f members say that the validator is paid out, and at most f deny it.
// Silent members count neither way, so that a validator can be freed after most members have gone.
func (k *Key) SeesWithdrawal() bool {
	members := k.Generations[k.begun()].Members
	var agreeing, denying int
	for _, id := range members {
		switch h := k.Holdings[id]; {
		case h == nil:
		case h.Withdrawn:
			agreeing++
		case len(h.Shares) > 0:
			denying++
		}
	}
	f := cluster.Tolerated(len(members))
	return agreeing > f && denying <= f
}

// begun returns the newest generation that has been handed over to. It needs no certificate at hand, and then goes by
// the operators' word: over f say that they have one, or all that answer do.
func (k *Key) begun() uint32 {
	for number := k.Last(); number > 0; number-- {
		g, former := k.Generation(number), k.Generation(number-1)
		var claims, answers int
		for _, id := range cluster.Union(g.Members, former.Members) {
			if h := k.Holdings[id]; h != nil {
				answers++
				if slices.ContainsFunc(h.Certified, g.Has) {
					claims++
				}
			}
		}
		if k.Certificate(number) != nil || claims == answers || claims > cluster.Tolerated(max(len(g.Members), len(former.Members))) {
			return number
		}
	}
	return 0
}

// SignsFrom returns the first epoch in which a generation can sign, given that of its certificate's watermark.
// An import's doppelganger check begins after its history, and after its handover or else once its switch is final.
func SignsFrom(g *poolstate.Generation, number uint32, watermark duty.Epoch) duty.Epoch {
	first := max(g.FirstEpoch, watermark, g.History.Target)
	switch {
	case g.Kind != poolstate.Import || g.OfOldLog() || first == 0:
		return first
	case number == 0:
		return max(g.History.Target+1, max(g.FirstEpoch, 1)-1) + sharedb.DoppelgangerEpochs
	}
	return first + 1 + sharedb.DoppelgangerEpochs
}
