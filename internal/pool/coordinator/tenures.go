package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Final returns the state of the records that are final, and the epoch before which all are.
func (l Look) Final() (*poolstate.State, duty.Epoch) { return l.c.FinalState(), l.c.log.FinalEpoch() }

// OpenedIn returns the epoch of the record that has migrated the pool.
func (l Look) OpenedIn() (duty.Epoch, error) {
	for event, err := range l.c.Events() {
		if err != nil {
			return 0, err
		}
		if event.After.Opened {
			return event.After.EpochAt(event.After.Time.Time()), nil
		}
	}
	return 0, poolstate.ErrLaneClosed
}

// Tenures tells take when each generation of some validators began, and whether that is settled.
// Certificates are slow to fetch and to verify. So past the first validators, it goes by the members' word and the
// folder's notes, and looks up certificates only where those leave a guess.
func (l Look) Tenures(validators []*poolstate.Validator, take func(position int, _ []survey.Tenure, isSettled bool)) error {
	if len(validators) == 0 {
		return nil
	}
	noted, atOnce := l.c.folder.Tenures(), min(l.c.AtOnce, mostCertified)
	first := min(len(validators), atOnce)
	certified := slices.Clone(validators[:first])
	if rest := validators[first:]; len(rest) > 0 {
		l.c.ask(func(conns *calls.Conns) {
			survey.Census(conns, slices.Values(rest), func(k *survey.Key) {
				if tenures, isSettled := tenuresOf(k, noted); len(k.Generations) > 1 && mayLackOne(k, tenures) {
					certified = append(certified, k.Validator)
				} else {
					take(k.Position, tenures, isSettled)
				}
			})
		})
	}
	surveyedBefore := l.c.keys
	for some := range slices.Chunk(certified, atOnce) {
		keys, err := l.c.surveyed(some)
		if err != nil {
			return err
		}
		for _, k := range keys {
			tenures, isSettled := tenuresOf(k, noted)
			take(k.Position, tenures, isSettled)
		}
		l.c.keys = surveyedBefore // a large pool's certificates must not pile up
	}
	return l.c.ctx.Err()
}

// mostCertified is how many validators' certificates a look holds at once.
const mostCertified = 2000

// mayLackOne reports whether a certificate could add to a key's tenures.
func mayLackOne(k *survey.Key, tenures []survey.Tenure) bool {
	return len(tenures) < len(k.Generations) || slices.ContainsFunc(tenures, func(t survey.Tenure) bool { return t.Guessed })
}

// tenuresOf is survey.Key.Tenures, with the folder's notes in the place of guesses.
func tenuresOf(k *survey.Key, noted map[manifest.Digest]folder.Tenure) ([]survey.Tenure, bool) {
	tenures, isSettled := k.Tenures()
	for i, t := range tenures {
		g := k.Generation(t.Generation)
		note, isNoted := noted[g.Sharing]
		if isNoted && t.Guessed {
			tenures[i] = survey.Tenure{Generation: t.Generation, From: note.From, Refused: note.Refused}
		}
		if i > 0 {
			tenures[i].From = max(tenures[i].From, tenures[i-1].From)
		}
		isSettled = isSettled || isNoted && g.Kind == poolstate.Reshare && t.Generation == k.Last() && note.From == tenures[i].From
	}
	return tenures, isSettled
}

// noteTenures saves what a survey shows of some keys' imports, resharings and stops. A key is surveyed before each move.
func (p *Pool) noteTenures(keys survey.Snapshot) {
	var notes []folder.Tenure
	for _, k := range keys {
		tenures, isSettled := k.Tenures()
		for i, t := range tenures {
			if g := k.Generation(t.Generation); g.Kind != poolstate.Create && !t.Guessed && (isSettled || i < len(tenures)-1) {
				notes = append(notes, folder.Tenure{Sharing: g.Sharing, From: t.From, Refused: t.Refused})
			}
		}
	}
	_ = p.folder.NoteTenures(notes) // a full disk must hold up no stop, and the members keep notes too
}

// CheckCurrent fails if the look has gone by a log that may be old.
func (l Look) CheckCurrent() error { return l.c.CheckCurrent() }

// IzarKeyFinder returns the leanXMSS keys of some validators, given their ids. A zero key says that a validator has none.
// It leaves out those of which neither the folder nor the members can tell.
type IzarKeyFinder func(context.Context, []manifest.Digest) map[tbls.PublicKey]xmss.PublicKey

// IzarKeyFinder returns one that any goroutine may call.
func (l Look) IzarKeyFinder() IzarKeyFinder {
	state, members, saved := l.State(), izarkeys.Pool{Caller: l.Caller()}, l.c.IzarKeys
	return func(ctx context.Context, ids []manifest.Digest) map[tbls.PublicKey]xmss.PublicKey {
		keys, _ := saved() // beside a damaged file, the members are asked
		var asked []*poolstate.Validator
		for _, id := range ids {
			switch v := state.Validator(id); {
			case v == nil || keys[v.PublicKey] != xmss.PublicKey{}:
			case v.GivenUp:
				keys[v.PublicKey] = xmss.PublicKey{}
			case v.HasSeats(): // members erase the key of a validator that has left
				asked = append(asked, v)
			}
		}
		for key, custody := range members.Custodies(ctx, asked) {
			if custody.Holders > txmss.Members-txmss.Threshold {
				keys[key] = custody.Key
			} else if custody.Answered-custody.Holders >= txmss.Threshold {
				keys[key] = xmss.PublicKey{}
			}
		}
		return keys
	}
}

// FindIzarKeys is an IzarKeyFinder's answer for the validators with these keys.
func (p *Pool) FindIzarKeys(ctx context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]xmss.PublicKey, error) {
	validators, err := planner.Find(p.State().InOrder(), keys)
	if err != nil {
		return nil, err
	}
	return Look{p.newCommand(ctx)}.IzarKeyFinder()(ctx, validatorIDsOf(validators)), nil
}
