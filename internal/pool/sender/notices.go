package sender

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// A new hot key, a revocation and a cancellation each take something from a thief. Any other order that is interrupted
// gives way to the next command. These are noted before a node sees them, and come first in each command until they are final.

// Notebook keeps the notices that were sent.
type Notebook interface {
	Notices() ([]folder.Notice, error)
	SaveNotices([]folder.Notice) error
}

// notice is a note that was read.
type notice struct {
	folder.Notice
	entry *poolstate.Entry
}

func isDefence(entry *poolstate.Entry) bool {
	return entry.Mandate != nil && entry.Mandate.IsNotice() && entry.Mandate.OpenLane == nil
}

// hasTakenEffect reports whether a state has what a notice orders. A later hot key has ended the old one just as well.
func hasTakenEffect(state *poolstate.State, m *mandate.Mandate) bool {
	if m.HotKey != nil {
		return cmp.Or(cmp.Compare(state.HotKey.Number, m.HotKey.Number), bytes.Compare(state.HotKey.Key[:], m.HotKey.Key.Ed25519[:])) >= 0
	}
	return !slices.ContainsFunc(m.Revoke, func(key mandate.SigningKey) bool { return !state.Revoked(key.Ed25519) }) &&
		!slices.ContainsFunc(m.Cancel, func(digest manifest.Digest) bool { return !state.Cancelled(digest) })
}

// note adds the notices among some records to the notebook.
func (s *Sender) note(sealed []anchor.Append, records []*Record) error {
	if !slices.ContainsFunc(records, func(r *Record) bool { return r.isNotice }) {
		return nil
	}
	noted, err := s.Notebook.Notices()
	if err != nil {
		return err
	}
	for i, record := range sealed {
		if records[i].isNotice && !slices.ContainsFunc(noted, func(n folder.Notice) bool { return bytes.Equal(n.Body, record.Body) }) {
			noted = append(noted, folder.Notice{Seal: record.Seal, Body: record.Body})
		}
	}
	return s.Notebook.SaveNotices(noted)
}

// lackedBy returns the noted notices that have not taken effect in a state, and how many are noted.
func (s *Sender) lackedBy(state *poolstate.State) (lacked []notice, all int, _ error) {
	noted, err := s.Notebook.Notices()
	for _, n := range noted {
		entry, err := poolstate.ReadEntry(state.Lane, n.Body)
		if err != nil || !isDefence(entry) {
			return nil, 0, fmt.Errorf("%s is damaged, or another pool's: remove it, "+
				"and order again any new hot key, revocation or cancellation that `splitkey pool log` lacks", folder.NoticesFile)
		}
		if !hasTakenEffect(state, entry.Mandate) {
			lacked = append(lacked, notice{n, entry})
		}
	}
	return lacked, len(noted), err
}

func (n notice) failure(why error) error {
	return fmt.Errorf("an earlier command has ordered %s, and THAT HAS NOT LANDED: %w", n.what(), why)
}

func (n notice) what() string {
	switch m := n.entry.Mandate; {
	case m.HotKey != nil:
		return "a new hot key"
	case len(m.Revoke) > 0:
		return "a revocation"
	}
	return "a cancellation"
}

// CheckNotices fails if the head lacks a notice that was sent from this folder.
func (s *Sender) CheckNotices() error {
	lacked, _, err := s.lackedBy(s.Log.Head())
	if len(lacked) > 0 {
		return lacked[0].failure(errors.New("`splitkey pool resume` sends it again"))
	}
	return err
}

// LandNotices sends again each notice of an earlier command that the head lacks, and waits for its block. It returns
// those. Until it has succeeded, the sender replaces no transaction of the account, since any may carry one.
func (s *Sender) LandNotices(ctx context.Context) (landed []mandate.Mandate, _ error) {
	for !s.hasLandedNotices {
		open, all, err := s.lackedBy(s.Log.Final())
		if err == nil && len(open) < all {
			err = s.keepOnly(open)
		}
		if err != nil {
			return landed, err
		}
		at := slices.IndexFunc(open, func(n notice) bool { return !hasTakenEffect(s.Log.Head(), n.entry.Mandate) })
		if s.hasLandedNotices = at < 0; at < 0 {
			break
		}
		if err := s.landNotice(ctx, open, at); err != nil {
			return landed, open[at].failure(err)
		}
		landed = append(landed, *open[at].entry.Mandate)
	}
	return landed, nil
}

func (s *Sender) landNotice(ctx context.Context, open []notice, at int) error {
	n := open[at]
	if s.ExportTo == "" && (s.wallet == nil || !s.wallet.HasCaughtUp()) {
		if err := s.readAndCatchUp(ctx); err != nil || hasTakenEffect(s.Log.Head(), n.entry.Mandate) {
			return err
		}
	}
	record := anchor.Append{Lane: s.Log.Head().Lane.ID, Seal: n.Seal, Body: n.Body}
	if !s.Log.Head().IsGuardianSeal(record, n.entry.Mandate) || s.isUnmandated(n) {
		if err := s.Log.CheckHead(); err != nil {
			return err
		}
		return errors.Join(errors.New("it no longer can, since the guardian has changed: if you want it, order it again"),
			s.keepOnly(slices.Delete(slices.Clone(open), at, at+1)))
	}
	records, err := s.sendSealed(ctx, record)
	if err == nil {
		err = s.Land(ctx)
	}
	if err == nil && hasTakenEffect(s.Log.Head(), n.entry.Mandate) {
		return nil
	}
	return cmp.Or(err, Failure(records), errors.New("a reorg has dropped it: run this again"))
}

func (s *Sender) isUnmandated(n notice) bool {
	_, void := s.Log.Head().Try(s.unexpired(n.entry), time.Now())
	return errors.Is(void, poolstate.ErrNotMandated)
}

func (s *Sender) keepOnly(notices []notice) error {
	var kept []folder.Notice
	for _, n := range notices {
		kept = append(kept, n.Notice)
	}
	return s.Notebook.SaveNotices(kept)
}

// afterNotices is LandNotices for a caller that has planned already. Its plan may not outlast them.
func (s *Sender) afterNotices(ctx context.Context) error {
	landed, err := s.LandNotices(ctx)
	if err == nil && len(landed) > 0 {
		return fmt.Errorf("an earlier command's new hot key, revocation or cancellation has come first: %w", poolstate.ErrStale)
	}
	return err
}
