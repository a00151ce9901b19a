package beacon

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// bareBlock is a signed block of slot 3, from before Gloas, with nothing in it.
func bareBlock() []byte {
	body := &electra.BeaconBlockBody{
		ETH1Data:          &phase0.ETH1Data{BlockHash: make([]byte, 32)},
		SyncAggregate:     &altair.SyncAggregate{SyncCommitteeBits: make([]byte, 64)},
		ExecutionPayload:  &deneb.ExecutionPayload{BaseFeePerGas: new(uint256.Int), Transactions: []bellatrix.Transaction{{1}}},
		ExecutionRequests: new(electra.ExecutionRequests),
	}
	block := &electra.BeaconBlock{Slot: 3, ParentRoot: phase0.Root(blockRoot(2)), Body: body}
	return ok((&electra.SignedBeaconBlock{Message: block}).MarshalSSZ())
}

// A fellow chooses what our node is handed, and when it is asked for a block. No duty waits for either.
func TestAFellowsErrandThatHangsCostsANodeNoTrust(t *testing.T) {
	for name, errand := range map[string]func(context.Context, *Client) error{
		"handing": func(ctx context.Context, c *Client) error {
			return c.HandBlock(ctx, 3, blockRoot(2), bareBlock())
		},
		"serving": func(ctx context.Context, c *Client) error {
			_, err := c.BlockToHandOn(ctx, 2, blockRoot(2), 1<<20)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			follow(t, func(r *rig) {
				r.at(2.5, func() { r.hung = func(path string) bool { return strings.HasPrefix(path, "/eth/v2/beacon/blocks") } })
				n := r.client.nodes()[0]
				before := n.snapshot()
				ctx, cancel := context.WithTimeout(r.t.Context(), testSlot/4)
				defer cancel()
				if err := errand(ctx, r.client); ctx.Err() == nil {
					r.t.Fatalf("the request has not hung: %v", err)
				}
				if after := n.snapshot(); after.problem != nil || !after.admitted || after.losses != before.losses {
					r.t.Errorf("the node is distrusted: %v", after.problem)
				}
			})
		})
	}
}

type answersWith int

func (status answersWith) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: int(status), Body: http.NoBody}, nil
}

func TestOnlyA200ImportsAHandedBlockAndOnlyA400BlamesIt(t *testing.T) {
	several(t, 1, func(r *rig) {
		ok(r.client.Chain(r.t.Context()))
		for _, status := range []int{200, 202, 400, 413, 429, 500, 503} {
			r.client.nodes()[0].http.Transport = answersWith(status)
			err := r.client.HandBlock(r.t.Context(), 3, blockRoot(2), bareBlock())
			if (err == nil) != (status == 200) || errors.Is(err, ErrBadBlock) != (status == 400) {
				t.Errorf("status %d gives %v", status, err)
			}
		}
	})
}

func TestAHandedBlocksOffsetsAreReadAsTheLibraryWritesThem(t *testing.T) {
	signed := bareBlock()
	block := new(electra.SignedBeaconBlock)
	if err := errors.Join(block.UnmarshalSSZ(signed), checkNoBlobs(signed)); err != nil {
		t.Fatal(err)
	}
	if want := ok((&fulu.SignedBlockContents{SignedBlock: block}).MarshalSSZ()); !bytes.Equal(asContents(signed), want) {
		t.Error("the block would be published in another form than the library's")
	}
	block.Message.Body.BlobKZGCommitments = make([]deneb.KZGCommitment, 1)
	if err := checkNoBlobs(ok(block.MarshalSSZ())); !errors.Is(err, errHasBlobs) {
		t.Errorf("a block with a blob gives %v", err)
	}
	if checkNoBlobs(signed[:500]) == nil {
		t.Error("a block that ends among its body's offsets passes")
	}
}

func FuzzHandedBlock(f *testing.F) {
	f.Add(bareBlock())
	f.Fuzz(func(t *testing.T, signed []byte) {
		allocation.Check(t, signed, func() {
			isChildOf(signed, 3, blockRoot(2))
			if checkNoBlobs(signed) == nil {
				asContents(signed)
			}
		})
	})
}
