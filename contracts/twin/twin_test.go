package twin

import (
	"bytes"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

var (
	seed   = flag.Uint64("seed", 1, "of the drawn calls")
	blocks = flag.Int("blocks", 150, "how many blocks of drawn calls each fork gets")

	lanes     = []anchor.Lane{{}, {1}, {31: 1}}
	claimKeys = []wallet.Key{wallet.ClaimKey([]byte{1}), wallet.ClaimKey([]byte{2}), wallet.ClaimKey([]byte{3})}
)

type drawer struct {
	*rand.Rand
	claims []anchor.Claim // as of the last block
}

func pick[T any](d drawer, from ...T) T { return from[d.IntN(len(from))] }

func (d drawer) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(d.Uint32())
	}
	return b
}

func (d drawer) call() (call anchor.Call) {
	switch kind := d.IntN(20); {
	case kind < 10:
		seal := d.bytes(pick(d, 0, 97, 127, 128, d.IntN(400), d.IntN(400), anchor.MaxSeal, anchor.MaxSeal+1))
		body := d.bytes(pick(d, 0, 1, 32, d.IntN(2000), d.IntN(2000), lane.MaxBody))
		call = anchor.Append{Lane: pick(d, lanes...), Seal: seal, Body: body}.Call()
	case kind < 18:
		batch := make([]anchor.SignedClaim, d.IntN(4))
		for i := range batch {
			batch[i] = d.claim()
		}
		call = anchor.ClaimCall(batch)
	default:
		call = pick(d, anchor.Anchor.DeployCall(), anchor.Claims.DeployCall(), anchor.TipCall(lanes[0]), anchor.ClaimsOfCall(nil))
		if call.To == anchor.Factory {
			return call // the twin's factory deploys only our two contracts
		}
	}
	switch d.IntN(20) {
	case 0:
		call.Value = pick(d, 0, call.Value+1, call.Value+anchor.Fee(nil))
	case 1:
		call.Data = call.Data[:d.IntN(min(len(call.Data), 36))]
	case 2:
		call.Data[d.IntN(4)]++
	}
	return call
}

func (d drawer) claim() anchor.SignedClaim {
	k := d.IntN(len(claimKeys))
	claim := anchor.Claim{Count: d.claims[k].Count + pick[uint32](d, 1, 1, 1, 1, 2, 0)}
	if (claim.Count%2 == 1) != (d.IntN(20) == 0) {
		claim.Holder[d.IntN(len(claim.Holder))] = 1
	}
	signed := claimKeys[k].SignClaim(ledger.ChainID, claim)
	switch d.IntN(30) {
	case 0:
		signed = claimKeys[k].SignClaim(1, claim)
	case 1:
		signed.Key = pick(d, duty.Address{}, pick(d, claimKeys...).Address())
	case 2:
		signed.V = pick[byte](d, 0, 1, 27, 28, 29, 31)
	case 3:
		signed.Key, signed.R = duty.Address{}, [32]byte{}
	case 4: // the other signature of the same message, which ecrecover takes too
		order, _ := new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)
		order.Sub(order, new(big.Int).SetBytes(signed.S[:])).FillBytes(signed.S[:])
		signed.V = 27 + 28 - signed.V
	}
	return signed
}

func TestTwinAgreesWithTheBytecode(t *testing.T) {
	onEachFork(t, func(p *pair) {
		d := drawer{Rand: rand.New(rand.NewPCG(*seed, 0))}
		var nonce uint64
		statuses := map[string]int{}
		for block := range *blocks {
			calls := []anchor.Call{anchor.Anchor.DeployCall(), anchor.Claims.DeployCall()}
			if block > 0 {
				calls = []anchor.Call{d.call(), d.call(), d.call()}[:d.IntN(4)]
			}
			var hashes []duty.Root
			for _, call := range calls {
				fees := wallet.Fees{Tip: wallet.Gwei, Cap: 10 * wallet.Gwei}
				signed := payer.Sign(wallet.Transaction{Call: call, ChainID: ledger.ChainID, Nonce: nonce, Gas: 8_000_000, Fees: fees})
				for _, s := range []side{p.geth, p.twin} {
					if err := s.ours.Broadcast(p.Context(), signed); err != nil {
						p.Fatal(err)
					}
				}
				hashes, nonce = append(hashes, anchor.Keccak(signed)), nonce+1
			}
			p.mine()
			for i, hash := range hashes {
				status := agreed(p, "a transaction's status", func(s side) execution.Quantity { return p.receipt(s, hash).Status })
				statuses[fmt.Sprint(calls[i].To, " ended with ", status)]++
			}
			d.claims = p.compare()
		}
		if p.Log(statuses, d.claims); len(statuses) < 6 || d.claims[0].Count < 2 {
			p.Error("the draws must make each contract both succeed and fail, and release a claim")
		}
		for _, id := range lanes {
			agreed(p, "a whole lane", func(s side) []lane.Record { return p.readLane(s, id) })
		}
		p.compareStorage(anchor.Anchor)
		p.compareStorage(anchor.Claims)
	})
}

// compareStorage holds what the twin would put into a genesis to geth's own storage.
func (p *pair) compareStorage(contract anchor.Contract) {
	storage := p.ledger.Storage(contract)
	if len(storage) == 0 {
		p.Errorf("the twin of %s has no storage", contract.Name)
	}
	for slot, ours := range storage {
		theirs := must(p.geth.theirs.StorageAt(p.Context(), common.Address(contract.Address), common.Hash(slot), nil))
		if duty.Root(theirs) != ours {
			p.Errorf("%s has %x at %v, and its twin %v", contract.Name, theirs, slot, ours)
		}
	}
}

// receipt waits, since geth indexes a block's transactions in the background.
func (p *pair) receipt(s side, hash duty.Root) execution.Receipt {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if receipt, found, err := s.ours.Receipt(p.Context(), hash); found {
			return receipt
		} else if time.Now().After(deadline) {
			p.Fatalf("transaction %v has no receipt: %v", hash, err)
		}
	}
}

// compare holds the head's events and state to each other, and returns the claims.
func (p *pair) compare() []anchor.Claim {
	agreed(p, "the events", func(s side) (events []any) {
		number := new(big.Int).SetUint64(must(s.theirs.BlockNumber(p.Context())))
		query := ethereum.FilterQuery{FromBlock: number, ToBlock: number, Addresses: []common.Address{common.Address(anchor.Anchor.Address)}}
		for _, log := range must(s.theirs.FilterLogs(p.Context(), query)) {
			events = append(events, log.TxHash, log.Topics, log.Data)
		}
		return events
	})
	for _, id := range lanes {
		agreed(p, "a lane's tip", func(s side) anchor.Tip {
			return must(s.ours.Read(p.Context(), id, must(s.ours.Head(p.Context())))).Tip
		})
	}
	return agreed(p, "the claims", func(s side) []anchor.Claim {
		keys := []duty.Address{claimKeys[0].Address(), claimKeys[1].Address(), claimKeys[2].Address(), {}}
		return must(s.ours.Claims(p.Context(), keys, must(s.ours.Head(p.Context()))))
	})
}

func (p *pair) readLane(s side, id anchor.Lane) (records []lane.Record) {
	reading := must(s.ours.Read(p.Context(), id, must(s.ours.Head(p.Context()))))
	list := must(lane.List{}.Fetch(p.Context(), id, reading.Tip, s.ours))
	for i := range list.Len() {
		records = append(records, lane.Record{Header: list.Header(i), Body: must(lane.FetchBody(p.Context(), id, list.Header(i), s.ours))})
	}
	return records
}

func agreed[T any](p *pair, what string, read func(side) T) T {
	p.Helper()
	geth, twin := read(p.geth), read(p.twin)
	if !reflect.DeepEqual(geth, twin) {
		p.Fatalf("geth and the twin differ on %s:\n%.2000s\n%.2000s", what, fmt.Sprint(geth), fmt.Sprint(twin))
	}
	return geth
}

// With -v, this prints the gas of each kind of call.
func TestWalletOnGeth(t *testing.T) {
	onEachFork(t, func(p *pair) {
		defer p.keepMining()()
		w := wallet.New(p.geth.ours, payer, wallet.Options{Poll: 10 * time.Millisecond})
		for _, receipt := range must(w.Deploy(p.Context())) {
			p.Logf("a deployment: %d gas", receipt.GasUsed)
		}
		d := drawer{Rand: rand.New(rand.NewPCG(*seed, 0))}
		var bodies [][]byte
		for _, size := range []int{400, 400, lane.MaxBody} {
			bodies = append(bodies, d.bytes(size))
			call := anchor.Append{Lane: lanes[1], Seal: d.bytes(97), Body: bodies[len(bodies)-1]}.Call()
			quote, used := must(w.Quote(p.Context(), call)), uint64(must(w.Land(p.Context(), call))[0].GasUsed)
			if p.Logf("record %d, of %d bytes: %d gas", len(bodies), size, used); used > quote.Gas || used < quote.Gas*9/10 {
				p.Errorf("the quote was %d gas", quote.Gas)
			}
		}
		if records := p.readLane(p.geth, lanes[1]); len(records) != 3 || !bytes.Equal(records[2].Body, bodies[2]) {
			p.Errorf("the lane has %d records, or another last body", len(records))
		}
		for _, size := range []int{1, anchor.ClaimsPerCall} {
			batch := make([]anchor.SignedClaim, size)
			for i := range batch {
				batch[i] = wallet.ClaimKey(d.bytes(32)).SignClaim(ledger.ChainID, anchor.Claim{}.Next(anchor.Holder(d.bytes(28))))
			}
			p.Logf("%d new claims: %d gas", size, must(w.Land(p.Context(), anchor.ClaimCall(batch)))[0].GasUsed)
		}
	})
}

func TestFinalReadingOnGeth(t *testing.T) {
	onEachFork(t, func(p *pair) {
		stop := p.keepMining()
		w := wallet.New(p.geth.ours, payer, wallet.Options{Poll: 10 * time.Millisecond})
		must(w.Deploy(p.Context()))
		landed := uint64(must(w.Land(p.Context(), anchor.Append{}.Call()))[0].Block)
		for must(p.geth.ours.Finalized(p.Context())).Number < landed {
			time.Sleep(10 * time.Millisecond)
		}
		final := must(p.geth.ours.Finalized(p.Context()))
		must(w.Land(p.Context(), anchor.Append{}.Call()))
		stop()
		if tip := must(p.geth.ours.Read(p.Context(), anchor.Lane{}, final)).Tip; tip.Count != 1 {
			p.Errorf("the finalised block has %d records, want the first alone", tip.Count)
		}

		for range 300 { // until geth has dropped that block's state
			p.backend.Commit()
		}
		reading := must(p.geth.ours.Read(p.Context(), anchor.Lane{}, final))
		list := must(lane.List{}.Fetch(p.Context(), anchor.Lane{}, reading.Tip, p.geth.ours))
		if reading.Tip.Count != 2 || list.Through(final.Time).Len() != 1 {
			p.Errorf("the tip has %d records, and the finalised block %d: want 2 and 1", reading.Tip.Count, list.Through(final.Time).Len())
		}
	})
}
