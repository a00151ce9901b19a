package histories

import (
	"reflect"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

// poolsNode is the number of the pool's execution node. An operator's has the operator's id.
const poolsNode = 100

// logWatch follows the pool's lane at the true chain's head.
type logWatch struct {
	records  []ledger.Record
	counts   []bool             // by record
	seen     []ledger.Record    // those that a reorg has dropped too
	states   []*poolstate.State // after no record, after one, and so on
	latest   *poolstate.State
	ever     []*poolstate.State // those that a reorg has dropped too
	sharings map[tbls.PublicKey][]manifest.Digest
}

func newLogWatch(first *poolstate.State) logWatch {
	return logWatch{states: []*poolstate.State{first}, latest: first}
}

// readLog folds the records that are new, and checks each.
func (w *world) readLog() {
	l := &w.log
	records := w.ledger.Records(l.latest.Lane.ID)
	same := 0
	for same < min(len(records), len(l.records)) && reflect.DeepEqual(records[same].Header, l.records[same].Header) {
		same++
	}
	if same == len(records) && same == len(l.records) {
		return
	}
	l.records, l.states, l.counts = records, l.states[:same+1], l.counts[:same]
	for _, record := range records[same:] {
		before := l.states[len(l.states)-1]
		after, outcome, err := before.Apply(lane.Record{Header: record.Header, Body: record.Body})
		check(err)
		l.states, l.ever = append(l.states, after), append(l.ever, after)
		w.checkWriter(before, record, outcome.Void == nil)
		l.counts, l.seen = append(l.counts, outcome.Void == nil), append(l.seen, record)
		if outcome.Void != nil {
			w.tell("record %d is void: %v", after.Records, outcome.Void)
			w.cameUp(caseVoidRecord)
			continue
		}
		w.tell("record %d: %s", after.Records, outcome.Entry.Summary())
		w.checkRule(before, after, outcome.Entry)
		w.checkDelegate(record, outcome.Entry)
		w.mimic(record, outcome.Entry)
	}
	before := l.sharings
	l.latest, l.sharings = l.states[len(l.states)-1], map[tbls.PublicKey][]manifest.Digest{}
	for v := range l.latest.Validators() {
		for _, g := range v.Generations {
			l.sharings[v.PublicKey] = append(l.sharings[v.PublicKey], g.Sharing)
		}
	}
	for key, sharings := range before {
		if !slices.Contains(l.sharings[key], sharings[len(sharings)-1]) {
			w.cameUp(caseDropped)
			w.keys.live[key] = w.newestLive(key)
		}
	}
}

// reorg replaces some of the blocks that are not final.
func (w *world) reorg(d dice) {
	if w.calm || w.ctx.Err() != nil {
		return
	}
	w.look()
	records := w.log.records
	drops := !d.oneIn(3)
	replaced := w.ledger.Reorg(1+d.IntN(2*slotsPerEpoch), drops)
	w.tell("a reorg replaces %d blocks, and drops their transactions: %v", replaced, drops)
	w.readLog()
	if d.oneIn(2) {
		w.sealAsHotKey(records[min(len(records), len(w.log.records)):], d)
	}
	if replaced > 0 && d.oneIn(2) {
		w.stayOnDroppedBranch(some(d, 1+d.IntN(len(w.operators)), w.operators), d)
	}
}

// stayOnDroppedBranch has some operators' nodes miss the reorg that has just happened. So they show records that the
// chain does not have.
func (w *world) stayOnDroppedBranch(operators []*operator, d dice) {
	for _, o := range operators {
		o.setExecutionFault(ledger.Fault{
			ForkAfter: w.ledger.LastReorg(), Dropped: true, Sparse: !o.deceivable, Finalizes: o.deceivable && !d.oneIn(4),
		})
	}
	w.cameUp(caseOnDroppedBranch)
}

// reorgSoon is for the time in which a command that begins now has records that are not final.
func (w *world) reorgSoon(d dice) {
	w.running.Go(func() {
		w.sleep(d.upTo(2 * epochLength))
		w.locked(func() { w.reorg(d) })
	})
}

func (w *world) setFinality(has bool) {
	w.noFinality = !has
	w.ledger.StallFinality(!has)
}

func f(members int) int { return cluster.Tolerated(members) }
