package cluster

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var committeeSizes = []int{4, 7, 10, 13}

// CheckSize returns why no committee has n members.
func CheckSize(n int) error {
	if !slices.Contains(committeeSizes, n) {
		return fmt.Errorf("it has %d operators, and the size of a committee is one of %v", n, committeeSizes)
	}
	return nil
}

// Tolerated returns f: how many faulty members a committee of n tolerates.
func Tolerated(n int) int { return (n - 1) / 3 }

func (c *Cluster) checkOperators() error {
	identities := map[string]OperatorID{}
	for i, o := range c.operators {
		_, port, err := net.SplitHostPort(o.Address)
		other, shared := identities[string(o.Identity)]
		switch {
		case o.ID == 0:
			return errors.New("an operator has no id: ids start at 1")
		case i > 0 && c.operators[i-1].ID == o.ID:
			return fmt.Errorf("operator %d is listed twice", o.ID)
		case err != nil || port == "":
			return fmt.Errorf("operator %d: address %q is not host:port", o.ID, o.Address)
		case len(o.Identity) != ed25519.PublicKeySize:
			return fmt.Errorf("operator %d: an identity has %d bytes, not %d",
				o.ID, ed25519.PublicKeySize, len(o.Identity))
		case shared:
			return fmt.Errorf("operators %d and %d have the same identity", other, o.ID)
		}
		identities[string(o.Identity)] = o.ID
	}
	return nil
}

// checkValidators returns the malformed validators, and what is wrong with the first.
func (c *Cluster) checkValidators() (malformed map[duty.ValidatorIndex]bool, first error) {
	malformed, keys := map[duty.ValidatorIndex]bool{}, map[tbls.PublicKey]duty.ValidatorIndex{}
	mayRepeat := c.repeatedKeys()
	for i, v := range c.validators {
		err := c.checkValidator(v)
		before := c.validators[max(i, 1)-1]
		switch other, shared := keys[v.PublicKey]; {
		case i > 0 && before.Index == v.Index && (before.Generation == v.Generation || before.PublicKey != v.PublicKey):
			err = fmt.Errorf("validator %d is listed twice", v.Index)
		case err != nil:
			err = fmt.Errorf("validator %d: %w", v.Index, err)
		case shared && other != v.Index:
			err = fmt.Errorf("validators %d and %d have the same public key", other, v.Index)
		default:
			if mayRepeat(&v.PublicKey) {
				keys[v.PublicKey] = v.Index
			}
			continue
		}
		malformed[v.Index], first = true, cmp.Or(first, err)
	}
	return malformed, first
}

// repeatedKeys returns a test that is true of each key that occurs twice, and of hardly any other.
// A map of all keys would take a large operator 60 MB, and a second of its start.
func (c *Cluster) repeatedKeys() func(*tbls.PublicKey) bool {
	seed := maphash.MakeSeed()
	hashes := make([]uint64, len(c.validators))
	for i, v := range c.validators {
		hashes[i] = maphash.Bytes(seed, v.PublicKey[:])
	}
	slices.Sort(hashes)
	repeated := map[uint64]bool{}
	for i := 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-1] {
			repeated[hashes[i]] = true
		}
	}
	return func(key *tbls.PublicKey) bool { return len(repeated) > 0 && repeated[maphash.Bytes(seed, key[:])] }
}

func (c *Cluster) checkValidator(v *Validator) error {
	n := len(v.Operators)
	switch {
	case v.PublicKey == tbls.PublicKey{}:
		return errors.New("it has no public key")
	case CheckSize(n) != nil:
		return CheckSize(n)
	case len(v.Shares) != n:
		return fmt.Errorf("it has %d share keys for %d operators", len(v.Shares), n)
	case !covers(v.committee.Members, v.Operators) || !covers(v.Operators, v.committee.Members):
		return fmt.Errorf("operators %v and %v hash to the same committee id: change a member",
			v.Operators, v.committee.Members)
	}
	for k, id := range v.Operators {
		switch {
		case c.Operator(id) == nil:
			return fmt.Errorf("operator %d is not in the cluster", id)
		case slices.Contains(v.Operators[:k], id):
			return fmt.Errorf("operator %d has two seats", id)
		case v.Shares[k] == v.PublicKey:
			return fmt.Errorf("the share of operator %d is the whole key", id)
		}
	}
	return nil
}

func covers(all, some []OperatorID) bool {
	return !slices.ContainsFunc(some, func(id OperatorID) bool { return !slices.Contains(all, id) })
}
