// Package clearing asks the witnesses of an operator's pools what the operator's disk may have missed.
//
// After each start it asks until enough have answered, and makes a testimony of that. Package core/recovery plans for no
// validator of the pool meanwhile, unless the other members clear it: see rule 7 there, and model/clearing.
// From then on it asks a witness and a bystander now and then, so that an operator whose peers are as far behind still
// gets each entry. And it brings its former fellows up to date.
package clearing

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// Host is what an Asker needs from the running operator.
type Host interface {
	// Chain is nil until the operator has reached its beacon node.
	Chain() *duty.Chain
	Now() time.Time
	// Placed reports whether the operator's clock agrees with its beacon nodes'.
	Placed() bool
	// Testify takes a pool's testimony, and again whenever that has changed. It may wait.
	Testify(recovery.Testimony)
	// KeepHistory forbids at once all that conflicts with a key's history.
	KeepHistory(tbls.PublicKey, duty.Watermark)
}

// Asker is safe for concurrent use.
type Asker struct {
	logs    *logkeeper.Keeper
	shareDB *sharedb.DB
	host    Host
	started chan struct{}

	mu    sync.Mutex
	start uint64                      // zero until Ask is called
	waits map[manifest.Digest]Wait    // of the pools that have no testimony for that start
	heard map[manifest.Digest]hearing // the last of each pool

	rehearings map[manifest.Digest]*rehearing
}

// Wait says why a pool has no testimony yet. If no field does, the witnesses have less of the log than our vault has seen.
type Wait struct {
	Pool    string   `json:"pool"`
	Silent  []string `json:"silent_witnesses,omitempty"`
	Lost    []string `json:"lost_witnesses,omitempty"` // those of them that know of a loss
	Lacking int      `json:"answers_lacking"`
	Full    bool     `json:"log_full,omitempty"` // our log has no room for what they may show
}

// New returns an Asker, which asks nobody until Run and Ask have been called.
func New(logs *logkeeper.Keeper, shareDB *sharedb.DB, host Host) *Asker {
	return &Asker{
		logs: logs, shareDB: shareDB, host: host, started: make(chan struct{}, 1), waits: map[manifest.Digest]Wait{},
		heard: map[manifest.Digest]hearing{}, rehearings: map[manifest.Digest]*rehearing{},
	}
}

// Ask says that there has been a start, after which no earlier answer counts. It never waits.
func (a *Asker) Ask(start uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.start = start
	wait.Signal(a.started)
}

// Waits returns why each pool that we serve has no testimony yet.
func (a *Asker) Waits() []Wait {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.SortedFunc(maps.Values(a.waits), func(x, y Wait) int { return strings.Compare(x.Pool, y.Pool) })
}

func (a *Asker) setWait(pool manifest.Digest, w *Wait) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if w == nil {
		delete(a.waits, pool)
	} else {
		a.waits[pool] = *w
	}
}

// Run returns when ctx has ended.
func (a *Asker) Run(ctx context.Context) {
	for started := wait.ForSignal(ctx, a.started); started; started = ctx.Err() == nil {
		a.mu.Lock()
		start := a.start
		a.mu.Unlock()
		a.runUntilNextStart(ctx, start)
	}
}

func (a *Asker) runUntilNextStart(ctx context.Context, start uint64) {
	var working sync.WaitGroup
	defer working.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	followed := map[manifest.Digest]bool{}
	for {
		for _, pool := range a.logs.Pools() {
			a.noteTakeover(pool)
			if !followed[pool] {
				followed[pool] = true
				working.Go(func() { a.follow(ctx, start, pool) })
				working.Go(func() { a.rehearWhenAsked(ctx, start, pool) })
				working.Go(func() { a.keepConsulting(ctx, pool) })
				working.Go(func() { a.keepConsultingBystanders(ctx, pool) })
				working.Go(func() { a.keepInforming(ctx, pool) })
			}
		}
		select {
		case <-a.logs.PoolsChanged():
		case <-time.After(a.slotLength()):
		case <-a.started:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (a *Asker) slotLength() time.Duration {
	if chain := a.host.Chain(); chain != nil {
		return chain.SlotLength
	}
	return time.Second
}

// noteTakeover saves in which epoch we first had a takeover. If that fails, the takeover only counts as later.
func (a *Asker) noteTakeover(pool manifest.Digest) {
	takeover := a.logs.Authority(pool).Takeover
	chain := a.host.Chain()
	if takeover <= a.shareDB.Contents().Pools[pool].Takeover.Number || chain == nil || !a.host.Placed() {
		return
	}
	slot, _ := chain.SlotAt(a.host.Now().Add(2 * recovery.LargestSkew)) // by the fastest healthy clock
	_ = a.shareDB.Update(func(c *sharedb.Contents) bool { return c.NoteTakeover(pool, takeover, chain.EpochOf(slot)) })
}

// follow gets a pool's testimony for one start, and keeps it up to date with our log.
func (a *Asker) follow(ctx context.Context, start uint64, pool manifest.Digest) {
	var t recovery.Testimony
	var head poollog.Head
	for t.Shown == nil {
		if log := a.logs.State(pool); log != nil {
			a.keepHistories(log) // our fellows may clear us first
		}
		a.logs.HearWitnesses(ctx, pool, func(h logkeeper.Hearing) {
			c := a.shareDB.Contents()
			if h.States == nil || c.IsAheadOf(h.States[0]) {
				a.setWait(pool, &Wait{Pool: h.Pool, Silent: h.Silent, Lost: h.Lost, Lacking: h.Lacking, Full: h.Full})
				return
			}
			log := h.States[0]
			head = poollog.Head{Takeover: log.Takeover, Height: log.Height, Entry: log.Entry}
			t = recovery.Testimony{
				Start: start, Pool: pool, Shown: watermarksAfter(c.Record.ID, h.States...),
				Takeover: uint64(log.Takeover), Dropped: c.LastDropped(log),
			}
			a.keepHistories(h.States...)
			a.host.Testify(t)
			a.setHeard(pool, hearingOf(start, h.States))
		})
		if !slices.Contains(a.logs.Pools(), pool) {
			a.setWait(pool, nil)
		}
		if t.Shown == nil && !wait.Sleep(ctx, a.slotLength()) {
			return
		}
	}
	for later := t.Shown; ; {
		if now := a.logs.Head(pool); now != head {
			head = now
			if log := a.logs.State(pool); log != nil {
				a.keepHistories(log)
				// A takeover that drops a watermark does not undo a handover at it.
				t.Later = t.Later.With(watermarksAfter(a.shareDB.Contents().Record.ID, log))
			}
			if !reflect.DeepEqual(t.Later, later) {
				later = t.Later
				a.host.Testify(t)
			}
		}
		if !wait.Sleep(ctx, a.slotLength()) {
			return
		}
	}
}

// keepHistories holds us to what a key's owner has proved in its pool's log. An open doppelganger check waits for such an
// import. But ours may have ended before it, on a disk that is back from a backup, or that the import has not reached.
func (a *Asker) keepHistories(logs ...*poollog.State) {
	// A pending share can get its certificate while the log stands still, and a later generation has no check.
	for _, p := range a.shareDB.Contents().Pending {
		for _, log := range logs {
			// Another pool must not stop the key, and only a proof that we verify shows that this one has it.
			if p.Pool == log.Pool && p.Generation > 0 && log.ProvesImportOf(p.PublicKey) {
				a.host.KeepHistory(p.PublicKey, log.ProvedHistory(p.Ticket))
			}
		}
	}
	for key, v := range a.shareDB.Contents().Validators {
		for _, log := range logs {
			if v.Newest().Pool != log.Pool { // another pool must not stop the key
				continue
			}
			history := log.ProvedHistory(v.Newest().Ticket)
			isUnder := func(s sharedb.CertifiedShare) bool { return s.Share != nil && !s.LowWatermark.Covers(history) }
			if slices.ContainsFunc(v.Generations, isUnder) {
				a.host.KeepHistory(key, history)
			}
		}
	}
}

// watermarksAfter covers every generation that lists a member, since a share of any may yet be dealt again.
func watermarksAfter(member cluster.OperatorID, logs ...*poollog.State) recovery.Watermarks {
	watermarks := recovery.Watermarks{}
	for _, log := range logs {
		for _, v := range log.Validators {
			for next := 1; next < len(v.Generations); next++ {
				if !slices.Contains(v.Generations[next-1].Members, member) {
					continue
				}
				id := cluster.GenerationID{PublicKey: v.PublicKey, Generation: uint32(next - 1)}
				for _, sharing := range v.Generations[next].Sharings {
					for _, watermark := range sharing.Watermarks {
						watermarks[id] = append(watermarks[id], watermark.Target)
					}
				}
			}
		}
	}
	return watermarks
}

// consultsInEpoch is how often we ask a witness. A change of policy is logged two epochs ahead.
const consultsInEpoch = 4

// keepConsulting asks the witnesses in turn. It leaves out our peers, which tell us of each entry by themselves.
func (a *Asker) keepConsulting(ctx context.Context, pool manifest.Digest) {
	for turn := rand.IntN(1 << 16); wait.Sleep(ctx, a.consultPause()); turn++ {
		peers := a.shareDB.Contents().LocalIDs()
		strangers := slices.DeleteFunc(a.logs.Witnesses(pool), func(w manifest.OperatorRecord) bool {
			return peers[w.Identity] != 0
		})
		if len(strangers) > 0 {
			_ = a.logs.Consult(ctx, pool, strangers[turn%len(strangers)]) // the next has its turn soon
		}
	}
}

// keepConsultingBystanders finds what the witnesses have lost, if those who have it were away at our start.
func (a *Asker) keepConsultingBystanders(ctx context.Context, pool manifest.Digest) {
	for wait.Sleep(ctx, a.consultPause()) {
		for _, bystander := range a.logs.DrawBystanders(pool, 1) {
			if a.shareDB.Contents().LocalIDs()[bystander.Identity] == 0 {
				_ = a.logs.Consult(ctx, pool, bystander) // another is drawn soon
			}
		}
	}
}

// keepInforming calls in turn the peers with which we have no seat in common, and so no link. One may be a former member
// of our validators that is back from a disk which has never heard of us.
func (a *Asker) keepInforming(ctx context.Context, pool manifest.Digest) {
	for turn := rand.IntN(1 << 16); wait.Sleep(ctx, a.consultPause()); turn++ {
		c, directory := a.shareDB.Contents(), a.logs.Directories()[pool]
		if directory == nil {
			continue
		}
		seats := c.SharedSeats()
		var former []manifest.OperatorRecord
		for _, id := range slices.Sorted(maps.Keys(c.Peers)) {
			if _, listed := directory.Operators[c.Peers[id].Identity]; listed && seats[id] == 0 && id != c.Record.ID {
				former = append(former, c.Peers[id])
			}
		}
		if len(former) > 0 {
			calling, cancel := context.WithTimeout(ctx, 2*logkeeper.CallTime)
			_ = a.logs.Inform(calling, pool, former[turn%len(former)]) // it has its turn again
			cancel()
		}
	}
}

// consultPause is drawn, so that operators which have started together do not call together.
func (a *Asker) consultPause() time.Duration {
	pause := time.Minute
	if chain := a.host.Chain(); chain != nil {
		pause = chain.SlotLength * time.Duration(chain.SlotsPerEpoch) / consultsInEpoch
	}
	return pause/2 + rand.N(pause)
}
