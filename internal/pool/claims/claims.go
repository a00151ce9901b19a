// Package claims keeps one key out of two pools. Pools cannot see each other's logs, and doppelganger checks that run
// side by side see nothing. So each imported key has one claim on the chain, which only its whole key can write.
//
// A pool deals a key's first import only once it holds that claim for good, and releases it only once it can never sign
// for the key again. Nothing is kept on disk: a command that is killed reads the claims again, and sends what they lack.
// model/chainlog has the search.
package claims

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// ErrTaken says that another pool holds a key's claim.
var ErrTaken = errors.New("another pool has claimed it, and A KEY THAT IS IN TWO POOLS GETS SLASHED")

// HolderOf returns how a claim names the pool that has a lane. The pool's id would open its log to everybody.
func HolderOf(lane anchor.Lane) anchor.Holder { return anchor.Holder(lane[:]) }

// Key is one validator's claim, as the head had it at the last reading.
type Key struct {
	Public tbls.PublicKey

	signer wallet.Key
	ours   anchor.Holder
	claim  anchor.Claim
	stuck  anchor.Claim // another pool's, which the owner has told us to release
}

// Address returns where the claim lies. Only the whole key derives that.
func (k *Key) Address() duty.Address { return k.signer.Address() }

// Ours reports whether this pool holds the claim.
func (k *Key) Ours() bool { return k.claim.Holder == k.ours }

// Taken reports whether another pool holds the claim, and the owner has not called it stuck.
func (k *Key) Taken() bool { return k.claim.Held() && !k.Ours() && k.claim != k.stuck }

// CallStuck has Take release the claim that another pool holds now, and reports whether there is one.
// It covers no later claim, so that two such commands cannot both get the key.
func (k *Key) CallStuck() bool {
	if !k.Taken() {
		return false
	}
	k.stuck = k.claim
	return true
}

// Goal returns the claims that a key still lacks, in their order.
type Goal func(*Key) []anchor.Claim

// Take is the goal of an import. It gives up a key that is Taken.
func Take(k *Key) []anchor.Claim {
	switch {
	case k.Ours() || k.Taken():
		return nil
	case k.claim.Held():
		released := k.claim.Next(anchor.Holder{})
		return []anchor.Claim{released, released.Next(k.ours)}
	}
	return []anchor.Claim{k.claim.Next(k.ours)}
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
	sender  *sender.Sender
	chainID uint64
}

// Open reads the claims of some whole keys, and returns them in that order.
func Open(ctx context.Context, s *sender.Sender, secrets []*tbls.SecretKey) (_ *Book, keys []*Key, err error) {
	ours := HolderOf(s.Log.Head().Lane.ID)
	for _, secret := range secrets {
		whole := secret.Bytes()
		keys = append(keys, &Key{Public: secret.PublicKey(), signer: wallet.ClaimKey(whole[:]), ours: ours})
		clear(whole[:])
	}
	b := &Book{sender: s}
	if b.chainID, err = s.Node.ChainID(ctx); err == nil {
		_, err = b.readHead(ctx, keys)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read the keys' claims: %w", err)
	}
	return b, keys, nil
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
			signed = append(signed, k.signer.SignClaim(b.chainID, claim))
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

func (b *Book) readHead(ctx context.Context, keys []*Key) (execution.Block, error) {
	head, err := b.sender.Node.Head(ctx)
	if err != nil {
		return head, err
	}
	claims, err := b.read(ctx, keys, head)
	for i, claim := range claims {
		keys[i].claim = claim
	}
	return head, err
}

func (b *Book) read(ctx context.Context, keys []*Key, at execution.Block) ([]anchor.Claim, error) {
	addresses := make([]duty.Address, len(keys))
	for i, k := range keys {
		addresses[i] = k.signer.Address()
	}
	return b.sender.Node.Claims(ctx, addresses, at)
}
