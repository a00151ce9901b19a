package sender

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// quote says what some records will cost, with the switches that they order. It says nothing of switches that an earlier
// quote has covered.
func (s *Sender) quote(ctx context.Context, records []*Record) error {
	var calls []anchor.Call
	ordered := 0
	for _, r := range records {
		switch entry := r.entry; {
		case entry.Switches != nil && len(entry.Switches.List) <= s.quoted:
			s.quoted -= len(entry.Switches.List)
			continue
		case entry.Mandate != nil:
			ordered += len(entry.Mandate.Moves())
		case entry.Replacement != nil:
			ordered += len(entry.Replacement.Seats)
		}
		calls = append(calls, r.standIn)
	}
	return s.quoteWithSwitches(ctx, calls, ordered)
}

// standIn returns a call that costs what a record's does, and is void. A node sees what is quoted, and could send it
// although the command then fails, or only writes its transactions to a file.
func standIn(record anchor.Append) anchor.Call {
	noise := bytes.Repeat([]byte{0xff}, len(record.Seal)+len(record.Body)) // a zero byte would cost less
	return anchor.Append{Lane: record.Lane, Seal: noise[:len(record.Seal)], Body: noise[len(record.Seal):]}.Call()
}

// Expect says what so many switches will cost, unless a quote has covered them. It comes before they are dealt.
func (s *Sender) Expect(ctx context.Context, switches int) error {
	return s.quoteWithSwitches(ctx, nil, max(0, switches-s.quoted))
}

func (s *Sender) quoteWithSwitches(ctx context.Context, calls []anchor.Call, switches int) error {
	for left := switches; left > 0; left -= mandate.MaxItems {
		calls = append(calls, s.placeholder(min(left, mandate.MaxItems)))
	}
	if err := s.Quote(ctx, slices.Concat(calls, s.foreseen)...); err != nil {
		return err
	}
	s.quoted += switches
	s.foreseen, s.covered = nil, s.covered+len(s.foreseen)
	return nil
}

// placeholder returns a call of the size of a record with so many switches. Gas goes by that size alone.
func (s *Sender) placeholder(switches int) anchor.Call {
	head := s.Log.Head()
	largest := poolstate.Switch{
		Key: mandate.ValidatorKey{Scheme: mandate.SchemeBLS}, History: head.Watermark(head.Expiry(time.Now())),
	}
	entry := poolstate.Entry{Switches: &poolstate.Switches{List: slices.Repeat([]poolstate.Switch{largest}, switches)}}
	record, _ := entry.Write(head.Lane, manifest.ReaderKey(head.Pool)) // so many switches fit a record
	return record.Call()
}

// Quote says what some calls will cost. It fails if this folder's account is to pay for them, and cannot.
func (s *Sender) Quote(ctx context.Context, calls ...anchor.Call) error {
	if len(calls) == 0 {
		return nil
	}
	payer, err := s.Wallet()
	if err != nil {
		return err
	}
	quote, err := payer.Quote(ctx, calls...)
	if err != nil {
		return withRemedy(err)
	}
	if s.Quoted != nil {
		s.Quoted(Cost{Quote: quote, Transactions: len(calls)})
	}
	if err := quote.Check(); err != nil && s.ExportTo == "" {
		return fmt.Errorf("%w, or write the transactions for another wallet with --transactions FILE", err)
	}
	return nil
}

// withRemedy names the flag that ends a wallet's error, if one does.
func withRemedy(err error) error {
	if errors.Is(err, wallet.ErrGasPrice) {
		return fmt.Errorf("%w: wait, or raise --max-gas-price", err)
	}
	return err
}
