package poollog_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

type members = []cluster.OperatorID

const rulesPause = 24 * time.Hour

// ruled is a log with one validator and an auto-replace policy. Operators 10 to 13 are the spares, and 13 has the provider
// of 1. Operator 14 is admitted, and no spare.
type ruled struct {
	*testing.T
	state *poollog.State
	now   time.Time
	epoch duty.Epoch
}

var (
	ruledID  = manifest.Digest{1}
	ruledKey = tbls.PublicKey{1}
)

func newRuled(t *testing.T, size cluster.OperatorID) *ruled {
	definition := oldlog.Definition(14, func(d *manifest.PoolDefinition) {
		for _, id := range []cluster.OperatorID{1, 13} {
			record := testpool.Record(id)
			record.Labels = map[string]string{"provider": "acme"}
			d.Operators[id-1] = testpool.Must(record.Sign(testpool.Identity(id)))
		}
	})
	r := &ruled{T: t, state: poollog.NewState(definition), now: testpool.Genesis, epoch: 10}
	r.ok(r.order(oldlog.Create(testpool.IDs(1, size), ruledID)))
	r.ok(r.deal())
	r.ok(r.signRule())
	return r
}

func (r *ruled) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *ruled) refused(want string, err error) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		r.Errorf("got %v, want a refusal with %q", err, want)
	}
}

func (r *ruled) append(change poollog.Change) error {
	entry := oldlog.Next(r.state, change)
	next, err := r.state.Next(&entry)
	if err == nil {
		r.state = next
	}
	return err
}

func (r *ruled) order(order poollog.Order) error {
	return r.append(poollog.Change{Mandate: oldlog.Mandate(r.state, order)})
}

func (r *ruled) signRule() error {
	rule := &poollog.AutoReplacePolicy{Spares: testpool.IDs(10, 13), After: time.Hour, Pause: rulesPause}
	return r.order(poollog.Order{Rule: rule})
}

func (r *ruled) validator() *poollog.Validator { return r.state.Validators[ruledID] }

func (r *ruled) move(to members) poollog.Move {
	generation := uint32(len(r.validator().Generations))
	return poollog.Move{ValidatorID: ruledID, PublicKey: ruledKey, Generation: generation, Members: to}
}

// deal logs a sharing for the open move.
func (r *ruled) deal() error {
	r.epoch++
	outcome := poollog.Outcome{ValidatorID: ruledID, PublicKey: ruledKey, Sharing: manifest.Digest{byte(r.epoch)}}
	outcome.Generation = uint32(len(r.validator().Generations))
	if outcome.Generation > 0 {
		outcome.Watermark = testpool.Watermark(r.epoch)
	}
	return r.append(poollog.Change{Sharings: []poollog.Outcome{outcome}})
}

// replacement is accused by some operators. With none named, it is accused by all members that stay.
func (r *ruled) replacement(leaver cluster.OperatorID, move poollog.Move, by ...cluster.OperatorID) *poollog.Replacement {
	if by == nil {
		by = slices.DeleteFunc(slices.Clone(r.validator().Newest().Members), func(id cluster.OperatorID) bool {
			return id == leaver
		})
	}
	at := mandate.MomentOf(r.now)
	accusation := poollog.Accusation{Rule: r.state.Rule.Mandate, Leaver: leaver, At: at, Move: move}
	seat := poollog.ReplacedSeat{Move: move}
	for _, id := range by {
		signature := manifest.Sign(testpool.Identity(id), accusation.Digest())
		seat.Accusers = append(seat.Accusers, poollog.Accuser{Member: id, Signature: signature})
	}
	return &poollog.Replacement{Leaver: leaver, At: accusation.At, Seats: []poollog.ReplacedSeat{seat}}
}

func (r *ruled) mend(leaver cluster.OperatorID, to members, by ...cluster.OperatorID) error {
	return r.append(poollog.Change{Replacement: r.replacement(leaver, r.move(to), by...)})
}

// replace fills a seat, deals it, and lets the rule's pause pass.
func (r *ruled) replace(leaver cluster.OperatorID, to members) {
	r.Helper()
	r.ok(r.mend(leaver, to))
	r.ok(r.deal())
	r.now = r.now.Add(rulesPause)
}

func TestAMendingTakesAThresholdOfTrueAccusations(t *testing.T) {
	r := newRuled(t, 7)
	to := members{1, 2, 3, 4, 5, 6, 10}
	r.refused("only 4 of its 7", r.mend(7, to, 1, 2, 3, 4))
	r.refused("doubled", r.mend(7, to, 1, 2, 3, 4, 4))
	r.refused("no member's", r.mend(7, to, 1, 2, 3, 4, 10))
	r.refused("no member's", r.mend(7, to, 1, 2, 3, 4, 7))

	otherSpare := r.replacement(7, r.move(to))
	otherSpare.Seats[0].Members = members{1, 2, 3, 4, 5, 6, 11}
	r.refused("forged", r.append(poollog.Change{Replacement: otherSpare}))
	later := r.replacement(7, r.move(to))
	later.At += 1000
	r.refused("forged", r.append(poollog.Change{Replacement: later}))
	underTheOldRule := r.replacement(7, r.move(to))
	r.ok(r.signRule())
	r.refused("forged", r.append(poollog.Change{Replacement: underTheOldRule}))

	before := r.state.LastMandate
	r.ok(r.mend(7, to, 1, 2, 3, 4, 5))
	if !r.validator().Open.ByRule() || r.state.LastMandate != before {
		t.Errorf("the open move is %+v, and the last mandate went from %v to %v",
			r.validator().Open, before, r.state.LastMandate)
	}
}

func TestAMendingGivesOnlyTheLeaversSeatAndOnlyToASpare(t *testing.T) {
	r := newRuled(t, 4)
	r.refused("no spare", r.mend(4, members{1, 2, 3, 14}))
	r.refused("provider=acme", r.mend(4, members{1, 2, 3, 13}))
	r.refused("only the leaver's seat", r.mend(4, members{1, 2, 4, 10}))
	r.refused("only the leaver's seat", r.mend(4, members{1, 2, 10, 11}))
	r.refused("only the leaver's seat", r.mend(4, members{1, 2, 3, 10, 11, 12, 14}))
	r.refused("no seat", r.mend(5, members{1, 2, 3, 10}))
	again := r.move(members{1, 2, 3, 10})
	again.Generation = 0
	r.refused("next generation", r.append(poollog.Change{Replacement: r.replacement(4, again)}))

	r.ok(r.order(poollog.Order{Retire: members{10}}))
	r.refused("no spare", r.mend(4, members{1, 2, 3, 10}))
	r.ok(r.mend(4, members{1, 2, 3, 11}))

	// A bar also holds for the move that is open.
	r.ok(r.order(poollog.Order{Placement: &poollog.PlacementChange{Bar: members{11}}}))
	r.refused("no mandate for it is open", r.deal())
	r.refused("no spare", r.mend(4, members{1, 2, 3, 11}))
}

func TestMendingsNeverAddUpToOverFSeats(t *testing.T) {
	r := newRuled(t, 7)
	r.replace(7, members{1, 2, 3, 4, 5, 6, 10})
	r.replace(6, members{1, 2, 3, 4, 5, 10, 11})
	third := members{1, 2, 3, 4, 10, 11, 12}
	r.refused("as many of its seats", r.mend(5, third))
	r.ok(r.signRule())
	r.refused("as many of its seats", r.mend(5, third))

	// A spare can be replaced in its turn, and is no spare from then on.
	r.replace(10, members{1, 2, 3, 4, 5, 11, 12})
	r.refused("no spare", r.mend(11, members{1, 2, 3, 4, 5, 10, 12}))

	// A mandate that names the members makes them the guardian's.
	r.ok(r.order(poollog.Order{Reshare: []poollog.Move{r.move(r.validator().Newest().Members)}}))
	r.ok(r.deal())
	r.ok(r.mend(5, members{1, 2, 3, 4, 11, 12, 13}))
}

func TestTheRulePausesBetweenLeavers(t *testing.T) {
	r := newRuled(t, 7)
	r.ok(r.mend(7, members{1, 2, 3, 4, 5, 6, 10}))
	r.now = r.now.Add(rulesPause - time.Second)
	r.ok(r.mend(7, members{1, 2, 3, 4, 5, 6, 11}))
	r.ok(r.append(poollog.Change{Replacement: &poollog.Replacement{}}))
	r.refused("one operator in 24h", r.mend(6, members{1, 2, 3, 4, 5, 7, 10}))
	r.now = r.now.Add(time.Second)
	r.ok(r.mend(6, members{1, 2, 3, 4, 5, 7, 10}))
	r.refused("one operator in 24h", r.mend(7, members{1, 2, 3, 4, 5, 6, 10}))
}

func TestTheHotKeyCannotFillTheLogWithMendings(t *testing.T) {
	r := newRuled(t, 4)
	r.refused("no move to close", r.append(poollog.Change{Replacement: &poollog.Replacement{}}))
	to := members{1, 2, 3, 10}
	for range poolstate.ReplacementsAtOnce {
		r.ok(r.mend(4, to))
	}
	r.refused("the next in an epoch", r.mend(4, to))
	r.now = r.now.Add(r.state.EpochLength())
	r.ok(r.mend(4, to))
	r.refused("the next in an epoch", r.mend(4, to))
}

func TestAMandateComesBeforeTheRule(t *testing.T) {
	r := newRuled(t, 4)
	r.ok(r.mend(4, members{1, 2, 3, 10}))
	r.ok(r.order(poollog.Order{Reshare: []poollog.Move{r.move(members{1, 2, 3, 14})}}))
	r.refused("mandate of the guardian is open", r.mend(4, members{1, 2, 3, 10}))
	r.refused("no move to close", r.append(poollog.Change{Replacement: &poollog.Replacement{}}))
	r.ok(r.signRule())
	if open := r.validator().Open; open == nil || !slices.Contains(open.Members, 14) {
		t.Fatalf("the end of a rule has left the open move %+v", open)
	}

	// A mandate that loses the race is stale, so its command drafts it again.
	r = newRuled(t, 4)
	drafted := poollog.Order{Reshare: []poollog.Move{r.move(members{1, 2, 3, 14})}}
	r.replace(4, members{1, 2, 3, 10})
	if err := r.order(drafted); !errors.Is(err, poollog.ErrStale) {
		t.Errorf("the late mandate got %v", err)
	}
}

func TestWhatEndsARule(t *testing.T) {
	for name, end := range map[string]func(*ruled){
		"a withdrawal": func(r *ruled) { r.ok(r.order(poollog.Order{Rule: &poollog.AutoReplacePolicy{}})) },
		"a new guardian": func(r *ruled) {
			guardian := manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(testpool.Key("heir"))}}
			r.ok(r.order(poollog.Order{Guardian: &guardian}))
			r.ok(r.append(poollog.Change{Confirm: &r.state.LastMandate}))
		},
		"a takeover": func(r *ruled) {
			takeover := &poollog.Takeover{
				Number: 1, KeptHeight: r.state.Height, Kept: r.state.Entry,
				HotKey: manifest.KeyOf(testpool.HotKey), Witnesses: testpool.IDs(1, 4),
			}
			r.ok(r.order(poollog.Order{Takeover: takeover}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRuled(t, 4)
			replacement := poollog.Change{Replacement: r.replacement(4, r.move(members{1, 2, 3, 10}))}
			r.ok(r.append(replacement))
			end(r)
			r.refused("no mandate for it is open", r.deal())
			r.refused("no auto-replace policy", r.append(replacement))
		})
	}
}

func TestARuleNamesAdmittedSparesAndTimesOfAnEpoch(t *testing.T) {
	r := newRuled(t, 4)
	sign := func(spare cluster.OperatorID, after, pause time.Duration) error {
		return r.order(poollog.Order{Rule: &poollog.AutoReplacePolicy{Spares: members{spare}, After: after, Pause: pause}})
	}
	r.refused("not admitted", sign(15, time.Hour, time.Hour))
	r.refused("at least one epoch", sign(10, time.Minute, time.Hour))
	r.refused("at least one epoch", sign(10, time.Hour, 0))
}
