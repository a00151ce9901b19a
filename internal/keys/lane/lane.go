// Package lane is the format of a pool's records on the chain, and a verified list of them. It does no I/O of its own.
//
// A record is a body and a seal. The body is one entry, encrypted so that the chain shows neither the pool's id nor its
// operators; no safety rests on that. The seal says who wrote the record. What an entry means is the fold's to say.
package lane

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

const (
	// MaxEntry is the most bytes in one entry.
	MaxEntry = 64 << 10
	// MaxBody is the size of the largest entry's body. A record with a larger one is void.
	MaxBody = chacha20poly1305.NonceSizeX + MaxEntry + chacha20poly1305.Overhead
)

// Lane is one pool's place in the contract, and the key to its bodies.
type Lane struct {
	ID anchor.Lane

	logKey [chacha20poly1305.KeySize]byte
}

// Of returns a pool's lane. The pool's id hashes its network, and so does the lane.
func Of(pool [32]byte) Lane {
	return Lane{ID: labelled("splitkey lane", pool[:]), logKey: labelled("splitkey log key", pool[:])}
}

func labelled(label string, parts ...[]byte) [32]byte {
	return sha256.Sum256(append([]byte(label+"\x00"), slices.Concat(parts...)...))
}

// Encrypt returns a body for an entry. Each call gives another body, and so another record.
func (l Lane) Encrypt(entry []byte) ([]byte, error) {
	if len(entry) > MaxEntry {
		return nil, fmt.Errorf("an entry of %d bytes is over the limit of %d", len(entry), MaxEntry)
	}
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = rand.Read(nonce) // never fails
	return l.cipher().Seal(nonce, nonce, entry, nil), nil
}

// Decrypt returns the entry in a body.
func (l Lane) Decrypt(body []byte) ([]byte, error) {
	if len(body) < chacha20poly1305.NonceSizeX || len(body) > MaxBody {
		return nil, fmt.Errorf("a body of %d bytes holds no entry", len(body))
	}
	entry, err := l.cipher().Open(nil, body[:chacha20poly1305.NonceSizeX], body[chacha20poly1305.NonceSizeX:], nil)
	if err != nil {
		return nil, errors.New("the body is not encrypted with the pool's log key")
	}
	return entry, nil
}

func (l Lane) cipher() cipher.AEAD {
	aead, err := chacha20poly1305.NewX(l.logKey[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	return aead
}

// Record is a header, and its body if the reader has fetched that.
type Record struct {
	Header anchor.Header `codec:"1,header"` // what the word covers
	Body   []byte        `codec:"2,body"`   // empty if the header voids the record
}
