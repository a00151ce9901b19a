package clearing

import "slices"

// forgetsNoVote: a snapshot that lacks a vote which its witness has given gives no new one.
const forgetsNoVote = "forgets_no_vote"

// pause is the telling of rule 5, step by step, for one witness that may go back to a snapshot of any moment. The others
// are named from A on, and the last f of them lie. vote.go has what a witness that gives no such vote then does.
type pause struct {
	f int

	noPause      bool // a witness is done without as soon as it is excused
	swaps        bool // the echo of one that is in doubt counts like any other
	clearsAtOnce bool // an excuse ends together with the doubt, and not before the telling that ends the doubt
	echoesForget bool // a witness that restarts forgets what it was told

	// shortExcuses is a rule that the product does not have. After an excuse that has ended before its pause, an echo
	// counts if its clock is too close to ours for the rest of that pause to have passed.
	shortExcuses bool
	clockMakesUp bool // the snapshot's clock makes up for the rest of a pause that had begun before it was taken
}

// teller is the memory of the witness.
type teller struct {
	telling, ofVote bool
	echoed          set
	excused, ripe   set // ripe ones have been excused for the whole pause
	doubted         set // excused now, or at any time since the last confirmed telling began
	back            set // doubted, and not excused since the present telling began
	long, timely    set // with shortExcuses: the doubted ones whose pauses have ended, and those whose echoes count
}

type pauseState struct {
	now, image        teller
	hasImage, resumed bool
	fresh             bool // the present telling began after the image, and after the resuming if that was
	young             set  // excused since the image
	aged              bool // a whole pause has passed since the image, so each honest clock shows the snapshot
	ranOut            set  // with shortExcuses: the image is from within their pauses, which have ended since
	told              set  // these have a telling that the image lacks
	lost, again       bool // a vote that the image lacks was given before the resuming, and one after it
}

func (p pause) others() set { return span(0, uint8(3*p.f-1)) }
func (p pause) honest() set { return span(0, uint8(2*p.f-1)) }

func (p pause) start() pauseState { return pauseState{} }

func (p pause) canonical(s pauseState) pauseState {
	if s.resumed {
		s.image, s.young = teller{}, 0
	}
	return s
}

// shows reports whether these echoes would show a lost vote: f+1 of them are from witnesses that it must have reached.
func (p pause) shows(t teller) bool {
	return t.echoed.size() >= 2*p.f && (p.swaps || (t.echoed&^t.doubted|t.timely).size() > p.f)
}

func (p pause) steps(s pauseState, take func(pauseState, label)) {
	step := func(format string, who set, change func(*pauseState, *teller)) {
		next := s
		change(&next, &next.now)
		take(next, label{format: format, who: who})
	}
	switch {
	case !s.hasImage:
		step("a snapshot is taken", 0, func(s *pauseState, t *teller) { s.image, s.hasImage = *t, true })
	case s.lost && !s.resumed:
		step("the snapshot is resumed", 0, func(s *pauseState, t *teller) { *t, s.resumed, s.fresh = s.image, true, false })
	}
	for i, format := range []string{"it saves a vote, and tells of it", "it tells of no vote"} {
		step(format, 0, func(s *pauseState, t *teller) {
			t.telling, t.ofVote, t.echoed, t.back, s.fresh = true, i == 0, 0, t.doubted&^t.excused, s.hasImage
			t.timely = 0
		})
	}
	t := s.now
	for i := range p.others().all {
		j := one(i)
		if shown := s.resumed && s.fresh && p.honest().has(i) && (s.aged || s.told.has(i)); t.telling && !shown {
			step("%s echoes", j, func(s *pauseState, t *teller) {
				t.echoed |= j
				clockShows := s.resumed && s.fresh && (s.ranOut & p.honest()).has(i) && !p.clockMakesUp
				if p.shortExcuses && !clockShows {
					t.timely |= j & t.back &^ t.long
				}
				if s.fresh && !s.resumed {
					s.told |= j & p.honest()
				}
			})
		}
		if p.echoesForget {
			step("%s restarts", j, func(s *pauseState, _ *teller) { s.told &^= j })
		}
		if t.excused.has(i) {
			step("%s is excused no more", j, func(s *pauseState, t *teller) {
				t.excused, t.ripe, s.young = t.excused&^j, t.ripe&^j, s.young&^j
				if p.clearsAtOnce {
					t.back |= j
				}
			})
			step("the pause for %s ends", j, func(s *pauseState, t *teller) {
				t.ripe |= j
				if p.shortExcuses {
					t.long |= j
				}
				if p.shortExcuses && !s.resumed {
					s.ranOut |= j & s.image.excused &^ s.image.ripe
				}
				s.aged = s.aged || s.young.has(i) && !p.noPause
			})
		}
	}
	if !t.telling || !p.shows(t) {
		return
	}
	silent := p.others() &^ t.echoed
	if more := silent &^ t.excused; more != 0 {
		step("%s is excused", more, func(s *pauseState, t *teller) {
			t.excused, t.doubted, t.back = t.excused|more, t.doubted|more, t.back&^more
			if s.hasImage && !s.resumed {
				s.young |= more
			}
		})
	}
	if !t.ofVote || silent&^t.ripe == 0 {
		step("the telling is confirmed, and any vote is given", 0, func(s *pauseState, t *teller) {
			if t.ofVote && s.fresh {
				s.lost, s.again = true, s.resumed
			}
			*t, s.fresh = teller{excused: t.excused, ripe: t.ripe, doubted: t.doubted &^ t.back, long: t.long &^ t.back}, false
		})
	}
}

func (p pause) broken(s pauseState) []string {
	if s.again {
		return []string{forgetsNoVote}
	}
	return nil
}

// widePause is pause with few enough states for f = 2. The liars echo at once, since their silence can only hold a vote
// back, and the honest witnesses are not told apart. The snapshot is resumed as soon as a vote is lost, and before it has
// aged, since whatever comes later can only show it to more witnesses.
type widePause struct{ pause }

func (p widePause) steps(s pauseState, take func(pauseState, label)) {
	p.pause.steps(s, func(next pauseState, l label) {
		if next.now.telling {
			next.now.echoed |= p.others() &^ p.honest()
		}
		if !next.aged && (!s.lost || next.resumed) {
			take(next, l)
		}
	})
}

func (p widePause) canonical(s pauseState) pauseState {
	s = p.pause.canonical(s)
	if s.lost && !s.resumed {
		s.now, s.young = teller{}, 0
	}
	sets := []*set{&s.young, &s.told}
	for _, t := range []*teller{&s.now, &s.image} {
		sets = append(sets, &t.echoed, &t.excused, &t.ripe, &t.doubted, &t.back)
	}
	places := make([]int, p.honest().size()) // for each honest witness, the sets that have it
	for bit, members := range sets {
		for i := range (*members & p.honest()).all {
			places[i] |= 1 << bit
		}
		*members &^= p.honest()
	}
	slices.Sort(places)
	for bit, members := range sets {
		for i, in := range places {
			*members |= set(in>>bit&1) << i
		}
	}
	return s
}
