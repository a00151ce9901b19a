package txmss

import (
	"bytes"
	"crypto/subtle"
	"errors"

	"github.com/splitkey/splitkey/internal/base/xmss"
)

// Entry is one leaf of a key's public table.
type Entry struct {
	Salt   [32]byte // differs each time that a leaf is made, so no mask covers two rows
	Masked xmss.Row // the chains' tops have no mask
}

// maskTerm returns one key's part of a row's mask.
func (k Key) maskTerm(salt [32]byte, leaf uint32) *xmss.Row {
	term, stream := new(xmss.Row), k.stream(xmss.Chains*xmss.Top*xmss.ValueSize, "mask", salt[:], number(leaf))
	for chain := range term {
		for position := range xmss.Top {
			term[chain][position], stream = xmss.Value(stream), stream[xmss.ValueSize:]
		}
	}
	return term
}

// Request is a message that a key is to sign at a leaf.
type Request struct {
	Key     xmss.PublicKey
	Leaf    uint32
	Message xmss.Message
}

func (r Request) fields() [][]byte { return [][]byte{r.Key[:], number(r.Leaf), r.Message[:]} }

// CoinShare may go out with a vote for the message. It spends no leaf.
func (s *Secrets) CoinShare(r Request) []byte {
	return s.Coins.share(s.Seat, xmss.ValueSize, func(k Key) []byte { return k.stream(xmss.ValueSize, "coin", r.fields()...) })
}

// ErrTooFew says that no three shares are good yet. A later share may fix that.
var ErrTooFew = errors.New("no three members' shares fit together")

// Signing is a request with the randomizer that its coin gives. Only Toss makes one, so no peer can name a codeword.
type Signing struct {
	request  Request
	use      xmss.Use
	codeword xmss.Codeword
}

// Use returns what a member must have recorded and synced before its partial leaves.
func (s *Signing) Use() xmss.Use { return s.use }

// Toss opens the coin, and grinds from it.
func (r Request) Toss(coinShares *Shares) (*Signing, error) {
	coin := coinShares.coin()
	if coin == nil {
		return nil, ErrTooFew
	}
	use, codeword := xmss.Use{Key: r.Key, Leaf: r.Leaf, Message: r.Message, Randomizer: xmss.Value(coin)}.Grind()
	return &Signing{r, use, codeword}, nil
}

// HaveCoin reports whether Toss would succeed with these coin shares. It does not grind.
func (s *Shares) HaveCoin() bool { return s.coin() != nil }

// coin takes three shares on one line: two are honest, so the line is the true one. It returns nil if there are none.
func (s *Shares) coin() []byte {
	for _, three := range s.quorums(xmss.ValueSize) {
		two := three & (three - 1)
		if coin := s.secret(two, xmss.ValueSize); bytes.Equal(coin, s.secret(three, xmss.ValueSize)) {
			return coin
		}
	}
	return nil
}

// opened returns the values of a row that the codeword opens, but for the tops.
func (s *Signing) opened(row *xmss.Row) (values []byte) {
	for chain, position := range s.codeword {
		if position < xmss.Top {
			values = append(values, row[chain][position][:]...)
		}
	}
	return values
}

// Partial returns our share of the masks that a signing opens. The entry is the leaf's, from our own table.
//
// The veil is a sharing of zero for this one use. Without it, partials of different uses would combine where they overlap.
func (s *Secrets) Partial(signing *Signing, entry *Entry) []byte {
	size, use := len(signing.opened(&entry.Masked)), signing.use
	partial := s.Masks.share(s.Seat, size, func(k Key) []byte { return signing.opened(k.maskTerm(entry.Salt, use.Leaf)) })
	fields := append(signing.request.fields(), use.Randomizer[:])
	veil := s.Veils.share(s.Seat, size, func(k Key) []byte { return k.stream(size, "veil", fields...) })
	addScaled(partial, veil, s.Seat.point())
	return partial
}

// Combine tries each three partials, since none can be checked alone. It returns only a signature that holds.
func (s *Signing) Combine(tree *xmss.Tree, entry *Entry, partials *Shares) (*xmss.Signature, error) {
	path, err := tree.Path(s.use.Leaf)
	if err != nil {
		return nil, err
	}
	signature, _, err := s.CombineOn(path, entry, partials)
	return signature, err
}

// CombineOn is Combine, given the leaf's path. It also names a fourth seat whose partial does not fit the three good ones.
func (s *Signing) CombineOn(path xmss.Path, entry *Entry, partials *Shares) (_ *xmss.Signature, liars []Seat, _ error) {
	size := len(s.opened(&entry.Masked))
	for _, three := range partials.quorums(size) {
		values, masks := entry.Masked.At(s.codeword), partials.secret(three, size)
		for chain, position := range s.codeword {
			if position < xmss.Top {
				masks = masks[subtle.XORBytes(values[chain][:], values[chain][:], masks):]
			}
		}
		signature := &xmss.Signature{Leaf: s.use.Leaf, Randomizer: s.use.Randomizer, Opened: values, Path: path}
		if s.use.Key.Verify(s.use.Message, signature) {
			return signature, partials.misfits(three, size), nil
		}
	}
	return nil, nil, ErrTooFew
}

// misfits returns the seat outside three good ones, if it has sent a share that gives another secret.
func (s *Shares) misfits(good Seats, size int) (seats []Seat) {
	for seat := range Seat(Members) {
		if good.has(seat) || s[seat] == nil {
			continue
		}
		withIt := good&(good-1) | 1<<seat
		if len(s[seat]) != size || !bytes.Equal(s.secret(withIt, size), s.secret(good, size)) {
			seats = append(seats, seat)
		}
	}
	return seats
}
