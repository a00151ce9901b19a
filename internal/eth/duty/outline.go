package duty

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/pk910/dynamic-ssz/hasher"
	"github.com/pk910/dynamic-ssz/sszutils"
	"github.com/pk910/dynamic-ssz/treeproof"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// Layout: A proposal's outline
//
// A proposal's value is an outline, and its numbers are little-endian. It begins with its form (1), the slot (8), the
// proposer (8), the parent's root (32), the state's root (32) and the RANDAO reveal (96). Form 1 goes on with the reveal's
// Merkle branch (3 × 32), the fee recipient (20), its branch (8 × 32), whether the block is blinded (1), and the block
// body's size (4) and SHA-256 (32). Form 2 is for Gloas, form 3 for Heze and form 4 for Izar: bidoutline.go has their
// fields. The block body is the block's SSZ. Four zero bytes come before a blinded block, and a fork's mark before a block
// with a bid.

// Places in the Merkle tree of a block's body, as the specification's generalized indices.
// The root is 1, and the children of n are 2n and 2n + 1. A blinded body has the same tree.
const (
	revealNode       = 16
	payloadNode      = 16 + 9
	feeRecipientNode = payloadNode*32 + 1
	transactionsNode = payloadNode*32 + 13
)

// The specification's MAX_TRANSACTIONS_PER_PAYLOAD and MAX_BYTES_PER_TRANSACTION.
const (
	transactionsLimit     = 1 << 20
	transactionBytesLimit = 1 << 30
)

// An outline's first byte is its form.
const (
	blockOutlineForm = 1
	gloasOutlineForm = 2
	hezeOutlineForm  = 3
	izarOutlineForm  = 4
)

// BlockOutline stands for a block in consensus, full or blinded. Its encoding is its form, and its fields in this order.
//
// It holds no body root. That root is computed from the RANDAO reveal, the fee recipient and their Merkle branches.
// So a signature on the outline's header is valid only for a block with that reveal and that fee recipient.
type BlockOutline struct {
	Slot       Slot
	Proposer   ValidatorIndex
	ParentRoot Root
	StateRoot  Root

	RandaoReveal       tbls.Signature
	RevealBranch       [3]Root // up to the root of the body's first eight fields
	FeeRecipient       Address
	FeeRecipientBranch [8]Root // up to the root of the body's other fields

	Blinded bool
	Size    uint32   // of the block body
	Digest  [32]byte // the block body's SHA-256, which also covers the blobs
}

func parseOutline(b []byte) (Value, error) {
	for _, rules := range forkRules {
		if rules.SeparatePayload && len(b) > 0 && b[0] == rules.bids.outlineForm {
			return rules.parseBidOutline(b)
		}
	}
	var o BlockOutline
	_, err := binary.Decode(b[min(1, len(b)):], binary.LittleEndian, &o)
	switch {
	case err != nil || !bytes.Equal(o.Bytes(), b):
		return nil, errors.New("it is no outline of a block")
	case o.Size > MaxBlock:
		return nil, fmt.Errorf("the block takes %d bytes with its blobs, and the links carry %d", o.Size, MaxBlock)
	}
	return o, nil
}

// Message implements Value.
func (o BlockOutline) Message() Message {
	var recipient Root
	copy(recipient[:], o.FeeRecipient[:])
	bodyRoot := merkle(
		climb(signatureRoot(o.RandaoReveal), revealNode, o.RevealBranch[:]),
		climb(recipient, feeRecipientNode, o.FeeRecipientBranch[:]),
	)
	return Header{o.Slot, o.Proposer, o.ParentRoot, o.StateRoot, bodyRoot}
}

func signatureRoot(s tbls.Signature) Root {
	return merkle(merkle(Root(s[:32]), Root(s[32:64])), merkle(Root(s[64:]), Root{}))
}

// Bytes implements Value.
func (o BlockOutline) Bytes() []byte {
	return must(binary.Append([]byte{blockOutlineForm}, binary.LittleEndian, o))
}

// BodySize implements Outline.
func (o BlockOutline) BodySize() int { return int(o.Size) }

// Fits implements Value.
// A builder takes the fees, and pays by a transaction that we cannot see. So a blinded block's recipient is unchecked.
func (o BlockOutline) Fits(v View) error {
	var payment error
	switch {
	case !o.Blinded:
		payment = differs("fee recipient", o.FeeRecipient, v.FeeRecipient)
	case !v.Builder:
		payment = errors.New("the block is blinded, and we use no builder")
	}
	return cmp.Or(
		v.checkPayloadInBlock(),
		differs("slot", o.Slot, v.Slot),
		differs("proposer", o.Proposer, v.Proposer),
		differs("RANDAO reveal", o.RandaoReveal, v.RandaoReveal),
		payment,
	)
}

// nameBody fills in the block body's size and digest.
func (o *BlockOutline) nameBody(blockBody []byte) {
	o.Size = uint32(len(blockBody))
	o.Digest = sha256.Sum256(blockBody)
}

// takeBranches fills in the Merkle branches from a block's body.
func (o *BlockOutline) takeBranches(tree *treeproof.Node) error {
	return errors.Join(
		readBranch(tree, revealNode, o.RevealBranch[:]),
		readBranch(tree, feeRecipientNode, o.FeeRecipientBranch[:]),
	)
}

// addTransactions fixes the branches that were taken from a body whose transactions were left out.
// A tree with the transactions in it would take many times the block's size.
func (o *BlockOutline) addTransactions(tree *treeproof.Node, transactions []bellatrix.Transaction) error {
	// The paths from the transactions and from the fee recipient are neighbours at this height.
	const height = 3
	var branch [height]Root
	if err := readBranch(tree, transactionsNode, branch[:]); err != nil {
		return err
	}
	root, err := transactionsRoot(transactions)
	o.FeeRecipientBranch[height] = climb(root, transactionsNode, branch[:])
	return err
}

func transactionsRoot(transactions []bellatrix.Transaction) (root Root, err error) {
	err = hasher.WithDefaultHasher(func(h sszutils.HashWalker) error {
		list := h.StartTree(sszutils.TreeTypeBinary)
		for _, transaction := range transactions {
			item := h.StartTree(sszutils.TreeTypeBinary | sszutils.TreeTypePacked)
			h.AppendBytes32(transaction)
			h.MerkleizeWithMixin(item, uint64(len(transaction)), transactionBytesLimit/32)
		}
		h.MerkleizeWithMixin(list, uint64(len(transactions)), transactionsLimit)
		root, err = h.HashRoot()
		return err
	})
	return root, err
}

// walkable is a container that can take a walker through its Merkle tree.
type walkable interface {
	HashTreeRootWith(sszutils.HashWalker) error
}

// treeOf returns the Merkle tree of a block's body.
func treeOf(body walkable) (*treeproof.Node, error) {
	walker := treeproof.NewWrapper()
	if err := body.HashTreeRootWith(walker); err != nil {
		return nil, err
	}
	if err := walker.HashErr(); err != nil {
		return nil, err
	}
	return walker.Node(), nil
}

// readBranch fills a branch with the siblings on the way up from a node.
func readBranch(tree *treeproof.Node, node int, branch []Root) error {
	for i := range branch {
		sibling, err := tree.Get(node ^ 1)
		if err != nil {
			return err
		}
		copy(branch[i][:], sibling.Hash())
		node /= 2
	}
	return nil
}

// climb returns the root at which a branch ends, given the root of the node at which it starts.
func climb(root Root, node int, branch []Root) Root {
	for _, sibling := range branch {
		if node%2 == 0 {
			root = merkle(root, sibling)
		} else {
			root = merkle(sibling, root)
		}
		node /= 2
	}
	return root
}
