package poolstate_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

type (
	ids     = []cluster.OperatorID
	digests = []manifest.Digest
	Order   = mandate.Order
)

var (
	firstFour = ids{1, 2, 3, 4}
	otherFour = ids{1, 2, 3, 5}
	theSecret = testpool.Secret(1000)
	theKey    = mandate.BLS(theSecret.PublicKey())
	theID     = manifest.ImportID(theKey.BLS)

	// Operator 13 has the provider of operator 1.
	usualDefinition = testpool.Definition(14, func(d *manifest.PoolDefinition) {
		for _, id := range (ids{1, 13}) {
			record := testpool.Record(id)
			record.Labels = map[string]string{"provider": "acme"}
			d.Operators[id-1] = testpool.Must(record.Sign(testpool.Identity(id)))
		}
	})
)

// pool is a pool of fourteen operators, in epoch 10. At each record it checks that the state before has not changed,
// and that a void record has changed nothing.
type pool struct {
	*testpool.Pool
	t *testing.T
}

func newPool(t *testing.T, changes ...func(*manifest.PoolDefinition)) pool {
	definition := usualDefinition
	if len(changes) > 0 {
		definition = testpool.Definition(14, changes...)
	}
	return pool{testpool.New(definition).InEpoch(10), t}
}

// withKey returns a pool in which theKey has generation 0, with the first four operators.
func withKey(t *testing.T) pool {
	p := newPool(t)
	p.Import(theSecret, firstFour, duty.Watermark{})
	return p
}

func (p pool) fork() pool { return pool{p.Fork(), p.t} }

func (p pool) key() *Validator { return p.State.Validator(theID) }

// essence is all of a state that a void record must leave alone.
func essence(s *State) string {
	return string(codec.Marshal(s.Terms)) + string(codec.Marshal(s.InOrder()))
}

// lands adds a record. What is wanted is nil if it must count, and else an error or some words of the reason.
func (p pool) lands(record anchor.Append, want any) {
	p.t.Helper()
	before := p.State
	snapshot := before.Snapshot()
	void := p.Land(record)
	expect(p.t, void, want)
	if !bytes.Equal(before.Snapshot(), snapshot) {
		p.t.Error("a record has changed an earlier state")
	}
	if void != nil && essence(p.State) != essence(before) {
		p.t.Error("a void record has changed the state")
	}
}

func (p pool) writes(entry Entry, want any) {
	p.t.Helper()
	p.lands(p.Seal(p.HotKey, entry), want)
}

// orders returns the digest of the mandate.
func (p pool) orders(order Order, want any) manifest.Digest {
	p.t.Helper()
	m := p.Mandate(order)
	p.writes(Entry{Mandate: m}, want)
	return m.Digest()
}

func (p pool) confirms(digest manifest.Digest, want any) {
	p.t.Helper()
	p.writes(Entry{Confirm: &digest}, want)
}

// proved returns the switch for theKey's open move.
func (p pool) proved() Entry { return p.Switches(p.Deal(theID, theSecret)) }

func expect(t *testing.T, err error, want any) {
	t.Helper()
	asWanted := err == nil
	switch want := want.(type) {
	case error:
		asWanted = errors.Is(err, want)
	case string:
		asWanted = err != nil && strings.Contains(err.Error(), want)
	}
	if !asWanted {
		t.Errorf("got %v, want %v", err, want)
	}
}

func move(generation uint32, members ids) []mandate.Move {
	return []mandate.Move{{ValidatorID: theID, Key: theKey, Generation: generation, Members: members}}
}

func reshare(generation uint32, members ids) Order { return Order{Reshare: move(generation, members)} }

func admit(id cluster.OperatorID) Order {
	return Order{Admit: []manifest.OperatorRecord{testpool.Record(id)}}
}

func guardianOf(names ...string) *mandate.Guardian {
	guardian := manifest.Guardian{Threshold: 1}
	for _, name := range names {
		guardian.Keys = append(guardian.Keys, manifest.KeyOf(testpool.Key(name)))
	}
	return mandate.GuardianOf(guardian)
}

var harmless = Order{Vouch: &mandate.Vouch{}}
