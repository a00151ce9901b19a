package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// An opening never expires, and a guardian may sign it long after its draft. So the command that sends it looks again.

// ErrStaleDraft says that an opening no longer fits what the operators show.
var ErrStaleDraft = errors.New("nothing was changed, since this draft of the migration is out of date")

// CheckDraft fails if the log has gone on since an opening's draft, or if somebody or the chain now shows that others may
// hold a key which it does not halt.
func (l *OldLog) CheckDraft(ctx context.Context, s *store.Store, order *mandate.OpenLane, watch Watch) error {
	const again = "Run `splitkey pool migrate` again"
	if order.End != l.State.Entry {
		return fmt.Errorf("%w: the witnesses' log ends in another entry. %s", ErrStaleDraft, again)
	}
	ofMembers, resuming, unasked := l.memberDoubts(ctx, s, new(mandate.OpenLane), nil)
	dropped, unread := l.readDropped(ctx, s)
	if err := cmp.Or(unasked, unread, ctx.Err()); err != nil {
		return err
	}
	signsOn := map[tbls.PublicKey]bool{}
	for _, v := range l.State.Validators {
		signsOn[v.PublicKey] = len(v.Generations) > 0 && !slices.Contains(order.Halted, uint32(v.Position))
	}
	check := func(doubts []Doubt) error {
		for _, d := range doubts {
			if d.Halts && !d.isSilence && signsOn[d.Key] {
				return fmt.Errorf("%w. Others may hold %v: %s. %s", ErrStaleDraft, d.Key, d.Why, again)
			}
		}
		return nil
	}
	if err := check(slices.Concat(ofMembers, dropped.doubts, l.lockDoubts())); err != nil {
		return err
	}
	ofVotes, err := liveDoubts(slices.DeleteFunc(resuming.keys(), func(key tbls.PublicKey) bool { return !signsOn[key] }), resuming, watch)
	return cmp.Or(err, check(ofVotes))
}

// CheckStops fails if an opening would erase the shares of a key whose keystore is not at hand as it is sent.
// Another wallet sends it at a time of its own choice.
func (l *OldLog) CheckStops(order *mandate.OpenLane, owned []tbls.PublicKey, byWallet bool) error {
	for _, v := range l.State.InOrder() {
		switch position := uint32(v.Position); {
		case !v.Stopped() || !slices.Contains(order.Unfinished, position) || slices.Contains(order.Halted, position):
		case !slices.Contains(owned, v.PublicKey):
			return fmt.Errorf("nothing was changed, since this migration ERASES the shares of %v. Give its keystore with --finish-stop. "+
				"If the keystore is lost, destroy this draft, and run `splitkey pool migrate --accept %[1]v`", v.PublicKey)
		case byWallet:
			return fmt.Errorf("nothing was changed, since this migration ERASES the shares of %v, and a wallet could send it once the "+
				"keystore is lost. Leave out --transactions, and fund the account that `splitkey pool payer` shows", v.PublicKey)
		}
	}
	return nil
}
