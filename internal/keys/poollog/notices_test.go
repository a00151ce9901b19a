package poollog_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var (
	newHotKey   = manifest.KeyOf(testpool.Key("new hot key"))
	newGuardian = testpool.Key("new guardian")

	admitNine     = Order{Admit: []manifest.OperatorRecord{testpool.Record(9)}}
	toNewGuardian = Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(newGuardian)}}}
)

func (r *replica) notice(order Order, keys ...ed25519.PrivateKey) Mandate {
	return *oldlog.Mandate(r.State(), order, keys...)
}

func (r *replica) cancel(mandate manifest.Digest) Mandate {
	return r.notice(Order{Cancel: []manifest.Digest{mandate}})
}

// takeover returns a takeover that keeps our entries up to a height, with a higher number at each call.
func (r *replica) takeover(kept uint64, witnesses ids, keys ...ed25519.PrivateKey) Mandate {
	r.now = r.now.Add(time.Millisecond)
	takeover := &Takeover{MomentOf(r.now), kept, r.State().Pool, newHotKey, witnesses}
	if kept > 0 {
		takeover.Kept = r.Entries()[kept-1].Digest()
	}
	return r.notice(Order{Takeover: takeover}, keys...)
}

func endorsed(takeover Mandate, by ...cluster.OperatorID) Decided {
	entry := TakeoverEntry(takeover)
	return Decided{entry, oldlog.Votes(Endorse, 0, entry, by...)}
}

func TestASecondEntryWaitsForTheWholeDelay(t *testing.T) {
	newKey := manifest.KeyOf(newGuardian)
	for name, c := range map[string]struct {
		order Order
		holds func(*State) bool
	}{
		"an admission":    {admitNine, func(s *State) bool { return s.Admitted(9) }},
		"a new guardian":  {toNewGuardian, func(s *State) bool { return s.Guardian.Keys[0] == newKey }},
		"a shorter delay": {Order{Delay: new(time.Hour)}, func(s *State) bool { return s.Delay == time.Hour }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			first := r.order(c.order)
			r.now = r.now.Add(manifest.DefaultDelay - time.Second)
			r.restart()
			expect(t, r.judge(Change{Confirm: &first}), "its delay ends in 1s")
			r.now = r.now.Add(time.Second)
			r.must(r.judge(Change{Confirm: &first}))
			if c.holds(r.State()) {
				t.Error("it holds with no second entry")
			}
			r.change(Change{Confirm: &first})
			if !c.holds(r.State()) || len(r.Waits()) > 0 {
				t.Error("it does not hold after its second entry")
			}
			r.refuses(Change{Confirm: &first}, "no such mandate waits")
		})
	}
}

func TestALongerDelayHoldsAtOnceAndAShorterOneSpeedsUpNothingThatWaits(t *testing.T) {
	r := newReplica(t)
	shorter := r.order(Order{Delay: new(time.Hour)})
	r.now = r.now.Add(manifest.DefaultDelay)
	admission := r.order(admitNine)
	r.change(Change{Confirm: &shorter})
	r.now = r.now.Add(2 * time.Hour)
	expect(t, r.judge(Change{Confirm: &admission}), "its delay ends in 70h")
	r.order(Order{Delay: new(100 * time.Hour)})
	expect(t, r.judge(Change{Confirm: &admission}), "its delay ends in 98h")
}

func TestOnlyTheGuardianCancels(t *testing.T) {
	r := newReplica(t)
	admission := r.order(admitNine)
	r.now = r.now.Add(manifest.DefaultDelay)
	expect(t, r.Hear(r.notice(Order{Cancel: []manifest.Digest{admission}}, testpool.HotKey)), ErrNoQuorum.Error())
	r.must(r.judge(Change{Confirm: &admission}))
	r.must(r.Hear(r.cancel(admission)))
	r.restart()
	expect(t, r.judge(Change{Confirm: &admission}), "cancelled")
	if wait := r.Waits()[0]; !wait.Cancelled || !wait.Voted {
		t.Errorf("the witness says %+v, though it had prepared the second entry", wait)
	}
}

func TestNoFloodPushesOutACancellation(t *testing.T) {
	r := newReplica(t)
	admission := r.mandate(admitNine)
	digest := admission.Mandate.Digest()
	r.must(r.Hear(r.cancel(digest))) // it comes before its mandate
	r.change(admission)
	for i := range byte(100) {
		r.must(r.Hear(r.cancel(manifest.Digest{i})))
	}
	r.now = r.now.Add(manifest.DefaultDelay)
	expect(t, r.judge(Change{Confirm: &digest}), "cancelled")
	if held := len(r.Notices()); held > 40 {
		t.Errorf("it holds %d notices", held)
	}
}

// The new witnesses may have the first entry, and have missed its cancellation.
func TestNothingWaitsOnThroughAChangeOfWitnessesOrGuardian(t *testing.T) {
	r := newReplica(t)
	admission := r.order(admitNine)
	r.order(Order{Witnesses: ids{5, 6, 7, 8}})
	r.refuses(Change{Confirm: &admission}, "no such mandate waits")

	admission = r.order(admitNine)
	r.change(Change{Confirm: new(r.order(toNewGuardian))})
	r.refuses(Change{Confirm: &admission}, "no such mandate waits")
	r.refuses(r.mandate(admitNine), ErrNoQuorum.Error())
	r.change(r.mandate(admitNine, newGuardian))
}

func TestANewHotKeyHoldsAtOnceAndForGood(t *testing.T) {
	r := newReplica(t)
	now := MomentOf(r.now)
	name := func(number Moment, key manifest.Key, by ...ed25519.PrivateKey) Mandate {
		return r.notice(Order{HotKey: &HotKey{number, key}}, by...)
	}
	thief := manifest.KeyOf(testpool.Key("thief"))
	expect(t, r.Hear(name(now, thief, testpool.HotKey)), ErrNoQuorum.Error())
	expect(t, r.Hear(name(MomentOf(r.now.Add(time.Hour)), thief)), "over a minute ahead")
	r.must(r.Hear(name(now, newHotKey)))
	r.must(r.Hear(name(now, newHotKey)))
	r.restart()
	expect(t, r.Hear(name(now-1, thief)), "a later hot key")
	if r.HotKey().Key != newHotKey || r.State().Height != 0 {
		t.Fatalf("the hot key is %v", r.HotKey())
	}

	// The next entry must carry the notice. So the key outlasts its guardian, even for an operator that never heard of
	// it.
	entry := oldlog.Next(r.State(), r.mandate(toNewGuardian))
	expect(t, r.prepare(1, entry, nil), "the hot key that we know")
	entry.HotKey = new(name(now+1, thief, testpool.HotKey))
	expect(t, r.prepare(1, entry, nil), ErrNoQuorum.Error())
	entry.HotKey = r.HotKeyNotice()
	r.must(r.prepare(1, entry, nil))
	r.must(r.Offer([]Decided{{entry, oldlog.Votes(Commit, 1, entry, 1, 2, 3)}}))
	r.change(Change{Confirm: new(r.State().LastMandate)})
	restored := newReplica(t)
	restored.must(restored.Offer(r.Entries()))
	expect(t, restored.Hear(name(now+2, thief)), ErrNoQuorum.Error())
	if restored.HotKey().Key != newHotKey {
		t.Errorf("a restored operator has the hot key %v", restored.HotKey())
	}
}

func TestATakeoverStopsTheVoteAndWaitsForTheWholeDelay(t *testing.T) {
	r := withKey(t)
	refresh := r.mandate(reshare(1, firstFour))
	endorse := func(id cluster.OperatorID, takeover Mandate) error {
		defer r.restart()
		_, err := r.witness(id).Endorse(takeover.Digest())
		return err
	}
	expect(t, r.Hear(r.takeover(2, otherFour, testpool.HotKey)), ErrNoQuorum.Error())
	expect(t, r.Hear(r.takeover(2, ids{1, 2, 3, 9})), "has not admitted operator 9")
	first := r.takeover(2, otherFour)
	second := r.takeover(2, otherFour)
	r.must(r.Hear(first))
	expect(t, r.judge(refresh), "a takeover waits")
	expect(t, r.commit(9, oldlog.Next(r.State(), refresh)), "a takeover waits")
	r.now = r.now.Add(manifest.DefaultDelay - time.Second)
	expect(t, endorse(1, first), "its delay ends in 1s")

	// A later takeover waits anew, and the earlier one never comes back.
	r.must(r.Hear(second))
	r.now = r.now.Add(time.Second)
	expect(t, endorse(1, first), "no such mandate waits")
	expect(t, endorse(1, second), "its delay ends in")
	r.now = r.now.Add(manifest.DefaultDelay)
	expect(t, endorse(4, second), "no witness of this takeover")
	r.must(endorse(5, second))

	r.must(r.Hear(r.cancel(second.Digest())))
	expect(t, endorse(1, second), "cancelled")
	expect(t, r.Hear(first), "a later takeover")
	expect(t, r.Hear(second), "cancelled")
	r.must(r.judge(refresh))
	r.must(r.Offer([]Decided{endorsed(second, 1, 2, 3)}))
	if r.State().Takeover != 0 {
		t.Error("it follows a takeover that the guardian has cancelled")
	}
}

func TestATakeoverNeedsTheGuardianAndItsOwnWitnesses(t *testing.T) {
	r := withKey(t)
	r.change(Change{Confirm: new(r.order(toNewGuardian))})
	good := r.takeover(4, ids{5, 6, 7, 8}, newGuardian)
	misplaced := endorsed(good, 5, 6, 7)
	misplaced.Height = 1
	misplaced.Previous = r.State().Pool
	for name, decided := range map[string]Decided{
		"with two endorsements":           endorsed(good, 5, 6),
		"endorsed by the old witnesses":   endorsed(good, 1, 2, 3),
		"in another place":                misplaced,
		"of the hot key":                  endorsed(r.takeover(4, firstFour, testpool.HotKey), 1, 2, 3),
		"of the guardian that it revives": endorsed(r.takeover(2, firstFour), 1, 2, 3),
	} {
		_ = r.Offer([]Decided{decided})
		if r.State().Takeover != 0 {
			t.Fatalf("it follows a takeover %s", name)
		}
	}
	earlier := r.takeover(4, firstFour, newGuardian)
	later := r.takeover(4, otherFour, newGuardian)
	r.must(r.Offer([]Decided{endorsed(later, 1, 2, 3), endorsed(earlier, 1, 2, 3)}))
	expect(t, r.Hear(earlier), "or a later one")
	if state := r.State(); !slices.Equal(state.Witnesses.IDs(), otherFour) || state.HotKey.Key != newHotKey {
		t.Errorf("the witnesses are %v, and the hot key is %v", state.Witnesses.IDs(), state.HotKey)
	}
}

func TestAnOfferOfJunkTakeoversIsNotCheckedToItsEnd(t *testing.T) {
	r := newReplica(t)
	junk := endorsed(r.takeover(0, firstFour, testpool.HotKey), 1, 2, 3)
	good := oldlog.Decide(r.State(), r.mandate(admitNine))
	r.must(r.Offer([]Decided{junk, junk, good}))
	if r.State().Height != 0 {
		t.Error("it has read on after two takeovers that do not verify")
	}
	r.must(r.Offer([]Decided{junk, good}))
	if r.State().Height != 1 {
		t.Error("one takeover that it cannot verify has kept the entries out")
	}
}

// catchUp offers r one entry at a time, as a peer would, until that changes nothing.
func (r *replica) catchUp(from *replica) {
	r.t.Helper()
	for before := (Head{}); before != r.Head(); {
		before = r.Head()
		r.must(r.Offer(from.After(before, 1)))
	}
}

func TestATakeoverEndsAFork(t *testing.T) {
	kept, forked, behind := withKey(t), withKey(t), newReplica(t)
	for r, members := range map[*replica]ids{kept: otherFour, forked: {5, 6, 7, 8}} {
		r.order(reshare(1, members))
		r.change(Change{Sharings: outcome(1, 2, 5)})
	}
	forked.change(Change{Watermarks: outcome(1, 2, 6)})
	kept.catchUp(forked)
	if !forked.ForksFrom(kept.Head()) || kept.State().Height != 4 {
		t.Fatal("the fork goes unseen, or one branch has overwritten the other")
	}

	dropped := kept.Entries()[3]
	kept.must(kept.Offer([]Decided{endorsed(kept.takeover(3, otherFour), 1, 2, 5)}))
	if kept.State().Validators[theTicket].Open == nil {
		t.Fatal("the takeover has not dropped the sharing")
	}
	kept.change(dropped.Change)
	for _, r := range []*replica{forked, behind} {
		r.catchUp(kept)
		r.restart()
		if r.Head() != kept.Head() {
			t.Errorf("its head is %+v, and the takeover's is %+v", r.Head(), kept.Head())
		}
	}
	if _, err := Fold(kept.definition, forked.disk.Entries); err != nil {
		t.Error(err)
	}
}

// The pool retires an operator before its seats have moved. If the witnesses are then lost, it may be needed again.
func TestATakeoverMayNameARetiredOperatorOnlyWhileThatHasASeat(t *testing.T) {
	r := withKey(t)
	r.order(Order{Witnesses: ids{1, 2, 7, 8}})
	r.order(Order{Retire: ids{3, 4, 5}})
	r.refuses(r.mandate(Order{Witnesses: ids{1, 2, 3, 8}}), "cannot be a witness")
	expect(t, r.Hear(r.takeover(4, otherFour)), "op5 is retired")
	takeover := r.takeover(4, ids{1, 2, 3, 8})
	r.must(r.Hear(takeover))
	r.must(r.Offer([]Decided{endorsed(takeover, 1, 2, 3)}))
	if state := r.State(); state.Takeover == 0 || !state.Admitted(3) || state.Admitted(4) {
		t.Errorf("the takeover's number is %d, and these are retired: %v", state.Takeover, state.Retired)
	}
}

// 2f+1 witnesses had prepared the second entry before the notice came, so that entry does not carry the notice.
func TestAChangeOfGuardianBringsNoReplacedHotKeyBack(t *testing.T) {
	r := newReplica(t)
	change := r.order(toNewGuardian)
	r.now = r.now.Add(manifest.DefaultDelay)
	r.must(r.Hear(r.notice(Order{HotKey: &HotKey{MomentOf(r.now), newHotKey}})))
	r.change(Change{Confirm: &change})
	r.restart()
	if key := r.HotKey().Key; key != (manifest.Key{}) {
		t.Fatalf("the hot key is %v, and the replaced one was %v", key, r.definition.HotKey)
	}
	admission := r.mandate(admitNine, newGuardian)
	expect(t, r.judge(admission), "the hot key that we know")

	r.must(r.Hear(r.notice(Order{HotKey: &HotKey{MomentOf(r.now) + 1, newHotKey}}, newGuardian)))
	r.must(r.judge(admission))
}
