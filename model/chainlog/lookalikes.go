package chainlog

// canTell: no two histories look the same to an observer, if a key must sign after one and must not after the other.
// Where that fails, no rule of that observer is both safe and live.
const canTell = "can_tell"

// observer is who must decide whether a key's first members sign.
type observer int

const (
	oldImage    observer = iota // those members, on the old program
	blindMember                 // those members, upgraded
	migrator                    // the command that writes the opening
)

// lookalikes runs two histories of one key side by side. Its four first members are the witnesses. The others are all
// further operators, and whoever gets the key. The observer sees every disk of the first members, all that the others
// know while they run, and their votes on the chain. Each setting grants what the observer lacks.
type lookalikes struct {
	observer observer

	othersAlwaysAnswer bool
	readsTheLane       bool
	logsAreKept        bool // at most f witnesses lose an entry
}

// appearance is what an observer sees.
type appearance struct {
	threeHaveLimits, fourthShowsLimit bool
	logsHaveMove, logsHaveOpening     bool
	othersRun, othersVote             bool
	hearsOfOpening                    bool
}

type lookalike struct {
	appearance
	opened, moved bool
}

func (m lookalikes) start() [2]lookalike {
	first := lookalike{appearance: appearance{othersRun: true}}
	return [2]lookalike{first, first}
}

func (m lookalikes) steps(s [2]lookalike, take func([2]lookalike, label)) {
	step := stepsFrom(s, take)
	for i, h := range s {
		does := func(change func(*lookalike), what string) {
			step(func(s *[2]lookalike) { change(&s[i]) }, "in history %d, %s", i+1, what)
		}
		if !m.othersAlwaysAnswer {
			does(func(h *lookalike) { h.othersRun = !h.othersRun }, "the others stop, or start")
		}
		if m.observer == migrator {
			does(func(h *lookalike) { h.fourthShowsLimit = true }, "the fourth member lies")
		} else if !h.opened {
			does(func(h *lookalike) { h.opened, h.logsHaveOpening = true, true }, "the pool migrates")
		}
		if !h.moved && (h.opened || m.observer == migrator) {
			does(func(h *lookalike) {
				h.moved, h.threeHaveLimits, h.fourthShowsLimit, h.logsHaveMove = true, true, true, true
			}, "the key leaves")
		}
		does(func(h *lookalike) { h.threeHaveLimits = false }, "three vaults are restored")
		does(func(h *lookalike) { h.fourthShowsLimit = false }, "the fourth vault is restored")
		if !m.logsAreKept {
			does(func(h *lookalike) { h.logsHaveMove, h.logsHaveOpening = false, false }, "the logs are restored")
		}
	}
}

func (m lookalikes) sees(h lookalike) appearance {
	h.othersVote = h.othersRun && h.moved
	h.hearsOfOpening = h.opened && (h.othersRun || m.readsTheLane && m.observer != oldImage)
	return h.appearance
}

func (m lookalikes) broken(s [2]lookalike) []string {
	mustSign, mustNot := !s[0].opened && !s[0].moved, s[1].moved
	isAsked := m.observer != migrator || s[0].fourthShowsLimit
	return failing(map[string]bool{canTell: isAsked && mustSign && mustNot && m.sees(s[0]) == m.sees(s[1])})
}
