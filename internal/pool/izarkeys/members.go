package izarkeys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// Pool is what a command needs of its pool.
type Pool struct {
	Dir    string
	Caller calls.Caller
	Silent map[cluster.OperatorID]error // Custodies does not call these
	// ReadLog returns the pool's log, as recent as can be had.
	ReadLog  func() *poolstate.State
	Progress func(step string, done, total int)
}

// committee is a validator's members, and what they have said last.
type committee struct {
	*poolstate.Validator
	standings map[cluster.OperatorID]keyapi.CeremonyStanding // of each member that has answered
	progress  map[cluster.OperatorID]keyapi.CeremonyProgress // of each that has an unfinished ceremony
}

// ceremonies has all unfinished ceremonies of each operator that has answered.
type ceremonies = map[cluster.OperatorID][]keyapi.CeremonyProgress

// ask asks for the ceremonies before the keys. A member that finishes in between then shows both, and never neither.
func ask(conns *calls.Conns, committees []*committee) ceremonies {
	var all []cluster.OperatorID
	for _, c := range committees {
		all = cluster.Union(all, c.Members())
	}
	unfinished := calls.AskEach(conns, keyapi.ListCeremonies, all, keyapi.None{})
	calls.Ask(conns, keyapi.ShowIzarKey, committees, func(c *committee, ask calls.Asker[tbls.PublicKey, keyapi.CeremonyStanding]) {
		c.standings, c.progress = map[cluster.OperatorID]keyapi.CeremonyStanding{}, map[cluster.OperatorID]keyapi.CeremonyProgress{}
		for _, member := range c.Members() {
			for _, p := range unfinished[member] {
				if p.Validator == c.PublicKey {
					c.progress[member] = p
				}
			}
			ask(member, c.PublicKey, func(standing keyapi.CeremonyStanding, err error) {
				if err == nil {
					c.standings[member] = standing
				}
			})
		}
	})
	return unfinished
}

// tell sends some members one question, and returns why each has refused it, if it has.
func tell[Q any](conns *calls.Conns, step keyapi.Step[Q, keyapi.None], members []cluster.OperatorID, question Q) map[cluster.OperatorID]error {
	var mu sync.Mutex
	refusals := map[cluster.OperatorID]error{}
	calls.Ask(conns, step, members, func(member cluster.OperatorID, ask calls.Asker[Q, keyapi.None]) {
		ask(member, question, func(_ keyapi.None, err error) {
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				refusals[member] = blame(conns, member, err)
			}
		})
	})
	return refusals
}

func blame(conns *calls.Conns, member cluster.OperatorID, err error) error {
	return fmt.Errorf("%s: %w", conns.Operators[member].Name, err)
}

// firstOf returns the refusal of the lowest id, or nil.
func firstOf(refusals map[cluster.OperatorID]error) error {
	if len(refusals) == 0 {
		return nil
	}
	return refusals[slices.Min(slices.Collect(maps.Keys(refusals)))]
}

// checkAnswered names a member that has not answered.
func (c *committee) checkAnswered(conns *calls.Conns) error {
	for _, member := range c.Members() {
		if _, answered := c.standings[member]; !answered {
			return blame(conns, member, cmp.Or(conns.Failure(member), errors.New("it has refused to answer")))
		}
	}
	return nil
}

// certified returns the sound certificate that most members show, and those members. One alone may have made it up.
func (c *committee) certified() (certificate *izarkey.Certificate, holders []cluster.OperatorID) {
	shownBy := map[manifest.Digest][]cluster.OperatorID{}
	for _, member := range c.Members() {
		if shown := c.standings[member].Certificate; shown != nil && shown.Charter.Validator == c.PublicKey && shown.Verify() == nil {
			digest := shown.Digest()
			if shownBy[digest] = append(shownBy[digest], member); len(shownBy[digest]) > len(holders) {
				certificate, holders = shown, shownBy[digest]
			}
		}
	}
	return certificate, holders
}

// ErrCertified says that a ceremony was not abandoned, since its key exists.
var ErrCertified = errors.New("its key is certified, so the ceremony cannot be abandoned: `splitkey pool izar create` finishes it")

// ErrPledged says that a ceremony can be abandoned only after a resharing.
var ErrPledged = errors.New("members have signed its certificate, and erase it only after a resharing: " +
	"run `splitkey pool izar abandon` with the guardian, or after `splitkey pool move`")

// ErrNoCeremony says that there is nothing to abandon.
var ErrNoCeremony = errors.New("no member has a ceremony of it")

// Abandon has a validator's members erase its unfinished ceremony.
func (p Pool) Abandon(ctx context.Context, v *poolstate.Validator) error {
	conns := p.Caller.Connect(ctx, nil)
	defer conns.Close()
	c := &committee{Validator: v}
	if ask(conns, []*committee{c}); c.checkErasable(conns) != nil {
		return c.checkErasable(conns)
	}
	unhalted := tell(conns, keyapi.HaltCeremony, c.Members(), v.PublicKey)
	ask(conns, []*committee{c})
	for member := range unhalted {
		delete(c.standings, member) // it may yet take a certificate
	}
	// A liar may have given its signature to one member only. If an honest one takes that certificate, the key is real.
	for _, member := range c.Members() {
		if shown := c.standings[member].Certificate; shown != nil && shown.Charter.Validator == v.PublicKey {
			others := slices.DeleteFunc(slices.Clone(c.Members()), func(other cluster.OperatorID) bool { return other == member })
			if refusals := tell(conns, keyapi.AdoptCertificate, others, *shown); len(refusals) < len(others)-1 {
				return ErrCertified
			}
		}
	}
	if err := c.checkErasable(conns); err != nil {
		return err
	}
	var unerased error
	erasing := slices.Collect(maps.Keys(c.progress))
	if slices.ContainsFunc(erasing, func(member cluster.OperatorID) bool { return c.progress[member].NeedsResharing }) {
		// One on v0.3.0 would erase all the same.
		erasing = slices.DeleteFunc(erasing, func(member cluster.OperatorID) bool { return c.progress[member].Pledged })
		unerased = ErrPledged
	}
	return cmp.Or(firstOf(tell(conns, keyapi.EraseCeremony, erasing, v.PublicKey)), unerased)
}

func (c *committee) checkErasable(conns *calls.Conns) error {
	_, holders := c.certified()
	silent := c.checkAnswered(conns)
	switch {
	case len(c.progress) == 0:
		return cmp.Or(silent, ErrNoCeremony)
	case len(holders) > 1:
		return ErrCertified
	}
	for _, p := range c.progress {
		if p.Pledged && silent != nil {
			return fmt.Errorf("its certificate may exist, so all members must answer, or the silent one be replaced: %w", silent)
		}
	}
	return nil
}

// keep stores a finished key, once the folder has a table whose hash and root are the certificate's.
func (p Pool) keep(ctx context.Context, k *Key, holders []cluster.OperatorID) error {
	if _, err := disk.OS(string(izarkey.TablesIn(p.Dir))); err != nil {
		return err
	}
	err := p.checkCopy(k)
	for _, mayBeRelayed := range []bool{false, true} {
		for _, holder := range holders {
			if err != nil && ctx.Err() == nil {
				err = p.copyTable(ctx, k, p.Caller.Operators[holder], mayBeRelayed)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("its key is made, but its table could not be copied: %w", err)
	}
	return k.Save(p.Dir)
}

func (p Pool) copyTable(ctx context.Context, k *Key, from manifest.OperatorRecord, mayBeRelayed bool) error {
	size := int64(k.Certificate.Charter.Layout.Leaves) * txmss.EntrySize
	fetch := ceremony.Fetch{Certificate: &k.Certificate, Path: k.TablePath(p.Dir), Uplink: new(background.Uplink), Progress: func(have int64) {
		p.Progress("copying a table from "+from.Name+", in MB", int(have/1e6), int(size/1e6))
	}}
	err := fetch.From(ctx, func() (*keyapi.Conn, error) {
		calling, cancel := context.WithTimeout(ctx, p.Caller.Timeout)
		defer cancel()
		conn, _, err := p.Caller.Call(calling, from)
		if err == nil && !mayBeRelayed && ceremony.IsRelayed(conn) {
			err = cmp.Or(conn.Close(), errors.New("it answers only through forwarders"))
		}
		return conn, err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", from.Name, err)
	}
	return p.checkCopy(k)
}

func (p Pool) checkCopy(k *Key) error {
	c := &k.Certificate
	tree, hash, err := izarkey.Scan(k.TablePath(p.Dir), c.Key.Parameter(), c.Charter.Layout.Leaves)
	if err == nil && (hash != c.Table || tree.PublicKey() != c.Key) {
		return errors.New("the table is not the certified key's")
	}
	return err
}

// Custody is what a validator's members say of its leanXMSS key.
type Custody struct {
	Key               xmss.PublicKey       // that most of them show; zero if none shows one
	Certificate       *izarkey.Certificate // of that key, or nil
	Holders, Answered int
	Making            int // how many have an unfinished ceremony
	// Ready say that they could sign with it. Lacking are the others that have answered.
	Ready, Lacking []cluster.OperatorID
	Bare           []cluster.OperatorID // those of the Lacking that have nothing of the key
	BackedUp       []cluster.OperatorID // those that hold the key, and say that their last backup does
}

// Custodies asks each validator's newest members.
func (p Pool) Custodies(ctx context.Context, validators []*poolstate.Validator) map[tbls.PublicKey]Custody {
	conns := p.Caller.Connect(ctx, p.Silent)
	defer conns.Close()
	committees := make([]*committee, len(validators))
	for i, v := range validators {
		committees[i] = &committee{Validator: v}
	}
	ask(conns, committees)
	custodies := map[tbls.PublicKey]Custody{}
	for _, c := range committees {
		custody := Custody{Answered: len(c.standings), Making: len(c.progress)}
		certificate, holders := c.certified()
		if certificate != nil {
			custody.Key, custody.Certificate, custody.Holders = certificate.Key, certificate, len(holders)
		}
		for _, member := range slices.Sorted(maps.Keys(c.standings)) {
			if slices.Contains(holders, member) && !c.standings[member].Incomplete {
				custody.Ready = append(custody.Ready, member)
			} else {
				custody.Lacking = append(custody.Lacking, member)
			}
			if !slices.Contains(holders, member) {
				custody.Bare = append(custody.Bare, member)
			} else if c.standings[member].BackedUp {
				custody.BackedUp = append(custody.BackedUp, member)
			}
		}
		custodies[c.PublicKey] = custody
	}
	return custodies
}
