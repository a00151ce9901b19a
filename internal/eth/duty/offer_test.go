package duty

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

type bidEdit func(*gloas.ExecutionPayloadBid)

// bidBlock returns a block in which builder 3 bids 100 Gwei. edit comes before the signature.
func bidBlock(signer *tbls.SecretKey, edit bidEdit) *BidBlock {
	block := selfBuilt(nil).Block
	signed := block.Body.SignedExecutionPayloadBid
	signed.Message.BuilderIndex = 3
	signed.Message.Value = 100
	signed.Message.FeeRecipient = bellatrix.ExecutionAddress(gloasProposer.FeeRecipient)
	edit(signed.Message)
	c := forking()
	root := merkle(must(signed.Message.HashTreeRoot()), c.domain(KindEnvelope, c.EpochOf(Slot(block.Slot))))
	signed.Signature = phase0.BLSSignature(signer.Sign(tbls.Hash(root[:])))
	return must(NewBidBlock(block))
}

func TestABidIsHeldAgainstItsBuildersKeyAndStake(t *testing.T) {
	type bid = gloas.ExecutionPayloadBid
	builder := must(tbls.GenerateKey(rand.Reader))
	own := bidBlock(builder, func(*bid) {})
	own.Staked = StakedBuilders{3: {Key: builder.PublicKey(), BalanceGwei: builderReserve + 200}}
	var trusted BuilderList
	check := func(signer *tbls.SecretKey, edit bidEdit) error {
		return bidBlock(signer, edit).outline.CheckBid(forking(), own, trusted)
	}

	noError(t, check(builder, func(b *bid) { b.Value = 200 }))
	for want, err := range map[string]error{
		"cannot cover":  check(builder, func(b *bid) { b.Value = 201 }),
		"not active":    check(builder, func(b *bid) { b.BuilderIndex = 4 }),
		"RANDAO mix":    check(builder, func(b *bid) { b.PrevRandao[0]++ }),
		"another block": check(builder, func(b *bid) { b.ParentBlockHash[0]++ }),
		"not signed":    check(must(tbls.GenerateKey(rand.Reader)), func(*bid) {}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	own.Staked = nil
	noError(t, check(builder, func(*bid) {}))
	if err := check(builder, func(b *bid) { b.Value++ }); !errors.Is(err, ErrUnchecked) {
		t.Errorf("with no list of builders, another bid than our own gave %v", err)
	}
	trusted = BuilderList(fmt.Sprintf("https://%v@one.example", builder.PublicKey()))
	noError(t, check(builder, func(b *bid) { b.Value++ }))
	if err := check(must(tbls.GenerateKey(rand.Reader)), func(*bid) {}); !errors.Is(err, ErrUnchecked) {
		t.Errorf("with no list of builders, a stranger's bid gave %v", err)
	}
}

func TestAPaymentCountsOnlyFromATrustedBuilder(t *testing.T) {
	builder := must(tbls.GenerateKey(rand.Reader))
	staked := StakedBuilders{3: {Key: builder.PublicKey()}}
	trusted := BuilderList(fmt.Sprintf("https://%v@one.example", builder.PublicKey()))
	for _, c := range []struct {
		list    BuilderList
		payment phase0.Gwei
		want    uint64
	}{
		{"https://one.example", 50, 100},
		{trusted, 50, 150},
		{trusted, math.MaxUint64, math.MaxUint64},
	} {
		block := bidBlock(builder, func(b *gloas.ExecutionPayloadBid) { b.ExecutionPayment = c.payment })
		if got := block.outline.Offer(staked, c.list).Gwei; got != c.want {
			t.Errorf("%s, with a payment of %d: got %d Gwei, want %d", c.list, c.payment, got, c.want)
		}
	}
}

func TestABidMustReachTheLeastBid(t *testing.T) {
	block := bidBlock(must(tbls.GenerateKey(rand.Reader)), func(*gloas.ExecutionPayloadBid) {})
	view := gloasProposer
	view.Builder = true
	view.MinBidGwei = 100
	noError(t, block.Fits(view))
	view.MinBidGwei = 101
	if block.Fits(view) == nil {
		t.Error("a bid under the least bid passed")
	}
}
