// Package survey asks the operators what they hold and how they are doing. It changes nothing there.
//
// A command surveys only the validators that it concerns. What members say comes with no proof, so it decides only what
// the pool tries, and what the status says. A certificate is verified, whether the store or a member has given it.
package survey

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Snapshot is what the log and the members said of some validators at one time, by validator id. It never changes.
type Snapshot map[manifest.Digest]*Key

// Key is one validator that has a generation, as the log had it when its members were asked.
type Key struct {
	*poolstate.Validator
	// Holdings has what each member and former member says. One that did not answer is not in it.
	Holdings map[cluster.OperatorID]*keyapi.Holding

	certificates []certified // the latest generation first
}

type certified struct {
	*manifest.Certificate
	digest manifest.Digest
}

// Holdings asks every member and former member of some validators what it holds. The snapshot has no certificates.
func Holdings(conns *calls.Conns, validators []*poolstate.Validator) Snapshot {
	snapshot := Snapshot{}
	calls.Ask(conns, keyapi.Survey, validators, func(v *poolstate.Validator, ask calls.Asker[tbls.PublicKey, keyapi.Holding]) {
		if v.Newest() == nil {
			return
		}
		k := &Key{Validator: v, Holdings: map[cluster.OperatorID]*keyapi.Holding{}}
		snapshot[v.ValidatorID] = k
		for _, id := range everMembers(v) {
			ask(id, v.PublicKey, func(h keyapi.Holding, err error) {
				if err == nil {
					k.Holdings[id] = &h
				}
			})
		}
	})
	return snapshot
}

func everMembers(v *poolstate.Validator) (ids []cluster.OperatorID) {
	if len(v.Generations) == 1 {
		return v.Members()
	}
	for _, generation := range v.Generations {
		ids = cluster.Union(ids, generation.Members)
	}
	return ids
}

// Take is Holdings with the certificates. It fetches those that the store lacks, and stores them.
func Take(conns *calls.Conns, log *poolstate.State, s *store.Store, validators []*poolstate.Validator) (Snapshot, error) {
	snapshot := Holdings(conns, validators)
	stored, err := s.Certificates(slices.Collect(maps.Keys(snapshot)))
	if err != nil {
		return nil, err
	}
	var unsound atomic.Int64
	sound := make([]bool, len(stored))
	fanout.Cores(len(stored), func(i int) {
		if stored[i].Verify() != nil {
			unsound.Add(1)
			return
		}
		sound[i] = log.Backs(&stored[i]) == nil // or else our log is behind the store's
	})
	s.NoteFalse(int(unsound.Load()))
	for i := range stored {
		if k := snapshot[stored[i].ValidatorID]; sound[i] && k != nil {
			k.add(&stored[i])
		}
	}
	// One operator is enough for each certificate, unless that operator lies.
	found := snapshot.fetch(conns, log, false)
	return snapshot, s.SaveCertificates(append(found, snapshot.fetch(conns, log, true)...))
}

func (k *Key) add(c *manifest.Certificate) {
	k.certificates = append(k.certificates, certified{c, c.Digest()})
	slices.SortStableFunc(k.certificates, func(a, b certified) int { return cmp.Compare(b.Generation, a.Generation) })
}

// wanted is a certificate that we ask for.
type wanted struct {
	key     *Key
	sharing manifest.Digest
	claimed []cluster.OperatorID // the operators that say they have it
	found   *manifest.Certificate
}

func (s Snapshot) fetch(conns *calls.Conns, log *poolstate.State, askEvery bool) (found []*manifest.Certificate) {
	var all []*wanted
	for _, k := range s {
		all = append(all, k.wanted()...)
	}
	calls.Ask(conns, keyapi.Show, all, func(w *wanted, ask calls.Asker[keyapi.SharingName, keyapi.Shown]) {
		asked := w.claimed
		if !askEvery {
			asked = asked[int(w.sharing[0])%len(asked):][:1]
		}
		for _, id := range asked {
			ask(id, keyapi.SharingName{PublicKey: w.key.PublicKey, Digest: w.sharing}, func(shown keyapi.Shown, _ error) {
				if w.found == nil && IsCertificateOf(log, w.sharing, shown.Certificate) {
					w.found = shown.Certificate
				}
			})
		}
	})
	for _, w := range all {
		if w.found != nil {
			w.key.add(w.found)
			found = append(found, w.found)
		}
	}
	return found
}

// wanted returns the certificates that we lack, and that somebody claims: those of the generations that the store keeps,
// and of any earlier one that still has a threshold of its shares.
func (k *Key) wanted() (all []*wanted) {
	for number, generation := range k.Generations {
		for _, sharing := range sharingsOf(&generation) {
			isNeeded := number >= len(k.Generations)-store.KeptGenerations || k.isHeld(generation.Members, sharing)
			if !isNeeded || slices.ContainsFunc(k.certificates, func(c certified) bool { return c.digest == sharing }) {
				continue
			}
			if claimed := k.claiming(sharing); len(claimed) > 0 {
				all = append(all, &wanted{key: k, sharing: sharing, claimed: claimed})
			}
		}
	}
	return all
}

// IsCertificateOf checks a certificate that an operator has shown, which may be nil.
func IsCertificateOf(log *poolstate.State, sharing manifest.Digest, c *manifest.Certificate) bool {
	return c != nil && c.Digest() == sharing && log.Backs(c) == nil && c.Verify() == nil
}

// With returns a snapshot in which a later one takes the place of this one.
func (s Snapshot) With(later Snapshot) Snapshot {
	both := make(Snapshot, len(s)+len(later))
	maps.Copy(both, s)
	maps.Copy(both, later)
	return both
}
