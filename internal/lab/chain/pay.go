package chain

import (
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// This file says what the chain pays. The sums are about mainnet's, and differ a little from epoch to epoch.
// Rewards reach no balance, as if the sweep took them at once.

// In gwei for each ether of the effective balance.
const (
	sourceReward       = 75
	targetReward       = 138
	headReward         = 72
	inactivityPenalty  = 60 // for each epoch of the leak so far
	correlationPenalty = 2823
)

const (
	syncReward  = 22_000     // in gwei, for each seat and block
	blockReward = 45_000_000 // in gwei

	slashingQuotient = 4096 // MIN_SLASHING_PENALTY_QUOTIENT_ELECTRA
	epochsToLeak     = 4    // MIN_EPOCHS_TO_INACTIVITY_PENALTY
	builderIndexFlag = 1 << 40
)

// votePay is what one epoch's attestation earned, in gwei.
type votePay struct {
	due, included                    bool
	source, target, head, inactivity int64
}

func (p votePay) sum() int64 { return p.source + p.target + p.head + p.inactivity }

func (w *World) leakedEpochs(epoch duty.Epoch) int64 {
	return max(int64(epoch)-int64(w.Source(w.Source(epoch+2)))-epochsToLeak, 0)
}

// idealPay returns what a perfect attestation of an epoch earns.
func (w *World) idealPay(epoch duty.Epoch, effectiveGwei uint64) votePay {
	if w.leakedEpochs(epoch) > 0 {
		return votePay{}
	}
	bonus, ether := w.random("rewards", uint64(epoch)).Int64N(8), int64(effectiveGwei/gweiPerEther)
	return votePay{source: (sourceReward + bonus) * ether, target: (targetReward + bonus) * ether, head: (headReward + bonus) * ether}
}

// votePayer returns what each validator's attestation of an epoch earns.
func (s *server) votePayer(epoch duty.Epoch) func(duty.ValidatorIndex) votePay {
	w := s.world
	s.awaitJudged(w.firstSlotOf(epoch+1) - 1)
	leaked, ideal := w.leakedEpochs(epoch), w.idealPay(epoch, gweiPerEther)
	heads := map[duty.Slot]duty.Root{}
	for slot := w.firstSlotOf(epoch); slot < w.firstSlotOf(epoch+1); slot++ {
		heads[slot] = w.Head(slot)
	}
	return func(v duty.ValidatorIndex) votePay {
		activation, exit := w.active.activeEpochs(v)
		active, slashed := activation <= epoch && epoch < exit, s.slashedBy(v, epoch+1)
		if !active && (!slashed || epoch+1 >= s.withdrawableEpoch(v, epoch+1)) {
			return votePay{}
		}
		ether := int64(s.effectiveBalance(v, epoch) / gweiPerEther)
		pay := votePay{due: active && !s.slashedBy(v, epoch), source: -sourceReward * ether, target: -targetReward * ether}
		pay.inactivity = -inactivityPenalty * leaked * ether
		vote, landed := s.landed.vote(v, epoch)
		if !landed && s.registry.hasDoppelganger(v, epoch) {
			vote.Slot, landed = w.firstSlotOf(epoch), true
			vote.Target.Root, vote.Head = heads[vote.Slot], heads[vote.Slot]
		}
		if pay.included = landed && !slashed; !pay.included {
			return pay
		}
		if pay.source = ideal.source * ether; vote.Target.Root != heads[w.firstSlotOf(epoch)] {
			return pay
		}
		if pay.target, pay.inactivity = ideal.target*ether, 0; vote.Head == heads[vote.Slot] {
			pay.head = ideal.head * ether
		}
		return pay
	}
}

// syncPay returns what a slot's block pays our members of the sync committee. It holds the messages that name its parent.
func (s *server) syncPay(slot duty.Slot) map[duty.ValidatorIndex]int64 {
	w := s.world
	s.awaitJudged(slot - 1)
	signers := s.landed.syncSigners(duty.SyncMessage{Slot: slot - 1, Head: w.Head(slot - 1)})
	each := syncReward + w.random("sync reward", uint64(w.epochOf(slot))).Int64N(100)
	pay := map[duty.ValidatorIndex]int64{}
	for _, seat := range w.syncCommittee(w.epochOf(slot)) {
		if slices.Contains(signers, seat.Validator) {
			pay[seat.Validator] += each
		} else {
			pay[seat.Validator] -= each
		}
	}
	return pay
}

func (w *World) blockPay(slot duty.Slot) int64 {
	return blockReward + w.random("block reward", uint64(slot)).Int64N(blockReward/10)
}

func (s *server) slashedBy(v duty.ValidatorIndex, epoch duty.Epoch) bool {
	at, slashed := s.landed.slashing(v)
	return slashed && at <= epoch
}

// slashingFines returns what a slashing takes within an epoch, and at its end.
func (s *server) slashingFines(v duty.ValidatorIndex, epoch duty.Epoch) (within, atEnd int64) {
	at, slashed := s.landed.slashing(v)
	if slashed && at == epoch {
		within = int64(s.effectiveBalance(v, epoch) / slashingQuotient)
	}
	if slashed && epoch+s.withdrawalDelay()*slashedWaitsLonger/2 == s.withdrawableEpoch(v, epoch) {
		atEnd = correlationPenalty * int64(s.effectiveBalance(v, epoch)/gweiPerEther)
	}
	return within, atEnd
}

// finesUntil returns what a slashed validator has lost by a slot, the sync committee apart.
// Only the state of a slot shows that, since nothing else tells of the correlation penalty.
func (s *server) finesUntil(v duty.ValidatorIndex, slot duty.Slot) uint64 {
	var lost int64
	at, slashed := s.landed.slashing(v)
	for epoch := at; slashed && epoch <= s.world.epochOf(slot); epoch++ {
		within, atEnd := s.slashingFines(v, epoch)
		if lost += within; epoch < s.world.epochOf(slot) {
			lost += atEnd - s.votePayer(epoch-1)(v).sum()
		}
	}
	return uint64(lost)
}

// keepsPayload reports whether the next block builds on a block's payload.
func (w *World) keepsPayload(b block) bool {
	return !w.underGloas(b.slot) || w.payloadCame(b) < w.Start(b.slot+1)
}

// hasQuorum reports whether enough attesters saw a slot's block for its bid to be paid without a payload.
func (w *World) hasQuorum(slot duty.Slot) bool { return w.random("quorum", uint64(slot)).IntN(3) > 0 }

// strangersTransfers returns the transactions that others send into a slot's block, to nobody that we know.
func (w *World) strangersTransfers(slot duty.Slot) []ledger.Transfer {
	random := w.random("transfers", uint64(slot))
	transfers := make([]ledger.Transfer, 1+random.IntN(4))
	for i := range transfers {
		transfers[i] = ledger.Transfer{
			From: duty.Address{0x57, byte(i)}, To: duty.Address{0x58, byte(i)}, Wei: big.NewInt(random.Int64N(1e18)),
			Gas: 21_000 + random.Uint64N(10_000_000), Tip: random.Uint64N(2e9),
		}
	}
	return transfers
}

// builderPayment returns what a builder's last transaction pays for a block of ours, in wei. That may be nothing.
func (w *World) builderPayment(slot duty.Slot, b landedBlock) *big.Int {
	switch {
	case b.Blinded:
		wei := weigh(uint64(w.View(faultlessNode, w.Start(slot)).worth(slot, 0)), 1e9)
		return wei.Add(wei, big.NewInt(w.random("odd wei", uint64(slot)).Int64N(1e9)))
	case b.Bid != nil && b.Bid.PaymentMade:
		return weigh(b.Bid.PaymentGwei, 1e9)
	}
	return new(big.Int)
}

func (b landedBlock) isLocal() bool { return !b.Blinded && (b.Bid == nil || b.Bid.SelfBuilt) }

func (b landedBlock) coinbase() duty.Address {
	if b.isLocal() {
		return b.FeeRecipient
	}
	return duty.Address(builderAddress)
}

// Traffic makes consensus a ledger.Market. Only our own blocks have strangers' transactions.
func (c consensus) Traffic(slot duty.Slot) ledger.Traffic {
	traffic := ledger.Traffic{Coinbase: nodeAddress, Withdrawals: c.bidsPaidIn(slot)}
	b, ours := c.landed.block(slot)
	if !ours {
		return traffic
	}
	traffic.Coinbase, traffic.Transfers = b.coinbase(), c.world.strangersTransfers(slot)
	if wei := c.world.builderPayment(slot, b); wei.Sign() > 0 {
		traffic.Transfers = append(traffic.Transfers, ledger.Transfer{From: traffic.Coinbase, To: b.FeeRecipient, Wei: wei, Gas: 21_000})
	}
	return traffic
}

// bidsPaidIn returns the withdrawals by which a slot's block pays bids for our blocks: the bid of its parent, and in an
// epoch's first block those of the second epoch before, if they had a quorum and no payload.
func (s *server) bidsPaidIn(slot duty.Slot) (paid []execution.Withdrawal) {
	w := s.world
	if !w.underGloas(slot) {
		return nil
	}
	pay := func(of duty.Slot, withPayload bool) {
		b, ours := s.landed.block(of)
		if ours && b.Bid != nil && b.Bid.Gwei > 0 && w.keepsPayload(w.blockOf(of)) == withPayload && (withPayload || w.hasQuorum(of)) {
			from := execution.Quantity(b.Bid.Builder + builderIndexFlag)
			paid = append(paid, execution.Withdrawal{From: from, Address: b.FeeRecipient, Gwei: execution.Quantity(b.Bid.Gwei)})
		}
	}
	parent := w.canonicalAt(slot - 1).slot
	for of := w.firstSlotOf(w.epochOf(parent) - 1); of < w.firstSlotOf(w.epochOf(slot)-1); of++ {
		pay(of, false)
	}
	pay(parent, true)
	return paid
}
