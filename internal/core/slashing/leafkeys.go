package slashing

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// LeafStore holds an operator's parts of leanXMSS keys. It is safe for concurrent use.
type LeafStore interface {
	// Secrets returns ours for a generation, or nil. It never waits.
	Secrets(*cluster.Validator) *txmss.Secrets
	// Leaf reads from the table of a validator's key.
	Leaf(v *cluster.Validator, leaf uint32) (*txmss.Entry, xmss.Path, error)
}

// LeafKeys does the steps of a leanXMSS signature that spend no leaf. It gives no secret away, so the engine may have it.
// The zero value has no key.
type LeafKeys struct{ store LeafStore }

// NewLeafKeys returns the keys in a store.
func NewLeafKeys(store LeafStore) LeafKeys { return LeafKeys{store} }

func (k LeafKeys) secrets(v *cluster.Validator) *txmss.Secrets {
	if k.store == nil || v.Izar == nil {
		return nil
	}
	return k.store.Secrets(v)
}

// CoinShare returns our share of the coin for a message at a leaf, or nil if we lack the key.
func (k LeafKeys) CoinShare(v *cluster.Validator, leaf uint32, m xmss.Message) []byte {
	secrets := k.secrets(v)
	if secrets == nil {
		return nil
	}
	return secrets.CoinShare(txmss.Request{Key: v.Izar.Key, Leaf: leaf, Message: m})
}

// Opening is a use of a leaf, with that leaf's part of our own table. Only Open makes one.
type Opening struct {
	signing *txmss.Signing
	entry   *txmss.Entry
	path    xmss.Path

	unanimous bool // every member has sent its coin share
}

// Open grinds from a coin, and reads the table. It takes some milliseconds.
func (k LeafKeys) Open(v *cluster.Validator, leaf uint32, m xmss.Message, coinShares *txmss.Shares) (*Opening, error) {
	if k.secrets(v) == nil {
		return nil, ErrNoIzarKey
	}
	entry, path, err := k.store.Leaf(v, leaf)
	if err != nil {
		return nil, fmt.Errorf("%w, since its table cannot be read: %w", ErrNoIzarKey, err)
	}
	signing, err := txmss.Request{Key: v.Izar.Key, Leaf: leaf, Message: m}.Toss(coinShares)
	if err != nil {
		return nil, err
	}
	return &Opening{signing, entry, path, coinShares.Count() == txmss.Members}, nil
}

// Use returns what the leaf would be spent on.
func (o *Opening) Use() xmss.Use { return o.signing.Use() }

// Combine is txmss.Signing.CombineOn.
func (o *Opening) Combine(partials *txmss.Shares) (_ *xmss.Signature, liars []txmss.Seat, _ error) {
	return o.signing.CombineOn(o.path, o.entry, partials)
}

// UseLeafKeys lets the signer sign under Izar. Call it before the first Sign.
func (s *Signer) UseLeafKeys(keys LeafKeys) { s.leafKeys = keys }

var errScheme = errors.New("the fork of its slot has changed its kind of signature meanwhile")

// checkScheme refuses a request whose scheme is not that of its slot and of its message.
func (s *Signer) checkScheme(r *SignRequest) error {
	hashBased := r.Opening != nil
	if s.chain.RulesAt(r.Duty.Slot).HashBased != hashBased || s.chain.RulesIn(r.Message.SignedIn(s.chain)).HashBased != hashBased {
		return errScheme
	}
	if hashBased && r.Opening.Use().Message != xmss.Pad(s.chain.SigningRoot(r.Message)) {
		return errors.New("its leaf was opened for another signing root")
	}
	return nil
}

// signAtLeaf makes the partial of a request whose use is recorded and durable.
func (s *Signer) signAtLeaf(v *cluster.Validator, r *SignResult) {
	secrets := s.leafKeys.secrets(v)
	if secrets == nil {
		r.Err = ErrNoIzarKey
		return
	}
	message := r.Opening.Use().Message
	r.LeafPartial = secrets.Partial(r.Opening.signing, r.Opening.entry)
	r.SigningRoot, r.Sharing = [32]byte(message[:]), v
}
