package logwriter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// After its start a witness votes only once it has the answers of 2f+1 others. It asks them itself, and a writer brings
// those that it still lacks.

// GatherWitnesses brings our copy and the witnesses' copies into step, and helps each witness to catch up. It fails
// with ErrTooFewWitnesses unless 2f+1 can then vote.
func (w *Writer) GatherWitnesses(ctx context.Context) error {
	failures, err := w.gather(ctx, false)
	witnesses := w.Log.State().Witnesses
	if err == nil && w.tooFew(witnesses, failures) == nil && w.tooFewVoters(failures) != nil {
		w.forgive(witnesses.IDs())
		failures, err = w.gather(ctx, true)
		for range slowestClock / time.Second {
			if err != nil || w.tooFewVoters(failures) == nil || !w.mayBeTooEarly() || !wait.Sleep(ctx, time.Second) {
				break
			}
			failures, err = w.gather(ctx, true)
		}
	}
	if err != nil {
		return err
	}
	return w.tooFewVoters(failures)
}

// BringAllAnswers helps each witness to catch up, even if enough others say that they can vote. It returns the witnesses
// that any of them has still not heard.
func (w *Writer) BringAllAnswers(ctx context.Context) (unheard []cluster.OperatorID) {
	_, _ = w.gather(ctx, true) // the standings show what has come of it
	for _, id := range w.Log.State().Witnesses.IDs() {
		if l := w.linkTo(id); l.isCatchingUp() {
			unheard = cluster.Union(unheard, l.standing.Unheard)
		}
	}
	return unheard
}

// slowestClock is how far a witness's clock may be behind, and not fail a command that comes right after a start.
const slowestClock = 5 * time.Second

// mayBeTooEarly reports whether a witness has refused the challenge of one that has only just started. It must do so
// until its own clock has reached that start.
func (w *Writer) mayBeTooEarly() bool {
	recent := poollog.MomentOf(w.now().Add(poollog.MaxLead - slowestClock))
	return slices.ContainsFunc(w.Log.State().Witnesses.IDs(), func(id cluster.OperatorID) bool {
		return w.linkTo(id).refusedRound > recent
	})
}

// gather returns the error of each witness that is not in step. It waits for stragglers only if it is patient.
// An entry that we fetch may name other witnesses.
func (w *Writer) gather(ctx context.Context, patient bool) (map[cluster.OperatorID]error, error) {
	for {
		witnesses := w.Log.State().Witnesses
		enough := witnesses.Threshold()
		if patient {
			enough = len(witnesses)
		}
		w.askEach(ctx, witnesses.IDs(), enough, askStanding)
		if err := w.pullFromWitnesses(ctx, witnesses, enough); err != nil {
			return nil, err
		}
		if !w.Log.State().Witnesses.Equal(witnesses) {
			continue
		}
		failures := w.askEach(ctx, witnesses.IDs(), enough, func(ctx context.Context, l *link) error {
			told := l.standing
			if err := w.push(ctx, l); err != nil || l.standing == told {
				return err
			}
			return askStanding(ctx, l) // the entries may have made it a witness
		})
		w.bringAnswers(ctx, witnesses, enough, patient)
		return failures, nil
	}
}

// bringAnswers takes each challenge to the other witnesses, and their answers back. Unless the vote needs it, that is
// done once for each challenge.
func (w *Writer) bringAnswers(ctx context.Context, witnesses manifest.Committee, enough int, needed bool) {
	ids := witnesses.IDs()
	challengers := map[cluster.OperatorID]*poollog.Standing{}
	for _, id := range ids {
		l := w.linkTo(id)
		if l.isCatchingUp() && (needed || l.challenged != *l.standing.Challenge) {
			l.challenged = *l.standing.Challenge
			challengers[id] = l.standing
		}
	}
	if len(challengers) == 0 {
		return
	}
	answers := map[cluster.OperatorID][]poollog.Answer{}
	asked := slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return w.linkTo(id).err != nil })
	failures := w.askEach(ctx, ids, enough, func(ctx context.Context, l *link) error {
		if l.standing == nil || l.standing.Floor == 0 { // an earlier release does not know the step
			return errors.New("it cannot answer")
		}
		for id, standing := range challengers {
			if !slices.Contains(standing.Unheard, l.record.ID) {
				continue
			}
			answer, err := ask(ctx, l, keyapi.AnswerChallenge, *standing.Challenge)
			if err != nil && l.err == nil {
				l.refusedRound = max(l.refusedRound, standing.Challenge.Round)
			}
			if err == nil && answer.Witness == l.record.ID && fitsAnEntry(answer) {
				w.withLog(func() { answers[id] = append(answers[id], answer) })
			}
		}
		return l.err
	})
	if needed {
		w.forgive(asked) // one that has hung up on a challenge may still prepare
	}
	var gone *poollog.Mandate
	if needed && w.Gone != nil {
		gone = w.Gone(slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return failures[id] == nil }))
	}
	w.askEach(ctx, ids, enough, func(ctx context.Context, l *link) error {
		if challengers[l.record.ID] != nil {
			// Its standing tells whether these were enough.
			_, _ = ask(ctx, l, keyapi.CatchUp, poollog.Answers{Answers: answers[l.record.ID], Gone: gone})
		}
		return askStanding(ctx, l)
	})
}

// fitsAnEntry keeps one liar's answer from making the request that carries the others' too long.
func fitsAnEntry(answer poollog.Answer) bool {
	const roomForTheRest = 16 << 10
	return len(codec.Marshal(answer)) <= poollog.MaxEntry+roomForTheRest
}

func (l *link) isCatchingUp() bool { return l.standing != nil && l.standing.Challenge != nil }

// tooFewVoters is tooFew, and also counts the witnesses that have yet to catch up.
func (w *Writer) tooFewVoters(failures map[cluster.OperatorID]error) error {
	state := w.Log.State()
	if err := w.tooFew(state.Witnesses, failures); err != nil {
		return err
	}
	all := map[cluster.OperatorID]error{}
	for _, id := range state.Witnesses.IDs() {
		switch l := w.linkTo(id); {
		case failures[id] != nil:
			all[id] = failures[id]
		case l.standing == nil:
			all[id] = l.whySilent()
		case l.isCatchingUp() && l.standing.Lost:
			all[id] = fmt.Errorf("it has lost its files of the log, and has not heard from %s", w.namesOf(l.standing.Unheard))
		case l.isCatchingUp():
			all[id] = fmt.Errorf("since its start it has not heard from %s", w.namesOf(l.standing.Unheard))
		}
	}
	err := w.tooFew(state.Witnesses, all)
	if err == nil || !slices.ContainsFunc(state.Witnesses.IDs(), func(id cluster.OperatorID) bool {
		return w.linkTo(id).isCatchingUp()
	}) {
		return err
	}
	if lost := w.lostWitnesses(); len(lost) > 1 {
		return fmt.Errorf("%w. %s have lost their files of the log, and perhaps an entry. Run `splitkey pool status` "+
			"until all operators answer, since any may have that entry. Then run `splitkey pool gone` with those names. "+
			"If they still do not vote, they know of a lost entry, and that takes `splitkey pool takeover`", err, w.namesOf(lost))
	}
	return fmt.Errorf("%w. A witness that has started may have lost a vote, so it hears the others first: "+
		"bring them back, or if one is gone for good, run `splitkey pool gone NAME`", err)
}

// lostWitnesses returns those that say that they have lost votes or entries. The others can do without one.
func (w *Writer) lostWitnesses() []cluster.OperatorID {
	return slices.DeleteFunc(w.Log.State().Witnesses.IDs(), func(id cluster.OperatorID) bool {
		return w.linkTo(id).standing == nil || !w.linkTo(id).standing.Lost
	})
}

// namesOf names the witnesses among some operators.
func (w *Writer) namesOf(ids []cluster.OperatorID) string {
	state := w.Log.State()
	var names []string
	for _, id := range state.Witnesses.IDs() {
		if slices.Contains(ids, id) {
			names = append(names, state.Operators[id].Name)
		}
	}
	return strings.Join(names, ", ")
}

// awaited returns the witnesses without whose answers too few of the able ones can catch up, or nil.
func (w *Writer) awaited(able []cluster.OperatorID) (absent []cluster.OperatorID) {
	witnesses := w.Log.State().Witnesses
	voters := 0
	lost := w.lostWitnesses()
	for _, id := range able {
		l := w.linkTo(id)
		if l.standing == nil {
			continue
		}
		lacking := slices.DeleteFunc(witnesses.IDs(), func(other cluster.OperatorID) bool {
			answers := slices.Contains(able, other) && w.linkTo(other).standing != nil // or prepares first
			answers = answers && (len(lost) < 2 || !slices.Contains(lost, other))
			return answers || !slices.Contains(l.standing.Unheard, other)
		})
		if len(witnesses)-1-len(lacking) >= witnesses.Threshold() {
			voters++
		} else {
			absent = cluster.Union(absent, lacking)
		}
	}
	if voters >= witnesses.Threshold() || len(able) < witnesses.Threshold() {
		return nil
	}
	return absent
}
