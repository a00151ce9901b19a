package handover

import (
	"maps"
	"slices"
	"time"
	"weak"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// switchName names a switch by the generation that it begins.
type switchName struct {
	pool manifest.Digest
	keyapi.GenerationName
}

func (n switchName) at(generation uint32) switchName {
	n.Generation = generation
	return n
}

// finalSwitch is what the final log says of a switch. It never changes.
type finalSwitch struct {
	switchName
	key             tbls.PublicKey
	logged          poolstate.Generation
	former, members manifest.Committee
}

func (s *finalSwitch) isStop() bool { return len(s.members) == 0 }

// ending names the generation that the switch ends.
func (s *finalSwitch) ending() sharedb.GenerationName {
	return sharedb.GenerationName{Pool: s.pool, PublicKey: s.key, Generation: s.Generation - 1}
}

func (s *finalSwitch) statement(chain *duty.Chain, from duty.Epoch) manifest.HandoverStatement {
	return manifest.HandoverStatement{Sharing: s.logged.Sharing, Watermark: manifest.WatermarkOf(from, chain.SlotsPerEpoch)}
}

// openSwitch is a final switch that concerns us, and whose certificate our vault lacks. The Agent's lock guards it.
type openSwitch struct {
	*finalSwitch
	followed bool                        // the next switch is final too
	begunBy0 duty.Epoch                  // the first epoch of generation 0
	sharing  *manifest.Sharing           // nil until a party has shown it
	agreed   map[cluster.OperatorID]bool // the other former members that have given the switch's word
	round    round

	// These are of the generation that it ends, while we wait for the leanXMSS key.
	unclearedAt time.Time  // since when it has awaited our start check, or zero
	signedIn    duty.Epoch // the last epoch in which enough members seemed to sign, or our first look

	// from is the epoch in which the generation begins, once 2f+1 handovers or a certificate have shown that.
	from      duty.Epoch
	handovers []manifest.Handover   // those 2f+1
	unsaved   *manifest.Certificate // of this generation or a later one, for the vault
	settled   bool                  // the vault has had its certificate, or a later one, and has no use for it
}

// round is what we have gathered in one epoch, towards the next epoch's watermark.
type round struct {
	epoch     duty.Epoch
	answered  map[cluster.OperatorID]bool           // successors
	proved    map[cluster.OperatorID]bool           // successors; false after a false proof
	unchecked map[cluster.OperatorID]tbls.Signature // the proofs of successors that are not in proved
	firstCame time.Time                             // when the first proof came
	handovers []manifest.Handover
	waits     error     // why we have not handed over
	signedAt  time.Time // when we have; zero again once the certificate is saved
}

// roundOf forgets what belongs to another epoch.
func (s *openSwitch) roundOf(epoch duty.Epoch) *round {
	if s.round.answered == nil || s.round.epoch != epoch {
		s.round = round{epoch: epoch, answered: map[cluster.OperatorID]bool{}, proved: map[cluster.OperatorID]bool{}}
	}
	return &s.round
}

func (r *round) has(from cluster.OperatorID) bool {
	return slices.ContainsFunc(r.handovers, func(h manifest.Handover) bool { return h.From == from })
}

// isDue reports whether the next epoch's watermark may be signed, and we still lack something of the switch.
func (s *openSwitch) isDue(now duty.Epoch) bool { return !s.settled && s.logged.FirstEpoch <= now+1 }

// isLed reports whether f+1 members have handed over in this epoch. One of them is honest, and has checked the successors.
func (s *openSwitch) isLed() bool { return len(s.round.handovers) > s.former.F() }

// add takes verified handovers for the epoch after this one.
func (s *openSwitch) add(now duty.Epoch, handovers ...manifest.Handover) {
	r := s.roundOf(now)
	for _, h := range handovers {
		if !r.has(h.From) {
			r.handovers = append(r.handovers, h)
		}
	}
	s.complete(now+1, r.handovers)
}

// complete keeps verified handovers of different members for one epoch, if they are a threshold.
func (s *openSwitch) complete(from duty.Epoch, handovers []manifest.Handover) {
	if threshold := s.former.Threshold(); s.handovers == nil && len(handovers) >= threshold {
		s.from, s.handovers = from, slices.Clone(handovers[:threshold])
	}
}

// scan brings the open switches in line with the final logs and the vault.
func (a *Agent) scan() {
	c := a.ShareDB.Contents()
	scanned := map[manifest.Digest]weak.Pointer[poolstate.State]{}
	found := map[switchName]*openSwitch{}
	for _, pool := range a.Logs.Pools() {
		log := a.Logs.Final(pool)
		if scanned[pool] = weak.Make(log); log != nil && scanned[pool] != a.scanned[pool] {
			a.findSwitches(c, log, found)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.switches, func(name switchName, s *openSwitch) bool {
		if !s.round.signedAt.IsZero() && hasCertificate(c, s.finalSwitch) { // from a peer's frame, or from the pool
			a.pace.noteCertified(&s.round)
		}
		if scanned[name.pool] == a.scanned[name.pool] {
			return hasCertificate(c, s.finalSwitch)
		}
		again := found[name]
		if again == nil || again.logged.Word != s.logged.Word {
			return true
		}
		s.followed = again.followed
		delete(found, name)
		return false
	})
	maps.Copy(a.switches, found)
	a.scanned = scanned
}

// findSwitches adds each switch that we are a party to, or that comes after a share of ours.
func (a *Agent) findSwitches(c *sharedb.Contents, log *poolstate.State, found map[switchName]*openSwitch) {
	if log.Operators[a.self.ID].Member() != a.self {
		return
	}
	for v := range log.Concerning(a.self.Identity) {
		if len(v.Generations) < 2 || v.Freed {
			continue
		}
		held, known := c.Of(log.Pool, v.PublicKey)
		holds := known && held.Held()
		for n := 1; n < len(v.Generations); n++ {
			isParty := slices.Contains(v.Generations[n].Members, a.self.ID) || slices.Contains(v.Generations[n-1].Members, a.self.ID)
			if !isParty && !holds {
				continue
			}
			s := &openSwitch{
				finalSwitch: finalSwitchOf(log, v, uint32(n)),
				followed:    n+1 < len(v.Generations),
				begunBy0:    v.Generations[0].FirstEpoch,
				agreed:      map[cluster.OperatorID]bool{},
			}
			if hasCertificate(c, s.finalSwitch) {
				continue
			}
			if s.isStop() {
				s.sharing = new(log.StopSharing(v))
			}
			found[s.switchName] = s
		}
	}
}

func finalSwitchOf(log *poolstate.State, v *poolstate.Validator, generation uint32) *finalSwitch {
	return &finalSwitch{
		switchName: switchName{log.Pool, keyapi.GenerationName{ValidatorID: v.ValidatorID, Generation: generation}},
		key:        v.PublicKey,
		logged:     v.Generations[generation],
		former:     log.Committee(v.Generations[generation-1].Members),
		members:    log.Committee(v.Generations[generation].Members),
	}
}

// hasCertificate reports whether the vault has a certificate of a switch's generation, or of a later one.
func hasCertificate(c *sharedb.Contents, s *finalSwitch) bool {
	v, known := c.Of(s.pool, s.key)
	return known && v.Newest().Generation >= s.Generation
}

// certify saves each certificate that has become whole, or that a party has shown us.
func (a *Agent) certify() {
	chain := a.Host.Chain()
	var whole []*manifest.Certificate
	var done []*openSwitch
	a.mu.Lock()
	for _, s := range a.switches {
		if s.unsaved == nil && s.handovers != nil && s.sharing != nil && !s.settled {
			s.unsaved = &manifest.Certificate{
				Sharing: *s.sharing, Handovers: s.handovers,
				LowWatermark: s.statement(chain, s.from).Watermark, History: s.logged.History,
			}
		}
		if s.unsaved != nil {
			whole, done = append(whole, s.unsaved), append(done, s)
		}
	}
	a.mu.Unlock()
	// A pending share is certified only by its own generation's certificate, which a later one must not overtake.
	slices.SortFunc(whole, func(x, y *manifest.Certificate) int { return int(x.Generation) - int(y.Generation) })
	if err := a.shares.Learn(whole, nil); err != nil {
		a.Log.Error("the certificate of a handover is not saved; we try again", "error", err)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.ShareDB.Contents()
	for _, s := range done {
		s.unsaved, s.settled = nil, !c.IsNews(s.unsaved)
		a.pace.noteCertified(&s.round)
	}
}
