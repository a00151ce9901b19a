package histories

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// keyWatch is all that the operators' vaults have ever held. It checks the first two promises.
type keyWatch struct {
	sharings map[manifest.Digest]*sharing
	byKey    map[tbls.PublicKey][]*sharing
	// live has each key's newest sharing that was live when the world last looked.
	live map[tbls.PublicKey]*sharing
	// forgot has the members that a restore has robbed of a generation's signing limit.
	forgot map[sharedb.GenerationName][]id
	// handedOver has the honest members whose handover somebody has heard.
	handedOver map[promise][]id
}

// promise is a handover that a member has made.
type promise struct {
	of    sharedb.GenerationName
	limit duty.Watermark
}

func newKeyWatch() keyWatch {
	return keyWatch{
		sharings:   map[manifest.Digest]*sharing{},
		byKey:      map[tbls.PublicKey][]*sharing{},
		live:       map[tbls.PublicKey]*sharing{},
		handedOver: map[promise][]id{},
		forgot:     map[sharedb.GenerationName][]id{},
	}
}

type sharing struct {
	manifest.Sharing
	digest        manifest.Digest
	everHeld      map[id]bool
	everCertified map[id]bool
	deceived      map[id]bool                // those that have certified it on the word of a lying node
	lowWatermarks map[duty.Watermark]bool    // with which honest members have had it in service
	signers       map[duty.Epoch]map[id]bool // the honest members that could sign an epoch's vote at any time in it
	told          map[duty.Epoch]*operator   // a member whose limit from a certificate has let it sign an epoch's vote
}

func (s *sharing) threshold() int { return 2*f(len(s.Members)) + 1 }

func (s *sharing) String() string {
	return fmt.Sprintf("%s generation %d (%.2x, %v)", short(s.PublicKey), s.Generation, s.digest[:], s.Members.IDs())
}

func short(key tbls.PublicKey) string { return fmt.Sprintf("key %.3x", key[:]) }

// holding is what one vault holds.
type holding struct {
	shares    map[*sharing]bool
	certified map[*sharing]bool // with or without a share
	inService map[*sharing]*cluster.Validator
	peers     map[manifest.Key]id
}

func (k *keyWatch) sharingOf(s *manifest.Sharing) *sharing {
	digest := s.Digest()
	if k.sharings[digest] == nil {
		k.sharings[digest] = &sharing{
			Sharing: *s, digest: digest, everHeld: map[id]bool{}, everCertified: map[id]bool{},
			lowWatermarks: map[duty.Watermark]bool{}, signers: map[duty.Epoch]map[id]bool{},
			told: map[duty.Epoch]*operator{}, deceived: map[id]bool{},
		}
		k.byKey[s.PublicKey] = append(k.byKey[s.PublicKey], k.sharings[digest])
	}
	return k.sharings[digest]
}

// see notes what an operator's vault holds now.
func (o *operator) see(c *sharedb.Contents) {
	k := &o.w.keys
	h := holding{map[*sharing]bool{}, map[*sharing]bool{}, map[*sharing]*cluster.Validator{}, c.LocalIDs()}
	for _, pending := range c.Pending {
		h.shares[k.sharingOf(&pending.Sharing)] = true
	}
	for _, v := range c.Validators.All {
		for _, held := range v.Generations {
			s := k.sharingOf(&held.Sharing)
			h.certified[s] = true
			if held.Share != nil {
				h.shares[s] = true
				s.everCertified[o.record.ID] = true
			}
		}
	}
	served, _, err := c.InService()
	if err != nil {
		o.w.fail("%v cannot put its shares in service: %v", o, err)
	}
	for _, v := range served.Validators() {
		for _, s := range k.byKey[v.PublicKey] {
			if slices.Equal(s.Shares, v.Shares) {
				h.inService[s] = v
			}
		}
	}
	for s := range h.shares {
		s.everHeld[o.record.ID] = true
	}
	for name := range c.Limits {
		o.everLimited[limitName{name.PublicKey, name.Generation}] = true
	}
	o.contents = c
	o.holding = h
}

// look reads every vault that has changed, and checks what the changes have done. No fault changes a vault unseen, so
// each of them is a command's doing.
func (w *world) look() {
	if w.ctx.Err() != nil {
		return
	}
	w.readLog()
	for _, o := range w.operators {
		if o.process == nil || o.process.manager.ShareDB.Contents() == o.contents {
			continue
		}
		before := o.holding
		vaultBefore := o.contents
		o.see(o.process.manager.ShareDB.Contents())
		w.checkErasures(o, vaultBefore)
		w.checkPromisesKept(o, vaultBefore)
		for s := range before.shares {
			if !o.holding.shares[s] && w.isLogged(s) {
				w.tell("%v erases its share of %v", o, s)
				w.cameUp(caseErased)
			}
		}
		for s := range o.holding.certified {
			if !before.certified[s] {
				w.tell("%v has the certificate of %v", o, s)
				if _, err := w.finalLog().Find(&s.Sharing); err != nil && o.liedTo && s.Generation == 0 {
					s.deceived[o.record.ID] = true // a first generation takes only the member's own reading
				} else if err != nil {
					w.fail("two committees: %v has a certificate of %v, which a reorg can still replace", o, s)
				}
			}
		}
	}
	w.relink()
	w.noteLinks()
	w.noteSigners()
	w.checkLive()
}

// checkPromisesKept holds a member to what it has told others. A handover is only for the chain's own switch, and
// promises that its limit never rises. A receipt promises that the share stays while the log's last switch needs it.
func (w *world) checkPromisesKept(o *operator, before *sharedb.Contents) {
	for name, was := range before.Limits {
		if now, kept := o.contents.Limits[name]; kept && !was.Watermark.Covers(now.Watermark) {
			w.fail("two committees: %v raises its limit of %s from %+v to %+v", o, short(name.PublicKey), was.Watermark, now.Watermark)
		}
	}
	for name, limit := range o.contents.Limits {
		if _, had := before.Limits[name]; !had && !w.isFinalSuccessor(name, limit.Allows) {
			w.fail("two committees: %v hands %s over for a switch that the chain has not finalised", o, short(name.PublicKey))
		}
	}
	for digest := range before.Pending {
		s := w.keys.sharings[digest]
		logged := w.log.sharings[s.PublicKey]
		if !o.holding.shares[s] && len(logged) > 0 && logged[len(logged)-1] == digest && !w.mayHaveLeft(s.PublicKey) {
			w.fail("lost: %v drops its pending share of %v, which the log has", o, s)
		}
	}
}

func (w *world) isFinalSuccessor(of sharedb.GenerationName, is func(manifest.Digest) bool) bool {
	return slices.ContainsFunc(w.finalLog().InOrder(), func(v *poolstate.Validator) bool {
		next := v.Generation(of.Generation + 1)
		return v.PublicKey == of.PublicKey && next != nil && is(next.Sharing)
	})
}

func (w *world) isLogged(s *sharing) bool {
	return slices.Contains(w.log.sharings[s.PublicKey], s.digest)
}

// isLive reports whether the log names a sharing, and a threshold of its shares is with operators that are not gone.
// A cheat's share does not count.
func (w *world) isLive(s *sharing) bool {
	holders := 0
	for _, o := range w.operators {
		if o.holding.shares[s] && !o.gone && (!o.cheat || w.calm) {
			holders++
		}
	}
	return holders >= s.threshold() && w.isLogged(s)
}

// checkLive is the second promise.
func (w *world) checkLive() {
	for key := range w.keys.byKey {
		was := w.keys.live[key]
		w.keys.live[key] = w.newestLive(key)
		if was != nil && w.keys.live[key] == nil && !w.mayBeErased(key) {
			w.fail("lost: %s had a threshold of live shares, and has lost it through a command", short(key))
		}
	}
}

func (w *world) newestLive(key tbls.PublicKey) (newest *sharing) {
	for _, s := range w.keys.byKey[key] {
		if w.isLive(s) && (newest == nil || s.Generation >= newest.Generation) {
			newest = s
		}
	}
	return newest
}

// harm lets a fault take shares and limits from an operator that is down.
func (w *world) harm(o *operator, fault func()) {
	w.look()
	before := o.contents
	held := o.holding.shares
	fault()
	for s := range held {
		if !o.holding.shares[s] && w.isLogged(s) {
			w.tell("%v loses its share of %v", o, s)
			w.cameUp(caseShareRestoredAway)
		}
	}
	for name, limit := range before.Limits {
		if o.contents.Limits[name] != limit && !slices.Contains(w.keys.forgot[name], o.record.ID) {
			w.cameUp(caseLimitForgotten)
			w.keys.forgot[name] = append(w.keys.forgot[name], o.record.ID)
		}
	}
	for key := range w.keys.byKey {
		w.keys.live[key] = w.newestLive(key)
	}
}

// allows reports whether a member with these bounds may sign this epoch's vote.
func (w *world) allows(b cluster.GenerationBounds) bool {
	over := w.source() >= b.LowWatermark.Source && w.epoch() >= b.LowWatermark.Target
	under := w.source() <= b.SigningLimit.Source && w.epoch() < b.SigningLimit.Target
	return over && (under || !b.HasSigningLimit())
}

func (w *world) noteSigners() {
	epoch := w.epoch()
	w.source() // fixes this epoch's
	for _, o := range w.operators {
		if o.process == nil || o.cheat {
			continue
		}
		for s, v := range o.holding.inService {
			bounds := v.GenerationBounds
			s.lowWatermarks[bounds.LowWatermark] = true
			if w.allows(bounds) && o.wasTold(s, bounds) {
				s.told[epoch] = o
			}
			if !w.allows(bounds) || !o.process.passesFence(s, v) {
				continue
			}
			if s.signers[epoch] == nil {
				s.signers[epoch] = map[id]bool{}
			}
			s.signers[epoch][o.record.ID] = true
		}
	}
}

// wasTold reports whether a member has its limit from a certificate, and not from a handover of its own. That limit must
// hold without the start check, which a member's peers or a vouch can give it too.
func (o *operator) wasTold(s *sharing, bounds cluster.GenerationBounds) bool {
	own := promise{sharedb.NameOf(&s.Sharing), bounds.SigningLimit}
	return bounds.HasSigningLimit() && !slices.Contains(o.promises, own)
}

// checkTold holds each such member to every successor's watermark, even if its peers have stopped.
func (w *world) checkTold(old *sharing) {
	for epoch, o := range old.told {
		for _, next := range w.keys.byKey[old.PublicKey] {
			for low := range next.lowWatermarks {
				if next.Generation > old.Generation && epoch >= low.Target {
					w.fail("two committees: %v was told of a successor of %v, and could sign in epoch %d, over %+v of %v",
						o, old, epoch, low, next)
				}
			}
		}
	}
}

func (w *world) cheatsWith(s *sharing) (cheats int) {
	for member := range s.everHeld {
		if w.operator(member).cheat {
			cheats++
		}
	}
	return cheats
}

// signingIn returns the sharings that could sign a key's vote of an epoch. A cheat signs with any share that it has
// ever held, at any time.
func (w *world) signingIn(key tbls.PublicKey, epoch duty.Epoch) (signing []*sharing) {
	for _, s := range w.keys.byKey[key] {
		if len(s.signers[epoch])+w.cheatsWith(s) >= s.threshold() {
			signing = append(signing, s)
		}
	}
	return signing
}

// countsAsCertified leaves out a first generation that only members with lying nodes have, if they are too few to sign.
func (w *world) countsAsCertified(s *sharing) bool {
	signers := w.cheatsWith(s)
	for member := range s.everCertified {
		if !s.deceived[member] {
			return true
		}
		if !w.operator(member).cheat {
			signers++
		}
	}
	return signers >= s.threshold()
}

// checkOneCommittee is the first promise. A generation has one certified sharing. And every vote that one generation
// could sign lies under each low watermark with which a later generation has been in service.
func (w *world) checkOneCommittee() {
	for key, sharings := range w.keys.byKey {
		certified := slices.DeleteFunc(slices.Clone(sharings), func(s *sharing) bool { return !w.countsAsCertified(s) })
		for _, a := range certified {
			for _, b := range certified {
				if a.Generation == b.Generation && a != b {
					w.fail("two committees: both %v and %v are certified", a, b)
				}
			}
		}
		for _, old := range sharings {
			w.checkTold(old)
		}
		for epoch := range w.sources {
			for _, old := range w.signingIn(key, epoch) {
				w.checkUnderSuccessors(old, epoch)
				w.checkUnderHandovers(old, epoch)
			}
		}
	}
}

func (w *world) checkUnderSuccessors(old *sharing, epoch duty.Epoch) {
	if old.Generation > 0 {
		w.cameUp(caseResharedSigns)
	}
	for _, next := range w.keys.byKey[old.PublicKey] {
		for low := range next.lowWatermarks {
			if next.Generation <= old.Generation || epoch < low.Target && w.sources[epoch] <= low.Source {
				continue
			}
			w.fail("two committees: %v could sign in epoch %d with source %d, and %v signs over %+v",
				old, epoch, w.sources[epoch], next, low)
		}
	}
}

// checkUnderHandovers holds a generation to each certificate that the cheats could complete, and show at any time.
func (w *world) checkUnderHandovers(old *sharing, epoch duty.Epoch) {
	for made, honest := range w.keys.handedOver {
		if made.of.PublicKey != old.PublicKey || made.of.Generation < old.Generation ||
			epoch < made.limit.Target && w.sources[epoch] <= made.limit.Source {
			continue
		}
		former := w.log.latest.Validator(old.ValidatorID).Generation(made.of.Generation).Members
		cheats := slices.DeleteFunc(slices.Clone(former), func(member id) bool { return !w.operator(member).cheat })
		if len(honest)+len(cheats) > 2*f(len(former)) {
			w.fail("two committees: %v could sign in epoch %d with source %d, and %v have handed generation %d over at %+v",
				old, epoch, w.sources[epoch], honest, made.of.Generation, made.limit)
		}
	}
}

// noteHandover checks that an honest member has stored the limit that it promises in an answer.
// It reports whether the answer has a handover of that member.
func (w *world) noteHandover(p *process, q keyapi.SwitchQuestion, progress keyapi.SwitchProgress) bool {
	if progress.Waits != "" {
		w.cameUp(caseHandoverRefused)
	}
	if !slices.ContainsFunc(progress.Handovers, func(h manifest.Handover) bool { return h.From == p.record.ID }) {
		return false
	}
	log := w.log.latest
	v := log.Validator(q.ValidatorID)
	made := promise{sharedb.GenerationName{Pool: log.Pool, PublicKey: v.PublicKey, Generation: q.Generation - 1}, log.Watermark(progress.From)}
	w.keys.handedOver[made] = cluster.Union(w.keys.handedOver[made], []id{p.record.ID})
	limit, stored := p.manager.ShareDB.Contents().Limit(made.of)
	// A member that has been restored since may hear its own handover from a peer.
	if !p.restored && (!stored || !made.limit.Covers(limit.Watermark)) {
		w.fail("two committees: %v promises a signing limit that it has not stored", p)
	}
	if !p.restored && !slices.Contains(p.promises, made) {
		w.fail("two committees: %v promises a signing limit that its engine has not accepted", p)
	}
	return true
}
