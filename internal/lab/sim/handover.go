package sim

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// From firstHandoverSeed on, two seeds in four have a handover, apart from the aimed ones, which draw their own.
const firstHandoverSeed = 2_000_000_000

// callPause is how long a pool or a peer waits before it tries an operator again.
const callPause = 700 * time.Millisecond

// handover moves validators of one committee to new members that already hold their shares. The simulation
// plays the pool and the key managers' answers to it, on real share databases.
// It signs nothing, since a vault is trusted.
type handover struct {
	Former, Successors []uint32
	Validators         []int
	At                 time.Duration
	Careless           bool          // the pool asks for no signing limit at all, so each member's own must do
	CallsSnapshots     bool          // the pool's call waits for a suspended snapshot, which finds it first of all on waking
	Lag                time.Duration // how late a member may hear of the certificate
	Rollbacks          float64       // share of the lost disks that bring back the vault from before the handover
}

// drawHandover has a stream of its own, so that it shifts no other draw.
func (a *scriptWriter) drawHandover(former []uint32) *handover {
	random := rand.New(scenario.Stream(a.plan.Seed, "handover"))
	epoch := milliseconds(a.plan.SlotMS * int64(a.plan.SlotsPerEpoch))
	h := &handover{
		Former: former, At: milliseconds(random.Int64N(a.plan.EndMS() * 2 / 3)),
		Careless: random.IntN(3) == 0, Lag: pick(random, 0, 0, epoch/2, 4*epoch), Rollbacks: pick(random, 0, 0, 0.5, 1),
	}
	others := slices.DeleteFunc(shuffled(random, a.plan.OperatorIDs()), func(id uint32) bool { return slices.Contains(former, id) })
	fresh := pick(random, 0, 1, len(others), len(others))
	candidates := slices.Concat(others[:min(fresh, len(others))], shuffled(random, former), others[min(fresh, len(others)):])
	size := pick(random, len(former), len(former), 4, 7)
	if size > len(candidates) {
		size = len(former)
	}
	h.Successors = slices.Sorted(slices.Values(candidates[:size]))
	for v, members := range a.plan.Committees {
		if slices.Equal(members, former) && (len(h.Validators) == 0 || random.IntN(4) > 0) {
			h.Validators = append(h.Validators, v)
		}
	}
	if random.IntN(3) == 0 { // the new members' first vote would surround the last of the former members
		bait := a.during(scenario.Bait, ((h.At + 2*milliseconds(a.plan.SlotMS)).Truncate(epoch) + epoch).Milliseconds(), epoch.Milliseconds())
		bait.With = scenario.BaitSurround
		a.add(bait, h.Successors...)
	}
	return h
}

// succession is how far one validator's handover has come.
type succession struct {
	generations [2]*cluster.Validator
	sharing     manifest.Sharing // of the new members
	releases    map[cluster.OperatorID]duty.Watermark
	logged      []duty.Epoch                         // of each limit that an honest member has promised
	farAhead    map[cluster.OperatorID]bool          // the member has promised a limit beyond the next epoch
	watermark   *duty.Watermark                      // of the certificate, once there is one
	heard       map[cluster.OperatorID]time.Duration // when each operator last took that in
}

// prepareHandover gives the new members their shares as pending, and schedules the pool's call.
func (s *simulation) prepareHandover(records map[cluster.OperatorID]manifest.OperatorRecord) {
	s.successions = map[duty.ValidatorIndex]*succession{}
	for _, index := range s.handover.Validators {
		old, successor := s.keys.Cluster.Validator(duty.ValidatorIndex(index)), s.keys.Successors[duty.ValidatorIndex(index)]
		c := &succession{
			sharing:  s.keys.Sharing(&successor, records),
			releases: map[cluster.OperatorID]duty.Watermark{}, heard: map[cluster.OperatorID]time.Duration{},
		}
		c.farAhead = map[cluster.OperatorID]bool{}
		c.sharing.Former = s.keys.Sharing(old, records).Members
		c.generations = [2]*cluster.Validator{old, must(cluster.New(s.keys.Cluster.Network, s.keys.Cluster.Operators(), []cluster.Validator{successor})).Validators()[0]}
		s.successions[old.Index] = c
		for _, id := range successor.Operators {
			vault := s.machineOf(id).volume.vault
			vault.Peers, vault.Pending[c.sharing.Digest()] = records, sharedb.PendingShare{Sharing: c.sharing, Share: s.keys.Secrets[id].Shares[successor.GenerationID()]}
		}
	}
	s.at(s.handover.At, func() {
		if epoch := s.chain.EpochOf(s.trueSlot()+2) + 1; !s.handover.Careless {
			s.asked = duty.Watermark{Source: s.world.Source(epoch - 1), Target: epoch, Slot: s.chain.FirstSlot(epoch)}
		}
		s.log("pool: asks %v to release under %+v", s.handover.Former, s.asked)
		for _, id := range s.handover.Former {
			if m := s.machineOf(cluster.OperatorID(id)); s.handover.CallsSnapshots && m.suspended.serving() {
				m.suspended.called = true
			} else {
				m.call(s.upTo(callPause), (*process).release)
			}
		}
	})
}

// call has a key manager do something, as soon as its operator can be reached. A call to a paused process waits in its socket.
func (m *machine) call(after time.Duration, do func(*process)) {
	m.after(after, func() {
		p, answered := m.main, false
		if p.serving() && !m.under(scenario.Isolate) {
			p.Post(func() {
				if !answered {
					answered = true
					do(p)
				}
			})
		}
		if !answered {
			m.after(callPause, func() {
				if !answered {
					answered = true
					m.call(0, do)
				}
			})
		}
	})
}

// release is what a key manager does when its pool asks for signing limits. The pool calls again if it hears nothing.
func (p *process) release() {
	limits, promised := map[*succession]duty.Watermark{}, false
	p.after(3*callPause, func() {
		if !promised {
			p.call(0, (*process).release)
		}
	})
	var askNext func()
	askNext = func() {
		open := p.uncertified()
		i := slices.IndexFunc(open, func(c *succession) bool { _, set := limits[c]; return !set })
		if i < 0 || p.lies {
			promised = true
			p.promise(limits)
			return
		}
		p.setLowestLimit(open[i].sharing.PublicKey, func(limit duty.Watermark) {
			limits[open[i]] = limit
			askNext()
		})
	}
	p.driver.ExpectHandovers()
	askNext()
}

// setLowestLimit plays the worst pool that there can be. That pool tries every watermark from the one that it wants
// upwards, so each member stores the lowest limit that it would accept. A member then signs any watermark over its
// limit.
func (p *process) setLowestLimit(key tbls.PublicKey, done func(duty.Watermark)) {
	const farAhead = 1 << 20
	vault := p.Contents()
	if stored, found := vault.Limit(sharedb.GenerationName{Pool: dealer.Pool, PublicKey: key}); found {
		done(stored.Watermark)
		return
	}
	former := vault.Describe(vault.Validators.Get(key), 0)
	at := func(source, target int) duty.Watermark {
		epoch := duty.Epoch(max(target, 1))
		return p.asked.Max(duty.Watermark{Source: duty.Epoch(source), Target: epoch, Slot: p.chain.FirstSlot(epoch)})
	}
	accepts := func(limit duty.Watermark) (accepted bool) {
		p.driver.AskAboutLimit(engine.CheckSigningLimit{Validator: &former, Limit: limit}, func(err error) {
			accepted = err == nil
		})
		return accepted
	}
	// The first question may wait for a reading of the clocks. The rest are answered at once.
	highest := engine.CheckSigningLimit{Validator: &former, Limit: at(farAhead, farAhead)}
	p.driver.AskAboutLimit(highest, func(err error) {
		if err != nil {
			return
		}
		target := sort.Search(farAhead, func(target int) bool { return accepts(at(farAhead, target)) })
		source := sort.Search(farAhead, func(source int) bool { return accepts(at(source, target)) })
		p.driver.AskAboutLimit(engine.SetSigningLimit{Validator: &former, Limit: at(source, target)}, func(err error) {
			if err == nil {
				done(at(source, target))
			}
		})
	})
}

// uncertified returns the handovers that still lack a certificate.
func (s *simulation) uncertified() (open []*succession) {
	for _, index := range s.handover.Validators {
		if c := s.successions[duty.ValidatorIndex(index)]; c.watermark == nil {
			open = append(open, c)
		}
	}
	return open
}

// promise saves the signing limits, and tells the pool. A Byzantine member promises to have signed nothing, and carries on.
func (p *process) promise(limits map[*succession]duty.Watermark) {
	var certified []*succession
	p.promised = true
	p.update(func(vault *sharedb.Contents) {
		for _, c := range p.uncertified() {
			if c.releases[p.id] = limits[c]; !p.lies {
				vault.End(sharedb.NameBefore(&c.sharing), limits[c], c.sharing.Digest())
				c.notePromise(p.id, limits[c], p.chain.EpochOf(p.trueSlot()))
			}
			if len(c.releases) == c.generations[0].Committee().Threshold() {
				certified = append(certified, c)
			}
		}
	})
	for _, c := range certified {
		c.watermark = new(duty.Watermark)
		for _, limit := range c.releases {
			*c.watermark = c.watermark.Max(limit)
		}
		p.log("pool: validator %d goes to %v from %+v", c.generations[0].Index, p.handover.Successors, *c.watermark)
		p.counts.Handovers++
	}
	for _, m := range p.machines {
		if len(certified) > 0 {
			m.awaitNews()
		}
	}
}

// awaitNews schedules the moment at which the operator hears of the certificates.
func (m *machine) awaitNews() {
	lag := callPause
	if m.chance(0.5) {
		lag += m.handover.Lag
	}
	m.call(m.upTo(lag), (*process).learn)
}

// learn takes in the certificates that there are.
func (p *process) learn() {
	p.update(func(vault *sharedb.Contents) {
		for _, index := range p.handover.Validators {
			c := p.successions[duty.ValidatorIndex(index)]
			if c.watermark != nil && vault.Learn(c.certificate(), false) {
				c.heard[p.id] = p.now
			}
		}
	})
	p.followChain()
}

// certificate returns the certificate as the pool's log would back it.
func (c *succession) certificate() sharedb.Backed {
	return sharedb.Backed{
		Certificate: &manifest.Certificate{Sharing: c.sharing, LowWatermark: *c.watermark},
		Logged:      &poolstate.Generation{Kind: poolstate.Reshare, Sharing: c.sharing.Digest()},
		FirstEpoch:  c.watermark.Target,
		Policies:    c.generations[1].Policies,
	}
}

// Contents implements driver.ShareDB.
func (p *process) Contents() *sharedb.Contents { return p.volume.vault }

// Update implements driver.ShareDB. It changes a copy of the vault, and has the running operator follow.
func (p *process) Update(change func(*sharedb.Contents) bool) error {
	vault := p.volume.vault.Clone()
	if change(vault) {
		p.volume.vault = vault
		p.After(0, p.driver.Reseat)
	}
	return nil
}

func (p *process) update(change func(*sharedb.Contents)) {
	_ = p.Update(func(vault *sharedb.Contents) bool { change(vault); return true }) // a simulated vault never fails
}

// vaultAfterLoss returns the vault that an operator has when it is back with an old or empty disk.
func (m *machine) vaultAfterLoss() *sharedb.Contents {
	if m.handover == nil || !m.chance(m.handover.Rollbacks) {
		return m.volume.vault
	}
	m.counts.Faults.add("old vault", 1)
	m.rollBack()
	return m.firstVault
}

// rollBack notes that the operator may have forgotten the certificates, which its peers then tell it again.
func (m *machine) rollBack() {
	for _, c := range m.successions {
		delete(c.heard, m.id)
	}
	if m.handover != nil {
		m.awaitNews()
	}
}

// membersFor returns whose duty it is, or nil if it falls where a handover may cost it.
func (s *simulation) membersFor(d duty.Duty) []uint32 {
	c, epoch := s.successions[d.Validator], s.chain.EpochOf(d.Slot)
	source := s.world.Source(epoch)
	if c == nil || s.world.Start(d.Slot+1) <= s.handover.At || epoch < s.asked.Target && source <= s.asked.Source {
		return s.plan.Committees[d.Validator]
	}
	if c.watermark == nil || epoch < c.watermark.Target || source < c.watermark.Source {
		return nil
	}
	for _, id := range c.generations[1].Operators {
		if at, has := c.heard[id]; !has || at > s.world.Start(d.Slot-2) {
			return nil
		}
	}
	return s.handover.Successors
}
