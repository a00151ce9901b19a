// Package sender puts a command's entries on the chain, and sees them through to finality.
//
// It keeps only notices on disk. A command that is killed drafts again from the log, and sends what that lacks. Package wallet
// sees to it that a block takes only one of the two runs' transactions.
package sender

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

const (
	// mostSends is how often one record is sent, if reorgs keep putting it where it is void.
	mostSends = 3
	// patience is how long the node may fail before a command stops waiting for its records.
	patience = 5 * time.Minute
	// longestStall is for how many epochs a command waits for a chain that does not finalise.
	longestStall = 64
)

// ErrNoFinality says that a command has stopped waiting for finality. What it has sent goes on without it.
var ErrNoFinality = errors.New("the chain does not finalise, or the execution node does not show that: run the command again once it does")

// Payment says who pays for a command's records.
type Payment struct {
	MaxGasPrice uint64 // in wei; zero is wallet.DefaultMaxGasPrice
	// ExportTo names a new file. If it is set, the transactions are written there for another wallet, and none is sent.
	ExportTo string
	// Quoted is told what a command will cost, before it sends anything. It may be nil.
	Quoted func(Cost)
}

// Cost is what some transactions will cost.
type Cost struct {
	wallet.Quote
	Transactions int
}

// Sender sends the records of one command. It is not safe for concurrent use.
type Sender struct {
	Payment
	Log  *logcopy.Copy
	Node *execution.Client
	// Fallbacks get each transaction too. They may include Node.
	Fallbacks []*execution.Client
	// Sync brings Log up to date.
	Sync func(context.Context) error
	// Payer returns the secret of the account that pays. It is called only if there is something to pay for.
	Payer    func() ([]byte, error)
	Notebook Notebook
	// Unattended has a wait fail with ErrNoFinality as soon as the chain does not finalise, so that a service frees the folder.
	Unattended bool
	Progress   func(step string, done, total int)

	wallet   *wallet.Wallet
	reorgs   reorgs
	records  []*Record     // all that were sent, in order
	settled  int           // see open
	exported []anchor.Call // all that were written to the file, in order
	quoted   int           // how many switches a quote has covered, and are yet to be sent
	foreseen []anchor.Call // what the next quote must cover too
	covered  int           // how many of those a quote has covered

	hasLandedNotices bool
}

// Record is an entry on its way to finality.
type Record struct {
	// Err is set once the record is given up: it is void, or has expired. It wraps the fold's poolstate.Reason.
	Err error

	entry   *poolstate.Entry
	call    anchor.Call
	standIn anchor.Call // for quotes
	body    duty.Root
	seal    []byte
	after   uint64           // how many records were final when it was sealed
	pending *wallet.Pending  // nil until it is sent, and once nothing more can come of it
	hotKey  poolstate.HotKey // the head's, when it was sealed
	sends   int
	// isNeedless says that another transaction of the account has done the work of this record, which was then not sent.
	isNeedless bool
	isNotice   bool
	voidAt     uint64 // the number of a void copy, since which it was sent again
}

// ExportedError says that a command has written its transactions to a file, and can go on once they are in a block.
type ExportedError struct {
	Path         string
	Transactions int
	Expiry       duty.Epoch // zero if they never expire
	IsLast       bool       // they complete the command, and another run would give its order anew
	Cancelled    int        // so many transactions of the folder's own account
	Earlier      error      // why a transaction of the folder's own account may do the same, if one may
}

func (e *ExportedError) Error() string {
	deadline := ""
	if e.Expiry != 0 {
		deadline = fmt.Sprintf(", by the end of epoch %d", e.Expiry)
	}
	what, next := "1 transaction for your wallet. Send it", "Then run this command again, with another file for --transactions"
	if e.Transactions > 1 {
		what = fmt.Sprintf("%d transactions for your wallet. Send them in their order", e.Transactions)
	}
	if e.IsLast {
		next = "That completes this command, so do not run it again: `splitkey pool status` shows when its record is final"
	}
	if e.Cancelled > 0 {
		next += ". " + SayCancelled(e.Cancelled)
	}
	if e.Earlier != nil {
		next += ". But " + e.Earlier.Error()
	}
	return fmt.Sprintf("nothing was sent: %s has %s%s. %s", e.Path, what, deadline, next)
}

// Poll returns the time between two looks at the chain.
func (s *Sender) Poll() time.Duration { return min(s.slotLength()/2, 2*time.Second) }

func (s *Sender) slotLength() time.Duration {
	return time.Duration(s.Log.Head().Definition.ChainSpec.SlotMS) * time.Millisecond
}

// Send seals some entries, and hands them to the node in their order. It waits for no block.
// It sends none unless all would count at the head, and the account can pay for them and for the switches that they order.
func (s *Sender) Send(ctx context.Context, sealer ed25519.PrivateKey, entries ...poolstate.Entry) ([]*Record, error) {
	sealed := make([]anchor.Append, len(entries))
	for i := range entries {
		var err error
		if sealed[i], err = entries[i].Write(s.Log.Head().Lane, sealer); err != nil {
			return nil, err
		}
	}
	return s.SendSealed(ctx, sealed...)
}

// SendSealed is Send for records that were sealed elsewhere.
func (s *Sender) SendSealed(ctx context.Context, sealed ...anchor.Append) ([]*Record, error) {
	if len(sealed) == 0 {
		return nil, nil
	}
	if err := s.afterNotices(ctx); err != nil {
		return nil, err
	}
	return s.sendSealed(ctx, sealed...)
}

func (s *Sender) sendSealed(ctx context.Context, sealed ...anchor.Append) ([]*Record, error) {
	if s.ExportTo == "" && (s.wallet == nil || !s.wallet.HasCaughtUp()) {
		if err := s.readAndCatchUp(ctx); err != nil {
			return nil, err
		}
	}
	records, err := s.try(sealed)
	if err != nil {
		return nil, err
	}
	if err := s.quote(ctx, records); err != nil {
		return nil, err
	}
	if s.ExportTo != "" {
		var calls []anchor.Call
		for _, r := range records {
			calls = append(calls, r.call)
		}
		return nil, s.Export(ctx, records[0].entry.Expiry, calls...)
	}
	if err := s.note(sealed, records); err != nil {
		return nil, err
	}
	s.open()
	first := len(s.records)
	s.records = append(s.records, records...)
	for i, r := range records {
		s.Progress(sendingStep, i, len(records))
		r.standIn = anchor.Call{}
		err := s.awaitRoom(ctx, first+i-wallet.Window, i, len(records))
		if err == nil && s.lacks(r) {
			err = s.broadcast(ctx, r)
		}
		if err != nil {
			for _, unsent := range records[i:] {
				unsent.Err = err
			}
			return nil, err
		}
	}
	return records, nil
}

const sendingStep = "sending the transactions"

// awaitRoom waits until the record at a place of s.records no longer waits for a block.
func (s *Sender) awaitRoom(ctx context.Context, place, sent, total int) error {
	if place < s.settled {
		return nil
	}
	ahead := s.records[place]
	err := s.Until(ctx, func() (string, int, int) {
		if place >= s.settled && ahead.Err == nil && s.verdict(ahead).Number == 0 {
			return sendingStep, sent, total
		}
		return sendingStep, total, total
	})
	if ahead.Err != nil {
		s.dropVoid()
	}
	return err
}

func (s *Sender) verdict(r *Record) logcopy.Verdict { return s.Log.VerdictOn(r.body, r.seal, r.after) }

// lacks reports whether a record that is not settled is still wanted, and does not count at the head.
func (s *Sender) lacks(r *Record) bool {
	verdict := s.verdict(r)
	return r.Err == nil && !r.isNeedless && r.call.Data != nil && (verdict.Number == 0 || verdict.Void != nil)
}

// try fails if the fold would void one of some records, so that no gas is spent in vain.
func (s *Sender) try(sealed []anchor.Append) (records []*Record, _ error) {
	trial := s.Log.Head()
	for _, record := range sealed {
		entry, err := poolstate.ReadEntry(trial.Lane, record.Body)
		if err != nil {
			return nil, err
		}
		if trial, err = trial.Try(s.unexpired(entry), time.Now()); err != nil {
			return nil, err
		}
		records = append(records, &Record{
			entry: entry, isNotice: isDefence(entry), call: record.Call(), standIn: standIn(record),
			body: sha256.Sum256(record.Body), seal: record.Seal, after: s.Log.Final().Records, hotKey: s.Log.Head().HotKey,
		})
	}
	return records, nil
}

// unexpired gives an expiry to a notice that has none. A guardian key has sealed that, so none counts for it.
func (s *Sender) unexpired(entry *poolstate.Entry) *poolstate.Entry {
	if entry.Expiry != 0 {
		return entry
	}
	dated := *entry
	dated.Expiry = s.Log.Head().Expiry(time.Now())
	return &dated
}

// broadcast hands the nodes a new copy of a record.
func (s *Sender) broadcast(ctx context.Context, r *Record) (err error) {
	s.wallet.Release(r.pending)
	r.sends++
	if r.pending, err = s.wallet.Send(ctx, r.call); errors.Is(err, wallet.ErrNonceUsed) {
		err = s.resend(ctx, r)
	}
	if err != nil {
		return fmt.Errorf("cannot send %s: %w", r.entry.Summary(), err)
	}
	return nil
}

// resend gives a nonce to a record that holds none, unless the account's other transactions have made it needless.
func (s *Sender) resend(ctx context.Context, r *Record) error {
	for {
		if err := s.readAndCatchUp(ctx); err != nil {
			return err
		}
		if s.dropVoid(); !s.lacks(r) {
			return nil
		}
		if err := s.wallet.Resend(ctx, r.pending); !errors.Is(err, wallet.ErrNonceUsed) {
			return err
		}
	}
}

// dropVoid gives up each record that no node has, and that the fold would now void.
func (s *Sender) dropVoid() {
	trial := s.Log.Head()
	for _, r := range s.open() {
		if !s.lacks(r) {
			continue
		}
		next, void := trial.Try(s.unexpired(r.entry), time.Now())
		m := r.entry.Mandate
		if void == nil && m != nil && m.HotKey != nil && trial.HotKey != r.hotKey {
			void = poolstate.ErrStale // the fold would take it, but the key that it was to replace is gone already
		}
		switch {
		case r.pending.WasOffered():
		case m != nil && s.isCarriedOut(m, void):
			r.isNeedless = true
		case void != nil:
			s.giveUp(r, fmt.Errorf("the log has not taken %s: %w", r.entry.Summary(), void))
		}
		if void == nil {
			trial = next
		}
	}
}

// isCarriedOut reports whether another record has done all that a mandate orders. void is why the fold refuses it, if it does.
func (s *Sender) isCarriedOut(m *mandate.Mandate, void error) bool {
	switch head := s.Log.Head(); {
	case m.HotKey != nil:
		return head.HotKey.Key == m.HotKey.Key.Ed25519
	case len(m.Revoke)+len(m.Cancel) > 0:
		return hasTakenEffect(head, m)
	case void == nil:
		return false
	}
	logged, _ := s.Log.Mandates() // without them it counts as void, and the command says so
	digest := m.Digest()
	return slices.ContainsFunc(logged, func(other *mandate.Mandate) bool { return other.Digest() == digest })
}

// giveUp is for a record that can no longer count.
func (s *Sender) giveUp(r *Record, reason error) {
	s.wallet.Release(r.pending)
	r.Err, r.pending = reason, nil
}

// Export adds calls to the file for another wallet, and returns an ExportedError.
func (s *Sender) Export(ctx context.Context, expiry duty.Epoch, calls ...anchor.Call) error {
	if _, err := os.Lstat(s.ExportTo); err == nil && len(s.exported) == 0 {
		return fmt.Errorf("%s exists already, and was left as it is: name a new file with --transactions", s.ExportTo)
	}
	chainID, err := s.Node.ChainID(ctx)
	if err != nil {
		return err
	}
	cancelled, earlier := s.cancelBeforeExport(ctx)
	all := slices.Concat(s.exported, calls)
	text, err := wallet.Export(chainID, all...)
	if err != nil {
		return err
	}
	if err := disk.Save(s.ExportTo, append(text, '\n')); err != nil {
		return err
	}
	s.exported = all
	return &ExportedError{Path: s.ExportTo, Transactions: len(all), Expiry: expiry, Cancelled: cancelled, Earlier: earlier}
}

// HasSent reports whether the node may have got any of this command's records.
func (s *Sender) HasSent() bool { return len(s.records) > 0 }

// Sent counts the records of this command.
func (s *Sender) Sent() int { return len(s.records) }

// HasUnsettled reports whether a node may have a record of this command that is neither final nor void.
func (s *Sender) HasUnsettled() bool {
	return slices.ContainsFunc(s.open(), func(r *Record) bool {
		verdict := s.verdict(r)
		return r.pending.WasOffered() && (verdict.Number == 0 || verdict.Void != nil || verdict.Number > s.Log.Final().Records)
	})
}

// LastImpliesEarlier reports whether the command's last record counts, and so shows that the mandates by which it was drafted
// count too. A mandate's second record shows that of no later mandate, and a notice of none at all.
func (s *Sender) LastImpliesEarlier() bool {
	if !s.HasSent() {
		return false
	}
	last := s.records[len(s.records)-1]
	return last.Err == nil && !last.isNeedless && last.entry.Confirm == nil && !last.isNotice
}
