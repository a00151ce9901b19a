// Package trie verifies proofs of the execution chain's state, as eth_getProof gives them. It does no I/O.
//
// It reads only nodes to which hashes lead from the root. So whoever gives a proof can withhold an answer, and cannot choose one.
package trie

import (
	"bytes"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/rlp"
)

const (
	// MostNodes is the length of the longest proof. Each node but the last takes at least one of a path's 64 nibbles.
	MostNodes   = 65
	branchItems = 17 // a child for each nibble, and a value

	oddFlag, leafFlag = 1, 2 // in the first nibble of a short node's path
)

var (
	// ErrUnproven means that a proof does not lead from the root to the key, or to where the key would be.
	ErrUnproven = errors.New("the proof does not fit the state root")
	// ErrNoAccount means that a proof shows that the state lacks an account.
	ErrNoAccount = errors.New("the state has no such account")

	// Empty is the root of a trie with no keys.
	Empty = anchor.Keccak(rlp.String(nil))

	noCode = anchor.Keccak()
)

// Proof is the nodes on the path to one key, in any order.
type Proof [][]byte

// Account is what we use of an account.
type Account struct {
	Storage duty.Root // the root of its slots
	HasCode bool
}

// Account returns an account of the state with a root.
func (p Proof) Account(root duty.Root, address duty.Address) (Account, error) {
	value, err := p.Get(root, anchor.Keccak(address[:]))
	if err != nil {
		return Account{}, err
	}
	if value == nil {
		return Account{}, ErrNoAccount
	}
	list, _ := rlp.Next(value)
	fields := split(list) // the nonce, the balance, and two hashes
	if len(fields) != 4 || len(fields[2]) != len(root) || len(fields[3]) != len(root) {
		return Account{}, ErrUnproven
	}
	return Account{duty.Root(fields[2]), duty.Root(fields[3]) != noCode}, nil
}

// Slot returns what an account holds in a slot. One that was never written holds zero.
func (p Proof) Slot(of Account, slot duty.Root) (duty.Root, error) {
	value, err := p.Get(of.Storage, anchor.Keccak(slot[:]))
	number, _ := rlp.Next(value)
	return duty.Root(rlp.Padded(number, len(slot))), err
}

// Get returns the value at a path, or nil if the proof shows that there is none.
func (p Proof) Get(root, path duty.Root) ([]byte, error) {
	if root == Empty {
		return nil, nil
	}
	byHash := make(map[duty.Root][]byte, len(p))
	for _, node := range p {
		byHash[anchor.Keccak(node)], _ = rlp.Next(node)
	}
	left, node := Nibbles(path[:]), byHash[root]
	for len(left) > 0 {
		var child []byte
		switch items := split(node); {
		case len(items) == branchItems:
			child, left = items[left[0]], left[1:]
		case len(items) == 2 && len(items[0]) > 0:
			shared, isLeaf := readPath(items[0])
			rest, isOnPath := bytes.CutPrefix(left, shared)
			switch {
			case !isOnPath:
				return nil, nil
			case isLeaf && len(rest) == 0:
				return items[1], nil
			case isLeaf || len(shared) == 0:
				return nil, ErrUnproven
			}
			child, left = items[1], rest
		default: // as for a node that the proof lacks
			return nil, ErrUnproven
		}
		// A node that is shorter than a hash stands in its parent.
		if node = child; len(child) == 0 {
			return nil, nil
		} else if len(child) == len(root) {
			node = byHash[duty.Root(child)]
		}
	}
	if items := split(node); len(items) == 2 && bytes.Equal(items[0], []byte{leafFlag << 4}) {
		return items[1], nil // two paths differ only in their last nibble
	}
	return nil, ErrUnproven
}

// split returns the contents of a list's items. It stops once there are too many for a node.
func split(list []byte) (items [][]byte) {
	for len(list) > 0 && len(items) <= branchItems {
		var item []byte
		item, list = rlp.Next(list)
		items = append(items, item)
	}
	return items
}

func readPath(packed []byte) (nibbles []byte, isLeaf bool) {
	nibbles = Nibbles(packed)
	flags := nibbles[0]
	return nibbles[2-flags&oddFlag:], flags&leafFlag != 0
}

// Nibbles returns the halves of each byte, the high one first.
func Nibbles(b []byte) []byte {
	nibbles := make([]byte, 0, 2*len(b))
	for _, both := range b {
		nibbles = append(nibbles, both>>4, both&0xf)
	}
	return nibbles
}
