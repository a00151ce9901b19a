package duty

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
)

// The library hashes a block in one piece, and knows nothing of outlines.
func TestAnOutlineHasItsBlocksRoot(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, count := range []int{0, 1, 2, 255, 256, 257, 1000} {
		transactions := make([]bellatrix.Transaction, count)
		for i := range transactions {
			transactions[i] = make([]byte, i*7%100)
			_, _ = random.Read(transactions[i])
		}
		full := contents(transactions...)
		body := full.Block.Body
		_, _ = random.Read(body.RANDAOReveal[:])
		_, _ = random.Read(body.Graffiti[:])
		_, _ = random.Read(body.ExecutionPayload.LogsBloom[:])
		body.ExecutionPayload.ExtraData = make([]byte, count%33)
		body.ExecutionPayload.Withdrawals = []*capella.Withdrawal{{Amount: 5}}
		body.BlobKZGCommitments = make([]deneb.KZGCommitment, count%22)
		bits := bytes.Repeat([]byte{5}, 1+count)
		body.Attestations = []*electra.Attestation{{AggregationBits: bits, Data: vote.spec()}}

		outline := must(ParseValue(KindProposal, must(NewBlock(full)).Outline().Bytes()))
		if outline.Message().Root() != must(full.Block.HashTreeRoot()) {
			t.Errorf("%d transactions: the outline's root is not the block's", count)
		}
	}
}

// A leader that pays itself can put our fee recipient in the outline, but then we sign for no block that it has.
func TestAFalseOutlineHasAnotherRoot(t *testing.T) {
	genuine := block(t).outline
	otherRecipient := genuine
	otherRecipient.FeeRecipient[19] = 1
	otherReveal := genuine
	otherReveal.RandaoReveal[95] = 1
	for _, forged := range []BlockOutline{otherRecipient, otherReveal} {
		if forged.Message() == genuine.Message() {
			t.Errorf("%+v has the header of the true block", forged)
		}
	}
}

func TestAnOutlineNamesTheBlobsToo(t *testing.T) {
	full := contents()
	full.Blobs = make([]deneb.Blob, 1)
	first := must(NewBlock(full))
	full.Blobs[0][9] = 1
	second := must(NewBlock(full))
	if first.Message() != second.Message() || first.Outline() == second.Outline() {
		t.Error("two blocks that differ only in a blob should have one header, and two outlines")
	}
}
