package duty

import (
	"github.com/attestantio/go-eth2-client/spec/gloas"
)

// Places in the Merkle tree of a Gloas payload, which is a progressive container.
const (
	// payloadRecipientNode is the second field: the first of the group of four under node 10.
	payloadRecipientNode = 40
	// The third group has room for 16 fields. Node 11 is that group and the groups after it, of which there are none.
	thirdGroupNode      = 22 * 16
	transactionsInGroup = 8
	accessListInGroup   = 12
)

// envelopeFields has a bit for each of an envelope's five fields.
var envelopeFields = Root{0x1f}

// payloadProof stands for a self-built payload in its block's outline.
//
// The envelope's root is computed from this proof, the block's root and its bid. So a signature on that root is valid
// only for an envelope of that block, whose payload has this fee recipient. No member needs the payload to know that.
type payloadProof struct {
	FeeRecipient Address
	Branch       [5]Root // up to the payload's root
}

func newPayloadProof(payload *gloas.ExecutionPayload) (payloadProof, error) {
	proof := payloadProof{FeeRecipient: Address(payload.FeeRecipient)}
	// A tree with the two long fields in it would take many times the payload's size. So they are hashed apart.
	short := *payload
	short.Transactions = nil
	short.BlockAccessList = nil
	tree, err := treeOf(&short)
	if err != nil {
		return proof, err
	}
	if err := readBranch(tree, payloadRecipientNode, proof.Branch[:]); err != nil {
		return proof, err
	}
	group := make([]Root, 16)
	for i := range group {
		field, err := tree.Get(thirdGroupNode + i)
		if err != nil {
			return proof, err
		}
		copy(group[i][:], field.Hash())
	}
	transactions := make([]Root, len(payload.Transactions))
	for i, transaction := range payload.Transactions {
		transactions[i] = progressiveListRoot(chunksOf(transaction), len(transaction))
	}
	group[transactionsInGroup] = progressiveListRoot(transactions, len(transactions))
	group[accessListInGroup] = progressiveListRoot(chunksOf(payload.BlockAccessList), len(payload.BlockAccessList))
	proof.Branch[2] = merkle(treeRoot(group, len(group)), Root{}) // node 11
	return proof, nil
}

// envelopeDigest returns the message that reveals the payload of a block with this header and bid.
func (p payloadProof) envelopeDigest(block Header, bid *gloas.ExecutionPayloadBid) EnvelopeDigest {
	var recipient Root
	copy(recipient[:], p.FeeRecipient[:])
	fields := []Root{
		climb(recipient, payloadRecipientNode, p.Branch[:]),
		Root(bid.ExecutionRequestsRoot),
		leaf(bid.BuilderIndex),
		block.Root(),
		block.ParentRoot,
	}
	return EnvelopeDigest{Slot: block.Slot, Envelope: merkle(progressiveRoot(fields, 1), envelopeFields)}
}
