package clearing

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const generations = 4

// lineage is one key through several generations, for any f. That is too much to search, so it is walked at random.
// It has rules 1 to 4 as the product keeps them, and the zero value of each switch is the rule.
//
// There are 3f+2 operators, of which f lie. Each generation leaves one out. A generation that is dealt again gets one
// more watermark, and a member may get its share of any certified generation at any time.
type lineage struct {
	f int

	noClearing          bool
	lateShareCleared    bool // a share that comes after the start is cleared
	onlyLastDealing     bool // only the next generation's last watermark counts
	onlyLastGeneration  bool // only the watermarks of the log's last generation count
	anyGenerationsPlan  bool // a plan for another generation ends a doubt
	takeoverIgnored     bool
	dealingEndsTakeover bool // a share that is dealt again after a takeover is not in doubt
	fewFellows          bool
	poolVouchClears     bool
	vouchForStoreAlone  bool // a person vouches for a current store, whatever the vault
}

// vault and store are restored apart. An epoch of zero stands for none.
type vault struct {
	low, limit, dealtUnder [generations]uint8
	takeoverSeen           uint8
}

type store struct{ generation, epoch uint8 } // of the last plan

// logbook has the watermarks with which each generation takes office.
type logbook struct {
	watermarks [generations]set
	takeover   uint8 // its epoch
}

type holder struct {
	vault
	store
	vaults                 []vault // all that it has ever had
	stores                 []store
	oldVault, oldStore, up bool

	start     uint8
	testimony *logbook
	sure      [generations]bool // cleared whatever the doubts
	adopted   [generations]bool
}

type walk struct {
	lineage
	*rand.Rand
	holders   []holder // the honest ones
	absent    [generations]int
	epoch     uint8
	log       logbook
	begunIn   [generations]uint8 // the log's takeover at each generation's first watermark
	handed    [generations][8]set
	signers   [generations]set // in this epoch
	signedIn  [generations]uint8
	story     []string
	tellStory bool
}

// run takes one walk, and reports whether an old generation has signed at or over a later one's watermark.
func (l lineage) run(seed uint64, tellStory bool) (w *walk, overlap bool) {
	w = &walk{lineage: l, Rand: rand.New(rand.NewPCG(seed, 0)), epoch: 1, tellStory: tellStory}
	w.holders = make([]holder, 2*l.f+2)
	for g := range w.absent {
		w.absent[g] = w.IntN(len(w.holders))
	}
	for i := range w.members(0).all {
		w.holders[i].low[0], w.holders[i].sure[0] = 1, true
	}
	for i := range w.holders {
		w.holders[i].up = true
	}
	for w.settle(); w.epoch < 7; w.settle() {
		w.step()
	}
	for next := 1; next < generations; next++ {
		for watermark := range w.certified(next).all {
			overlap = overlap || slices.Max(w.signedIn[:next]) >= watermark
		}
	}
	return w, overlap
}

func (w *walk) members(g int) set { return span(0, uint8(len(w.holders)-1)) &^ one(w.absent[g]) }

// isQuorum takes honest members. The liars join in.
func (w *walk) isQuorum(honest int) bool { return honest > w.f }

func (w *walk) certified(g int) (watermarks set) {
	for watermark, by := range w.handed[g] {
		if w.isQuorum(by.size()) || g == 0 && watermark == 1 {
			watermarks |= one(watermark)
		}
	}
	return watermarks
}

func (h *holder) serves(g int, epoch uint8) bool {
	return h.up && h.low[g] != 0 && h.low[g] <= epoch && (h.limit[g] == 0 || epoch < h.limit[g])
}

func (h *holder) hasPlan(g int, epoch uint8) bool {
	return h.store == store{uint8(g), epoch} || h.adopted[g]
}

// cleared is rule 2.
func (w *walk) cleared(h *holder, g int) bool {
	if h.sure[g] || w.noClearing {
		return true
	}
	if h.testimony == nil {
		return false
	}
	var lastPlan uint8
	if int(h.generation) == g || w.anyGenerationsPlan {
		lastPlan = h.epoch
	}
	if t := h.testimony.takeover; h.dealtUnder[g] < t && (h.takeoverSeen == 0 || lastPlan <= h.takeoverSeen) {
		return w.takeoverIgnored
	}
	if g+1 == generations {
		return true
	}
	watermarks := h.testimony.watermarks[g+1]
	if w.onlyLastGeneration && g+2 < generations && h.testimony.watermarks[g+2] != 0 {
		watermarks = h.testimony.watermarks[g+2]
	}
	for w.onlyLastDealing && watermarks.size() > 1 {
		watermarks &= watermarks - 1
	}
	return watermarks&span(lastPlan+1, h.start+1) == 0
}

// settle has each member plan and sign as far as it may.
func (w *walk) settle() {
	for i := range w.holders {
		h := &w.holders[i]
		for g := range generations {
			if !h.serves(g, w.epoch) {
				continue
			}
			if w.cleared(h, g) && h.start < w.epoch && (h.epoch < w.epoch || int(h.generation) < g) {
				h.store = store{uint8(g), w.epoch}
			}
			if w.cleared(h, g) || h.hasPlan(g, w.epoch) {
				w.signers[g] |= one(i)
			}
			if w.isQuorum(w.signers[g].size()) {
				w.signedIn[g] = w.epoch
			}
		}
		if !slices.Contains(h.vaults, h.vault) {
			h.vaults = append(h.vaults, h.vault)
		}
		if !slices.Contains(h.stores, h.store) {
			h.stores = append(h.stores, h.store)
		}
	}
}

func (w *walk) tell(format string, args ...any) {
	if w.tellStory {
		w.story = append(w.story, fmt.Sprintf(format, args...))
	}
}

// step does one thing. As a rule it does that at several operators, since it takes several to do harm.
func (w *walk) step() {
	g := w.IntN(1 + w.IntN(generations-1))
	watermark := w.epoch + 1 - uint8(w.IntN(1+w.IntN(int(w.epoch))))
	switch draw := w.IntN(40); {
	case draw < 3:
		w.epoch++
		w.signers = [generations]set{}
		for i := range w.holders {
			w.holders[i].adopted = [generations]bool{}
		}
		w.tell("epoch %d begins", w.epoch)
	case draw < 7:
		if w.certified(g) != 0 {
			if w.log.watermarks[g+1] == 0 && w.certified(g+1) == 0 {
				w.begunIn[g+1] = w.log.takeover
			}
			w.log.watermarks[g+1] |= one(w.epoch + 1)
			w.tell("the log gets watermark %d for generation %d", w.epoch+1, g+1)
		}
	case draw < 8:
		if w.log.takeover == 0 && w.IntN(4) == 0 {
			w.log = logbook{takeover: w.epoch}
			w.tell("a takeover drops all watermarks")
		}
	default:
		half, second, third := set(w.Uint32()), set(w.Uint32()), set(w.Uint32())
		for i := range (span(0, uint8(len(w.holders)-1)) & (half | second&third)).all {
			w.act(i, draw, g, watermark)
		}
	}
}

func (w *walk) act(i uint8, draw, g int, watermark uint8) {
	h := &w.holders[i]
	switch {
	case draw < 14:
		w.restart(i)
	case !h.up:
	case draw < 15:
		h.up = false
		w.tell("%s stops", one(i))
	case draw < 20:
		if h.testimony == nil {
			h.testimony = new(w.log)
			w.tell("%s hears the witnesses", one(i))
		}
		if w.log.takeover != 0 && h.takeoverSeen == 0 {
			h.takeoverSeen = w.epoch
		}
	case draw < 21:
		if w.poolVouchClears || !h.oldStore && (!h.oldVault || w.vouchForStoreAlone) {
			h.sure = [generations]bool(slices.Repeat([]bool{true}, generations))
			w.tell("%s is vouched for", one(i))
		}
	case !w.members(g).has(i):
	case draw < 25:
		w.getShare(i, g)
	case draw < 30:
		w.hearFellows(i, g)
	default:
		w.handOver(i, g, watermark)
	}
}

func (w *walk) restart(i uint8) {
	h := &w.holders[i]
	if w.IntN(2) == 0 {
		old := h.vaults[w.IntN(len(h.vaults))]
		if w.IntN(4) == 0 {
			old = vault{}
		}
		h.oldVault, h.vault = h.oldVault || old != h.vault, old
	}
	if w.IntN(3) == 0 {
		old := h.stores[w.IntN(len(h.stores))]
		h.oldStore, h.store = h.oldStore || old != h.store, old
	}
	h.up, h.start, h.testimony, h.sure, h.adopted = true, w.epoch, nil, [generations]bool{}, [generations]bool{}
	w.tell("%s starts with vault %+v and store %+v", one(i), h.vault, h.store)
}

// getShare gives a member a share that it lacks, from any dealing.
func (w *walk) getShare(i uint8, g int) {
	h := &w.holders[i]
	watermarks := slices.Collect(w.certified(g).all)
	if h.low[g] != 0 || len(watermarks) == 0 {
		return
	}
	h.low[g], h.dealtUnder[g] = watermarks[w.IntN(len(watermarks))], w.begunIn[g]
	if w.dealingEndsTakeover {
		h.dealtUnder[g] = w.log.takeover
	}
	h.sure[g] = h.sure[g] || w.lateShareCleared
	w.tell("%s gets a share of generation %d", one(i), g)
}

// hearFellows is the adoption of a plan, and rule 3.
func (w *walk) hearFellows(i uint8, g int) {
	h := &w.holders[i]
	planners := 0
	for j := range (w.members(g) &^ one(i)).all {
		planners += count(w.holders[j].up && w.holders[j].hasPlan(g, w.epoch))
	}
	h.adopted[g] = h.adopted[g] || w.isQuorum(planners)
	if h.start < w.epoch && w.isQuorum(planners+count(w.fewFellows)) {
		h.sure[g] = true
		w.tell("its fellows clear %s for generation %d", one(i), g)
	}
}

// handOver is rule 4. It needs no share.
func (w *walk) handOver(i uint8, g int, watermark uint8) {
	h := &w.holders[i]
	if !w.log.watermarks[g+1].has(watermark) || watermark < h.limit[g] || watermark != w.epoch+1 && watermark != h.limit[g] {
		return
	}
	// A generation hands over only once it has taken office.
	if w.certified(g)&span(0, w.epoch) == 0 {
		return
	}
	w.handed[g+1][watermark] |= one(i)
	if h.limit[g] == 0 {
		h.limit[g] = watermark
	}
	w.tell("%s hands generation %d over at %d", one(i), g, watermark)
}
