package coordinator

import (
	"cmp"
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
// Certificates are slow to fetch and to verify. So past the first validators, it goes by the members' word.
func (l Look) Tenures(validators []*poolstate.Validator, take func(position int, _ []survey.Tenure, isSettled bool)) error {
	const mostCertified = 2000
	if len(validators) == 0 {
		return nil
	}
	noted := l.c.folder.Tenures()
	tell := func(k *survey.Key) {
		tenures, isSettled := k.Tenures()
		for i, t := range tenures {
			if note, isNoted := noted[k.Generation(t.Generation).Sharing]; isNoted && t.Guessed {
				tenures[i] = survey.Tenure{Generation: t.Generation, From: note.From, Refused: note.Refused}
			}
		}
		take(k.Position, tenures, isSettled)
	}
	first := min(len(validators), mostCertified)
	keys, err := l.c.surveyed(validators[:first])
	for _, k := range keys {
		tell(k)
	}
	if rest := validators[first:]; len(rest) > 0 {
		l.c.ask(func(conns *calls.Conns) { survey.Census(conns, slices.Values(rest), tell) })
	}
	return cmp.Or(err, l.c.ctx.Err())
}

// noteTenures saves what a survey shows of some keys' imports and stops.
func (p *Pool) noteTenures(keys survey.Snapshot) {
	var notes []folder.Tenure
	for _, k := range keys {
		if !k.Imported() {
			continue
		}
		tenures, isSettled := k.Tenures()
		for i, t := range tenures {
			if g := k.Generation(t.Generation); g.Kind != poolstate.Reshare && !t.Guessed && (isSettled || i < len(tenures)-1) {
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
