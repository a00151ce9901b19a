package dealer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// XMSSOrder says which leanXMSS key to make.
type XMSSOrder struct {
	Network           duty.Network
	Validator         *cluster.Validator
	Identities        []ed25519.PrivateKey // of its members, in order
	Layout            txmss.Layout
	VRFFrom, VRFSlots uint64
	Random            *rand.ChaCha8 // nil for a key that nobody can make again
}

// XMSSKey is a dealt leanXMSS key, with what each member holds of it.
type XMSSKey struct {
	Certificate izarkey.Certificate
	Holdings    [txmss.Members]*izarkey.Holding

	table   []byte
	tree    *xmss.Tree
	reveals *vrf.Tree
}

// DealXMSS makes a key whose table fits in memory.
func DealXMSS(order XMSSOrder) (*XMSSKey, error) {
	if len(order.Identities) != txmss.Members {
		return nil, fmt.Errorf("a leanXMSS key has %d members, and validator %d has %d", txmss.Members, order.Validator.Index, len(order.Identities))
	}
	draw := txmss.DrawKey
	if order.Random != nil {
		draw = func() (key txmss.Key) {
			_, _ = order.Random.Read(key[:]) // never fails
			return key
		}
	}
	seed := vrf.Seed(draw())
	reveals, err := vrf.New(seed, order.VRFFrom, order.VRFSlots)
	if err != nil {
		return nil, err
	}
	k := &XMSSKey{reveals: reveals}
	terms := txmss.Terms{
		Network: order.Network.GenesisValidatorsRoot, Validator: order.Validator.PublicKey, Layout: order.Layout, VRFRoot: reveals.Root(),
	}
	for seat, identity := range order.Identities {
		terms.Identities[seat] = manifest.KeyOf(identity)
	}
	dealt, err := txmss.Deal(terms, draw, func(e *txmss.Entry) error {
		k.table = e.Append(k.table)
		return nil
	})
	if err != nil {
		return nil, err
	}
	k.tree = dealt.Tree
	k.Certificate = izarkey.Certificate{
		Charter: dealt.Charter, Toss: dealt.Toss, Key: dealt.Tree.PublicKey(), Table: sha256.Sum256(k.table),
		VRFFrom: order.VRFFrom, VRFSlots: order.VRFSlots, Generation: order.Validator.Generation,
	}
	for _, identity := range order.Identities {
		k.Certificate.Signatures = append(k.Certificate.Signatures, k.Certificate.Sign(identity))
	}
	for seat, secrets := range dealt.Secrets {
		if k.Holdings[seat], err = izarkey.NewHolding(k.Certificate, order.Validator.Generation, secrets, seed); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// InstallTable gives one seat its copy of the table. Its vault still needs the holding.
func (k *XMSSKey) InstallTable(seat int, tables izarkey.Tables) error {
	if err := os.MkdirAll(string(tables), 0o700); err != nil {
		return err
	}
	path := tables.TablePath(k.Certificate.Key) + ".dealt"
	if err := os.WriteFile(path, k.table, 0o600); err != nil {
		return err
	}
	return tables.Install(k.Holdings[seat], path, k.reveals)
}

// ProvePossession has the seats sign the key's registration, as its members would.
func (k *XMSSKey) ProvePossession(chainID uint64) ([]byte, error) {
	c := &k.Certificate
	registration := izar.Registration{Validator: c.Charter.Validator, Key: c.Key}
	request := txmss.Request{Key: c.Key, Leaf: txmss.PossessionLeaf, Message: registration.PossessionMessage(chainID)}
	var coins, partials txmss.Shares
	for seat, h := range k.Holdings {
		coins[seat] = h.Secrets(c.Generation).CoinShare(request)
	}
	signing, err := request.Toss(&coins)
	if err != nil {
		return nil, err
	}
	entry := txmss.ParseEntry((*[txmss.EntrySize]byte)(k.table))
	for seat, h := range k.Holdings {
		partials[seat] = h.Secrets(c.Generation).Partial(signing, entry)
	}
	signature, err := signing.Combine(k.tree, entry, &partials)
	if err != nil {
		return nil, err
	}
	return signature.Bytes(), nil
}

// Leaf is izarkey.Tables.Leaf, with no file.
func (k *XMSSKey) Leaf(leaf uint32) (*txmss.Entry, xmss.Path, error) {
	path, err := k.tree.Path(leaf)
	if err != nil {
		return nil, path, err
	}
	return txmss.ParseEntry((*[txmss.EntrySize]byte)(k.table[int(leaf)*txmss.EntrySize:])), path, nil
}

// Reveal is izarkey.Tables.Reveal, with no file.
func (k *XMSSKey) Reveal(slot uint64) (*vrf.Proof, error) { return k.reveals.Prove(slot) }
