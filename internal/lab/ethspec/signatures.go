package ethspec

import (
	"slices"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// batchSize is large enough that the pairing is a small part of a batch's cost.
const batchSize = 512

// Claim says that a key signed a signing root.
type Claim struct {
	Key       tbls.PublicKey
	Root      duty.Root
	Signature tbls.Signature

	// In place of Key and Signature, under Izar. See Network.ClaimIn.
	xmssKey       xmss.PublicKey
	xmssSignature string
}

// True checks one claim.
func (c Claim) True() bool {
	place := &recentlyTrue[c.Root[0]]
	if last := place.Load(); last != nil && *last == c {
		return true
	}
	valid := c.verify()
	if valid {
		place.Store(&c)
	}
	return valid
}

// recentlyTrue spares the chain a check for each member that sends it the same block or auth. Its index is a root's first byte.
var recentlyTrue [256]atomic.Pointer[Claim]

func (c Claim) verify() bool {
	if c.xmssSignature != "" {
		return c.trueByXMSS()
	}
	return tbls.Verify(c.Key, tbls.Hash(c.Root[:]), c.Signature)
}

// Verify returns the claims that are true. It checks each distinct one once, in batches of one root, on so many cores.
func Verify(claims []Claim, cores int) map[Claim]bool {
	valid := map[Claim]bool{}
	byRoot := map[duty.Root][]tbls.Claim{}
	for _, c := range claims {
		if _, seen := valid[c]; !seen && c.xmssSignature != "" {
			valid[c] = c.trueByXMSS()
		} else if !seen {
			valid[c] = false
			byRoot[c.Root] = append(byRoot[c.Root], tbls.Claim{Key: c.Key, Signature: c.Signature})
		}
	}
	type batch struct {
		root   duty.Root
		claims []tbls.Claim
	}
	var batches []batch
	for root, same := range byRoot {
		for some := range slices.Chunk(same, batchSize) {
			batches = append(batches, batch{root, some})
		}
	}
	results := make([][]bool, len(batches))
	fanout.Over(cores, len(batches), func(i int) { results[i] = tbls.VerifyBatch(tbls.Hash(batches[i].root[:]), batches[i].claims) })
	for i, b := range batches {
		for k, c := range b.claims {
			valid[Claim{Key: c.Key, Root: b.root, Signature: c.Signature}] = results[i][k]
		}
	}
	return valid
}

// SumSignatures is tbls.Aggregate, of signatures that were verified. If one is no point, the sum verifies nothing.
func SumSignatures(signatures []tbls.Signature) tbls.Signature {
	var sum blst.P2
	for _, s := range signatures {
		point := new(blst.P2Affine).Uncompress(s[:])
		if point == nil {
			return tbls.Signature{}
		}
		sum.AddAssign(point)
	}
	return tbls.Signature(sum.Compress())
}

// sumKeys returns the key that verifies the sum of these keys' signatures on one root.
func sumKeys(keys []tbls.PublicKey) tbls.PublicKey {
	var sum blst.P1
	for _, k := range keys {
		point := new(blst.P1Affine).Uncompress(k[:])
		if point == nil {
			return tbls.PublicKey{}
		}
		sum.AddAssign(point)
	}
	return tbls.PublicKey(sum.Compress())
}
