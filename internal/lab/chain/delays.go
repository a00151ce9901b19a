package chain

import (
	"fmt"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Delays are Ethereum's waits that decide where stake is at a fork. With the zero value a deposit counts at once, no
// consolidation waits for another, and only a validator that has left is paid out.
type Delays struct {
	DepositEpochs int // for which a deposit waits in the state's queue
	ChurnEther    int // the most that begins to be consolidated in an epoch
	SweepEpochs   int // between two sweeps of what validators have over their most, until Izar
}

// waits is the state that Delays need.
type waits struct {
	mu        sync.Mutex
	deposits  []waitingDeposit
	churnFrom duty.Epoch // earliest_consolidation_epoch
	churnUsed uint64     // in that epoch
	swept     duty.Epoch
}

type waitingDeposit struct {
	Deposit
	account  account
	credited duty.Epoch
}

func (s *server) queueDeposits(deposits []Deposit, accounts []account, now duty.Epoch) {
	s.waits.mu.Lock()
	defer s.waits.mu.Unlock()
	for i, d := range deposits {
		s.waits.deposits = append(s.waits.deposits, waitingDeposit{d, accounts[i], now + duty.Epoch(s.DepositEpochs)})
	}
}

// passWaits credits the deposits that are due, and sweeps. Izar refunds those that it finds in the queue.
func (s *server) passWaits() {
	w, now := &s.waits, s.world.View(0, s.now()).epoch()
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; len(w.deposits) > 0 && w.deposits[0].credited <= now; w.deposits = w.deposits[1:] {
		if now < s.world.IzarEpoch() {
			s.registry.admit(w.deposits[0].account, now+duty.Epoch(max(s.ActivationEpochs, Lookahead)))
		}
	}
	if s.SweepEpochs == 0 || now < w.swept+duty.Epoch(s.SweepEpochs) || now >= s.world.IzarEpoch() {
		return
	}
	w.swept = now
	for v := range s.registry.size() {
		a := s.registry.account(v)
		if gwei := s.balance(v, now) - a.pendingGwei(now); gwei > a.capGwei() && a.credentials[0] != blsPrefix && s.isOngoing(v, now) {
			s.registry.change(v, func(a *account) { a.withdrawals = append(a.withdrawals, withdrawal{gwei - a.capGwei(), now - 1}) })
		}
	}
}

// consolidationEpoch is compute_consolidation_epoch_and_update_churn.
func (s *server) consolidationEpoch(source duty.ValidatorIndex, now duty.Epoch) duty.Epoch {
	w, churn := &s.waits, uint64(s.ChurnEther)*gweiPerEther
	if churn == 0 {
		return now + Lookahead
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.churnFrom < now+Lookahead {
		w.churnFrom, w.churnUsed = now+Lookahead, 0
	}
	for w.churnUsed += s.effectiveBalance(source, now); w.churnUsed > churn; w.churnUsed -= churn {
		w.churnFrom++
	}
	return w.churnFrom
}

func (s *server) pendingDeposits(c *call) error {
	data := []object{}
	s.waits.mu.Lock()
	for _, d := range s.waits.deposits {
		data = append(data, object{
			"pubkey": "0x" + d.PublicKey, "withdrawal_credentials": "0x" + d.Credentials, "amount": fmt.Sprint(d.Gwei),
			"signature": "0x" + d.Signature, "slot": fmt.Sprint(s.world.firstSlotOf(d.credited - duty.Epoch(s.DepositEpochs))),
		})
	}
	s.waits.mu.Unlock()
	return s.sendQueue(c, data)
}

// pooledExits is always empty, since this chain takes an exit as it comes.
func pooledExits(c *call) error { return sendJSON(c, object{"data": []object{}}) }
