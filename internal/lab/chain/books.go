package chain

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Books are the chain's own account of some epochs. They are added up from what has landed, and from no answer of a node.
type Books struct {
	Validators []ValidatorBook `json:"validators"` // by index
	Proposals  []ProposalBook  `json:"proposals"`  // in order of slot
}

// ValidatorBook is one validator's duties, and what they added to its balance.
type ValidatorBook struct {
	Attestations    Tally `json:"attestations"`
	Proposals       Tally `json:"proposals"`
	SyncBlocks      Tally `json:"sync_blocks"` // the blocks that should hold its message, and those that do
	AttestationGwei int64 `json:"attestation_gwei"`
	SyncGwei        int64 `json:"sync_gwei"`
	BlockGwei       int64 `json:"block_gwei"`
	SlashingGwei    int64 `json:"slashing_gwei"`
}

// Gwei is all that the validator's balance has gained.
func (b ValidatorBook) Gwei() int64 {
	return b.AttestationGwei + b.SyncGwei + b.BlockGwei + b.SlashingGwei
}

// ProposalBook is one block that was owed, and what its fee recipient got.
type ProposalBook struct {
	Slot         duty.Slot           `json:"slot"`
	Validator    duty.ValidatorIndex `json:"validator"`
	Source       string              `json:"source"` // local, builder or bid; empty if the block was missed
	NoPayload    bool                `json:"no_payload"`
	Graffiti     duty.Root           `json:"graffiti"`
	FeeRecipient duty.Address        `json:"fee_recipient"`
	Wei          *big.Int            `json:"wei"`
}

// Books returns the books of the epochs from first to last. The epoch after the last must be over.
func (c *Client) Books(ctx context.Context, first, last duty.Epoch) (books Books, err error) {
	err = c.call(ctx, http.MethodPost, "books", [2]duty.Epoch{first, last}, &books)
	return books, err
}

// Prune has every node drop the states before its finalised one, as Lighthouse and Teku do by default; or ends that.
func (c *Client) Prune(ctx context.Context, prune bool) error {
	return c.call(ctx, http.MethodPost, "pruning", prune, &struct{}{})
}

func (s *server) setPruning(c *call) error {
	var prune bool
	if err := json.Unmarshal(c.body, &prune); err != nil {
		return badRequest(err)
	}
	s.pruning.Store(prune)
	return sendJSON(c, struct{}{})
}

func (s *server) books(c *call) error {
	var epochs [2]duty.Epoch
	if err := json.Unmarshal(c.body, &epochs); err != nil {
		return badRequest(err)
	}
	if epochs[0] < firstEpoch || epochs[1] > c.view.epoch()-2 {
		return badRequest(errors.New("the books begin with the first measured epoch, and end two epochs before this one"))
	}
	books := Books{Validators: make([]ValidatorBook, s.registry.size())}
	for epoch := epochs[0]; epoch <= epochs[1]; epoch++ {
		payOf := s.votePayer(epoch)
		for v := range duty.ValidatorIndex(len(books.Validators)) {
			book, pay := &books.Validators[v], payOf(v)
			book.AttestationGwei += pay.sum()
			within, atEnd := s.slashingFines(v, epoch)
			book.SlashingGwei -= within + atEnd
			if pay.due {
				book.Attestations.count(pay.included)
			}
		}
		for slot := s.world.firstSlotOf(epoch); slot < s.world.firstSlotOf(epoch+1); slot++ {
			s.bookSlot(&books, slot)
		}
	}
	return sendJSON(c, books)
}

func (t *Tally) count(landed bool) {
	if t.Owed++; landed {
		t.Landed++
	}
}

func (s *server) bookSlot(books *Books, slot duty.Slot) {
	w := s.world
	canonical := w.canonicalAt(slot)
	if canonical.slot == slot {
		for v, gwei := range s.syncPay(slot) {
			books.Validators[v].SyncGwei += gwei
			books.Validators[v].SyncBlocks.count(gwei > 0)
		}
	}
	owed, ours := w.proposal(slot, w.Start(slot))
	if !ours {
		return
	}
	entry := ProposalBook{Slot: slot, Validator: owed.Validator, Wei: new(big.Int)}
	b, landed := s.landed.block(slot)
	landed = landed && canonical.slot == slot
	books.Validators[owed.Validator].Proposals.count(landed)
	if landed {
		books.Validators[owed.Validator].BlockGwei += w.blockPay(slot)
		entry.Graffiti, entry.FeeRecipient, entry.NoPayload = b.Graffiti, b.FeeRecipient, !w.keepsPayload(canonical)
		s.bookPayload(&entry, b)
	}
	books.Proposals = append(books.Proposals, entry)
}

func (s *server) bookPayload(entry *ProposalBook, b landedBlock) {
	w := s.world
	switch {
	case b.isLocal():
		if entry.Source = "local"; entry.NoPayload {
			return
		}
		_, entry.Wei, _ = s.Ledger.Payload(entry.Slot)
		for _, transfer := range w.strangersTransfers(entry.Slot) {
			entry.Wei.Add(entry.Wei, weigh(transfer.Gas, transfer.Tip))
		}
	case b.Blinded:
		entry.Source, entry.Wei = "builder", w.builderPayment(entry.Slot, b)
	default:
		if entry.Source = "bid"; !entry.NoPayload {
			entry.Wei = w.builderPayment(entry.Slot, b)
		}
		if !entry.NoPayload || w.hasQuorum(entry.Slot) {
			entry.Wei.Add(entry.Wei, weigh(b.Bid.Gwei, 1e9))
		}
	}
}
