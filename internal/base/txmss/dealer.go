package txmss

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// Terms say whose key is to be made.
type Terms struct {
	Network    [32]byte
	Validator  [48]byte
	Identities [Members][32]byte
	Layout     Layout
	VRFRoot    vrf.Node
}

// Charter is all that is fixed before a key's first leaf is made.
type Charter struct {
	Terms
	// KeyNames has the names of the mask, coin and veil keys, each by the seats that lack it.
	KeyNames [3][1 << Members][32]byte
}

// Parameter returns the first half of the public key. The toss must come after the charter, and be no member's choice.
func (c *Charter) Parameter(toss Key) xmss.Value {
	encoded, _ := binary.Append(nil, binary.BigEndian, c) // never fails for a type of fixed size
	derived := toss.derive("parameter", encoded)
	return xmss.Value(derived[:])
}

// Dealt is a key that a dealer has made, but for its table.
type Dealt struct {
	Charter Charter
	Toss    Key
	Tree    *xmss.Tree
	Secrets [Members]Secrets
}

// Deal makes a fresh key on one machine, which has then held all of it. Its seed is never returned.
// Its secrets come from draw, such as DrawKey.
// The table may exceed memory, so each entry goes to write, in the leaves' order.
func Deal(terms Terms, draw func() Key, write func(*Entry) error) (*Dealt, error) {
	if err := xmss.CheckLeaves(int(terms.Layout.Leaves)); err != nil {
		return nil, err
	}
	d := &Dealt{Charter: Charter{Terms: terms}, Toss: draw()}
	masks, coins, veils := drawKeys(Threshold-1, draw), drawKeys(1, draw), drawKeys(1, draw)
	for kind, keys := range []Keys{masks, coins, veils} {
		for lacking, key := range keys {
			d.Charter.KeyNames[kind][lacking] = key.Name()
		}
	}
	for seat := range Seat(Members) {
		d.Secrets[seat] = Secrets{seat, masks.heldBy(seat), coins.heldBy(seat), veils.heldBy(seat)}
	}
	parameter, seed, salt := d.Charter.Parameter(d.Toss), draw(), draw()
	var hashes []xmss.Value
	for leaf := range terms.Layout.Leaves {
		const size = xmss.Chains * xmss.ValueSize
		entry := &Entry{salt, *xmss.NewRow(parameter, leaf, (*[size]byte)(seed.stream(size, "starts", number(leaf))))}
		for _, key := range masks {
			entry.mask(key.maskTerm(salt, leaf))
		}
		hashes = append(hashes, entry.Masked.Hash(parameter, leaf))
		if err := write(entry); err != nil {
			return nil, err
		}
	}
	var err error
	d.Tree, err = xmss.NewTree(parameter, hashes)
	return d, err
}

func (e *Entry) mask(term *xmss.Row) {
	for chain := range term {
		for position := range xmss.Top {
			value := e.Masked[chain][position][:]
			subtle.XORBytes(value, value, term[chain][position][:])
		}
	}
}
