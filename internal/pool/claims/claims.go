// Package claims keeps one key out of two pools. Pools cannot see each other's logs, and doppelganger checks that run
// side by side see nothing. So each imported key has one claim on the chain, which only its whole key can write.
//
// A pool deals a key's first import only once it holds that claim for good, and releases it only once it can never sign
// for the key again. No pool releases another's claim: members that are lost look just like members that are cut off.
// Nothing is kept on disk: a command that is killed reads the claims again, and sends what they lack.
// No execution node is believed: each claim is proved against a beacon node's block, as a pool's log is.
// model/chainlog has the search.
//
// A pool may have a key from before claims, and lack the whole key. It then writes the members' claim, under a key that
// comes from one signature of the validator. That claim stands in for the whole key's while nobody holds that.
package claims

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// ErrTaken says that another pool holds a key's claim.
var ErrTaken = errors.New("another pool has claimed it, and A KEY THAT IS IN TWO POOLS GETS SLASHED")

// HolderOf returns how a claim names the pool that has a lane. The pool's id would open its log to everybody.
func HolderOf(lane anchor.Lane) anchor.Holder { return anchor.Holder(lane[:]) }

// Key is one validator's claim, as the head had it at the last reading.
type Key struct {
	Public tbls.PublicKey

	signer  wallet.Key // of the claim that Take writes
	members wallet.Key // of the members' claim
	ours    anchor.Holder
	reading
}

// reading is a key's claims at one block.
type reading struct {
	claim anchor.Claim // the one that counts
	own   anchor.Claim // the signer's
}

func readingOf(own, members anchor.Claim) reading {
	if !own.Held() && members.Held() {
		return reading{members, own}
	}
	return reading{own, own}
}

// holding returns the key of the claim that counts.
func (k *Key) holding() wallet.Key {
	if k.claim != k.own {
		return k.members
	}
	return k.signer
}

// Address returns where this pool's claim lies, or would. No public fact derives that.
func (k *Key) Address() duty.Address {
	if k.Ours() {
		return k.holding().Address()
	}
	return k.signer.Address()
}

// Ours reports whether this pool holds the claim.
func (k *Key) Ours() bool { return k.claim.Holder == k.ours }

// Taken reports whether another pool holds the claim.
func (k *Key) Taken() bool { return k.claim.Held() && !k.Ours() }

// Goal returns the claims that a key still lacks, in their order.
type Goal func(*Key) []anchor.Claim

// Take is the goal of an import. It gives up a key that is Taken.
func Take(k *Key) []anchor.Claim {
	if k.own.Holder == k.ours || k.Taken() {
		return nil
	}
	return []anchor.Claim{k.own.Next(k.ours)}
}

// Release is the goal of a stop. It leaves another pool's claim alone.
func Release(k *Key) []anchor.Claim {
	if !k.Ours() {
		return nil
	}
	return []anchor.Claim{k.claim.Next(anchor.Holder{})}
}

// Book reads and writes claims for one command. It is not safe for concurrent use.
type Book struct {
	sender    *sender.Sender
	chainID   uint64
	witnesses Witnesses
	proved    map[duty.Root]map[duty.Address]anchor.Claim // by the digest of all claims
}

// Open reads the claims of some whole keys, and returns them in that order.
func Open(ctx context.Context, s *sender.Sender, by Witnesses, secrets []*tbls.SecretKey) (_ *Book, keys []*Key, err error) {
	ours := HolderOf(s.Log.Head().Lane.ID)
	for _, secret := range secrets {
		whole := secret.Bytes()
		signed := secret.Sign(keyapi.ClaimMessage())
		keys = append(keys, &Key{Public: secret.PublicKey(), signer: wallet.ClaimKey(whole[:]), members: membersKey(signed), ours: ours})
		clear(whole[:])
	}
	return open(ctx, s, by, keys)
}

// OpenByMembers is Open for the members' claims alone. It takes each validator's signature on keyapi.ClaimMessage.
func OpenByMembers(
	ctx context.Context, s *sender.Sender, by Witnesses, signed map[tbls.PublicKey]tbls.Signature,
) (_ *Book, keys []*Key, _ error) {
	for _, public := range slices.SortedFunc(maps.Keys(signed), tbls.PublicKey.Compare) {
		signer := membersKey(signed[public])
		keys = append(keys, &Key{Public: public, signer: signer, members: signer, ours: HolderOf(s.Log.Head().Lane.ID)})
	}
	return open(ctx, s, by, keys)
}

func membersKey(signed tbls.Signature) wallet.Key {
	return wallet.DeriveKey(signed[:], "splitkey members' claim key")
}

func open(ctx context.Context, s *sender.Sender, by Witnesses, keys []*Key) (_ *Book, _ []*Key, err error) {
	b := &Book{sender: s, witnesses: by, proved: map[duty.Root]map[duty.Address]anchor.Claim{}}
	if b.chainID, err = s.Node.ChainID(ctx); err == nil {
		err = b.Read(ctx, keys)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the keys' claims: %w", err)
	}
	return b, keys, nil
}

// Read brings some keys' claims up to the head.
func (b *Book) Read(ctx context.Context, keys []*Key) error {
	return b.askNodes(ctx, func(p prover) error {
		_, err := p.readHead(ctx, keys)
		return err
	})
}

// Foresee has the command's next quote cover what a goal will cost.
// The node sees what is quoted, and could send it at once. So random keys sign in the place of the true ones.
func (b *Book) Foresee(goal Goal, keys []*Key) {
	var signed []anchor.SignedClaim
	for _, k := range keys {
		for _, claim := range goal(k) {
			if claim.Held() {
				claim.Count = 1 // so that the quote has the cost of its storage
			}
			signed = append(signed, wallet.ClaimKey([]byte(rand.Text())).SignClaim(b.chainID, claim))
		}
	}
	b.sender.Foresee(inCalls(signed)...)
}

// calls returns the transactions that take some keys from their last reading to a goal.
func (b *Book) calls(goal Goal, keys []*Key) []anchor.Call {
	var signed []anchor.SignedClaim
	for _, k := range keys {
		for _, claim := range goal(k) {
			signer := k.signer
			if !claim.Held() {
				signer = k.holding()
			}
			signed = append(signed, signer.SignClaim(b.chainID, claim))
		}
	}
	return inCalls(signed)
}

func inCalls(signed []anchor.SignedClaim) (calls []anchor.Call) {
	for batch := range slices.Chunk(signed, anchor.ClaimsPerCall) {
		calls = append(calls, anchor.ClaimCall(batch))
	}
	return calls
}
