package reseating

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

type challenge = asking[keyapi.SeatChallenge, keyapi.SeatProof]

// challenge has the members of each key's newest lineup prove their parts, and erases the keys that we have left.
func (a *Agent) challenge(ctx context.Context, log *poolstate.State, keys []*key) {
	asked := map[*key][]*challenge{}
	var all []*challenge
	for _, k := range keys {
		if k.holding != nil {
			asked[k] = a.challenges(k)
			all = append(all, asked[k]...)
		}
	}
	askAll(ctx, a, log, keyapi.CheckSeat, all)
	left := map[*key]*izarkey.Holding{}
	for k, challenges := range asked {
		proofs := 0
		for _, one := range challenges {
			if a.noteProof(k, one) {
				proofs++
			}
		}
		// All four are asked only if we are not among them.
		v, known := a.ShareDB.Contents().Of(log.Pool, k.logged.PublicKey)
		if proofs == txmss.Members && known && !v.Held() && v.Newest().Generation >= k.lineups.Newest().Generation {
			left[k] = nil
		}
	}
	if a.save(left) {
		a.Log.Info("erased our parts of leanXMSS keys that have left us; destroy older backups of the vault", "count", len(left))
		wait.Signal(a.tablesWoken)
	}
}

// challenges asks everybody while a move is open, or we have left. Otherwise a proof stands until the next link.
func (a *Agent) challenges(k *key) (challenges []*challenge) {
	newest := k.lineups.Newest()
	v, known := a.ShareDB.Contents().Of(k.validatorID.Pool, k.logged.PublicKey)
	_, sits := newest.SeatOf(a.self)
	isSettled := sits && known && v.Newest().Generation >= newest.Generation
	name := keyapi.GenerationName{ValidatorID: k.validatorID.Number, Generation: newest.Generation}
	for _, member := range newest.Members {
		if member.Identity != a.self && (!isSettled || !a.hasProved(k, member, proof{newest.Generation, true})) {
			challenges = append(challenges, &challenge{to: member, question: keyapi.SeatChallenge{GenerationName: name, Challenge: txmss.DrawKey()}})
		}
	}
	return challenges
}

// proof is what a member has last shown: its secrets for a generation, and perhaps the table.
type proof struct {
	generation uint32
	hasTable   bool
}

func (a *Agent) hasProved(k *key, member manifest.Member, want proof) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	proved, has := a.proved[keyMember{k.validatorID, member.Identity}]
	return has && proved.generation == want.generation && (proved.hasTable || !want.hasTable)
}

func (a *Agent) noteProof(k *key, c *challenge) (holds bool) {
	seat, _ := k.lineups.SeatOf(c.to.Identity)
	ours := k.secretsIn(c.question.Generation)
	want, got := prove(ours, seat, ours.Seat, c.question.Challenge, c.to.Identity), c.answer
	hasSecrets := got != nil && got.Masks == want.Masks && (len(ours.Coins) == 0 || got.Coins == want.Coins && got.Veils == want.Veils)
	f := keyMember{k.validatorID, c.to.Identity}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.proved, f)
	if hasSecrets {
		a.proved[f] = proof{c.question.Generation, got.HasTable}
		delete(a.failing, f)
	} else if a.failing[f].IsZero() && (got != nil || c.refusal != "" && c.refusal != errNotFinal.Error()) {
		a.failing[f] = time.Now()
	}
	return hasSecrets && got.HasTable
}

// CheckHandover returns why a validator would be worse off under Izar if we handed it over to its newest generation now.
// It never waits.
func (a *Agent) CheckHandover(pool manifest.Digest, to keyapi.GenerationName) error {
	c, log := a.ShareDB.Contents(), a.Logs.Final(pool)
	if log == nil {
		return keyenv.ErrNoLog
	}
	k := a.find(c, log, to.ValidatorID)
	if k == nil || k.holding == nil || to.Generation <= k.holding.Certificate.Generation || k.logged.Generation(to.Generation) == nil {
		return nil
	}
	at := k.lineups.Index(to.Generation)
	if at < 0 {
		return k.holding.Certificate.CheckMove(log, k.logged, k.logged.Generation(to.Generation).Members)
	}
	seat, changed := k.lineups[at].Changed(&k.lineups[at-1])
	leaver, newcomer := k.lineups[at-1].Members[seat], k.lineups[at].Members[seat]
	switch {
	case !changed, newcomer.Identity == a.self:
		return nil
	case log.Retired[newcomer.ID]:
		return nil // the pool has given up on it, and can deal the next move only after this one
	case slices.Contains(a.Host.Unlinked(), c.LocalIDs()[leaver.Identity]):
		return nil // the three that stay sign alone already
	case leaver.Identity == a.self:
		return errors.New("we leave, and so cannot check the newcomer's part of the leanXMSS key: the members that stay go first")
	// A member with no table signs nothing under Izar as it is, and all may have lost theirs. The leaver keeps its own.
	case a.hasProved(k, newcomer, proof{to.Generation, !a.lacksTable(k.holding)}):
		return nil
	}
	return fmt.Errorf("operator %d has yet to prove that it has its part of the leanXMSS key, and the table", newcomer.ID)
}
