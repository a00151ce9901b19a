package watch

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// recentEpochs is how much of the history a report looks at.
const recentEpochs = 4

// Look asks each source once, and reports. node may be nil. Each answer may take as long as patience.
func Look(ctx context.Context, roster *Roster, node *beacon.Client, patience time.Duration) (*Report, error) {
	return Judge(Gather(ctx, roster, node, patience)), ctx.Err()
}

// Gather is the asking of Look. The facts count for nothing if ctx has ended.
func Gather(ctx context.Context, roster *Roster, node *beacon.Client, patience time.Duration) Facts {
	facts := Facts{Roster: roster, Words: map[cluster.OperatorID]*Word{}}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, a := range roster.assignments() {
		limit := 3 * patience // to call, to ask, and to survey
		if slices.Contains(roster.Log.Silent, id) {
			limit = min(patience, a.pace.patience()) // it is not worth a second long wait
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			var l line
			defer l.hangUp()
			if word := l.ask(ctx, a, patience); word != nil {
				mu.Lock()
				defer mu.Unlock()
				facts.Words[id] = word
			}
		})
	}
	history := new(History)
	reader := chainReader{node: node, history: history}
	facts.Registry = reader.read(ctx, roster, patience)
	facts.Earnings = readEarnings(ctx, node, roster.Clock, facts.Registry, new(Earnings), history)
	facts.Izar = readOutlook(ctx, node, roster)
	facts.Recent = history.Last(recentEpochs)
	asking.Wait()
	facts.Now = time.Now()
	return facts
}

func (r *Roster) assignments() map[cluster.OperatorID]*assignment {
	all := map[cluster.OperatorID]*assignment{}
	for _, record := range r.Operators {
		all[record.ID] = &assignment{record: record, roster: r, pace: r.pace()}
	}
	return all
}

// Watcher keeps a Report up to date. Set its fields before Run.
type Watcher struct {
	ReadRoster  func(context.Context) (*Roster, error) // one call at a time
	Node        *beacon.Client                         // may be nil
	History     *History
	Log         *slog.Logger
	Replacement func() []string // if set, it says more than the roster of the auto-replace policy
	Published   func(*Report)   // if set, it is given each report, and must not wait

	roster        atomic.Pointer[Roster]
	rosterProblem atomic.Pointer[string]
	changed       chan struct{} // some operator says that its log or its shares have changed
	registry      atomic.Pointer[Registry]
	earnings      atomic.Pointer[Earnings]
	outlook       atomic.Pointer[Outlook]
	report        atomic.Pointer[Report]
	workers       sync.WaitGroup

	mu     sync.Mutex
	agents map[cluster.OperatorID]*agent
}

// agent is the goroutine that asks one operator.
type agent struct {
	assignment atomic.Pointer[assignment]
	word       atomic.Pointer[Word] // nil while the operator is silent
	asked      chan struct{}        // closed once the first question has ended
	stop       context.CancelFunc
}

// Report returns the latest report. It is nil until every source has been asked once.
func (w *Watcher) Report() *Report { return w.report.Load() }

// Run watches until ctx ends. It fails only if the first roster cannot be read.
func (w *Watcher) Run(ctx context.Context) error {
	roster, err := w.ReadRoster(ctx)
	if err != nil {
		return err
	}
	w.changed = make(chan struct{}, 1)
	w.agents = map[cluster.OperatorID]*agent{}
	w.rosterProblem.Store(new(string))
	w.earnings.Store(new(Earnings))
	w.outlook.Store(new(Outlook))
	w.adopt(ctx, roster)
	reader := &chainReader{node: w.Node, history: w.History}
	w.registry.Store(reader.read(ctx, roster, roster.pace().patience()))
	w.workers.Go(func() { w.followChain(ctx, reader) })
	w.workers.Go(func() { w.followForks(ctx) })
	w.workers.Go(func() { w.followEarnings(ctx) })
	w.workers.Go(func() { w.followIzar(ctx) })
	w.awaitFirstWords(ctx)
	w.workers.Go(func() { w.followRoster(ctx) })
	w.workers.Go(func() { w.saveHistory(ctx) })
	for ctx.Err() == nil {
		w.publish(Judge(w.facts()))
		wait.Sleep(ctx, w.pace().betweenReports())
	}
	w.workers.Wait()
	return w.History.save()
}

func (w *Watcher) pace() pace { return w.roster.Load().pace() }

// adopt gives each operator of a roster an agent, and ends the others.
func (w *Watcher) adopt(ctx context.Context, roster *Roster) {
	assignments := roster.assignments()
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, a := range w.agents {
		if assignments[id] == nil {
			a.stop()
			delete(w.agents, id)
		}
	}
	for id, assigned := range assignments {
		if a := w.agents[id]; a != nil {
			a.assignment.Store(assigned)
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		a := &agent{asked: make(chan struct{}), stop: stop}
		a.assignment.Store(assigned)
		w.agents[id] = a
		w.workers.Go(func() { w.followOperator(ctx, a) })
	}
	w.roster.Store(roster)
}

func (w *Watcher) followOperator(ctx context.Context, a *agent) {
	var l line
	defer l.hangUp()
	for first := true; ctx.Err() == nil; first = false {
		assigned := a.assignment.Load()
		word := l.ask(ctx, assigned, assigned.pace.patience())
		a.word.Store(word)
		pause := assigned.pace.betweenQuestions()
		if first {
			close(a.asked)
			pause = rand.N(pause) // so that 600 operators are not all asked at one moment
		} else if word != nil && word.Condition != nil && word.Condition.Changed {
			wait.Signal(w.changed)
		}
		wait.Sleep(ctx, pause)
	}
}

// awaitFirstWords keeps the first report from calling an operator silent that has had no time to answer.
func (w *Watcher) awaitFirstWords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, w.pace().patience())
	defer cancel()
	for _, a := range w.agents { // nobody else uses the map yet
		select {
		case <-a.asked:
		case <-ctx.Done():
		}
	}
}

// followRoster reads the roster once an epoch, and sooner if an operator reports a change.
// Any liar can report one. So after each reading we rest, for several times as long as it took.
func (w *Watcher) followRoster(ctx context.Context) {
	const restFactor = 4
	for wait.Sleep(ctx, w.pace().betweenQuestions()) {
		longest := w.pace().epoch
		if last := w.roster.Load(); last.mayBeBehind() || last.StoreProblem != "" || *w.rosterProblem.Load() != "" {
			longest = w.pace().slot
		}
		select {
		case <-w.changed:
		case <-time.After(longest):
		case <-ctx.Done():
			return
		}
		began := time.Now()
		roster, err := w.ReadRoster(ctx)
		if err != nil {
			w.rosterProblem.Store(new(err.Error()))
		} else {
			w.rosterProblem.Store(new(string))
			w.adopt(ctx, roster)
		}
		wait.Sleep(ctx, min(restFactor*time.Since(began), w.pace().epoch))
	}
}

func (w *Watcher) followForks(ctx context.Context) {
	for w.Node != nil && wait.Sleep(ctx, w.pace().epoch) {
		w.Node.Reexamine(ctx)
	}
}

func (w *Watcher) followChain(ctx context.Context, reader *chainReader) {
	for wait.Sleep(ctx, w.pace().slot/2) {
		w.registry.Store(reader.read(ctx, w.roster.Load(), w.pace().patience()))
	}
}

// followEarnings has a goroutine of its own, since a node may take many seconds to replay a state.
func (w *Watcher) followEarnings(ctx context.Context) {
	for ctx.Err() == nil {
		earnings := readEarnings(ctx, w.Node, w.roster.Load().Clock, w.registry.Load(), w.earnings.Load(), w.History)
		w.earnings.Store(earnings)
		pause := w.pace().betweenQuestions()
		if earnings.Problem != "" {
			pause = 2 * w.pace().slot
		}
		wait.Sleep(ctx, pause)
	}
}

func (w *Watcher) saveHistory(ctx context.Context) {
	for wait.Sleep(ctx, w.pace().epoch/4) {
		if err := w.History.save(); err != nil {
			w.Log.Error("the history cannot be saved; we keep it in memory, and try again", "error", err)
		}
	}
}

func (w *Watcher) facts() Facts {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := Facts{
		Now:           time.Now(),
		Roster:        w.roster.Load(),
		RosterProblem: *w.rosterProblem.Load(),
		Words:         make(map[cluster.OperatorID]*Word, len(w.agents)),
		Registry:      w.registry.Load(),
		Earnings:      w.earnings.Load(),
		Izar:          *w.outlook.Load(),
		Recent:        w.History.Last(recentEpochs),
	}
	for id, a := range w.agents {
		if word := a.word.Load(); word != nil && f.Now.Sub(word.Heard) < w.pace().wordsLife() {
			f.Words[id] = word
		}
	}
	if f.Registry.Problem == "" && f.Now.Sub(f.Registry.Read) > w.pace().chainsLife() {
		old := *f.Registry
		old.Problem = "the beacon node is slow to answer"
		f.Registry = &old
	}
	return f
}

// publish logs a change of the verdict.
func (w *Watcher) publish(r *Report) {
	if w.Replacement != nil {
		r.Rule = w.Replacement()
	}
	w.History.note(r)
	if w.Published != nil {
		w.Published(r)
	}
	if before := w.report.Swap(r); before == nil || before.Verdict != r.Verdict {
		w.Log.Info(r.Headline, "verdict", r.Verdict)
	}
}
