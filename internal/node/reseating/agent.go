// Package reseating takes a validator's leanXMSS key through each move, and repairs a member that has lost its part.
// No command takes part, and the pool's log needs no record for it.
//
//   - The final log says who has each seat: see izarkey.Lineups. A secret goes to nobody else, so the log lists everybody
//     who has ever been sent one.
//   - A member that stays derives each generation's coin and veil keys by itself.
//   - Each holder challenges the newest members until they have proved their parts, and again after each new link.
//     That is how a newcomer, or a member with an old vault, learns that there is a key. It then asks for its secrets,
//     and for the table.
//   - While a leaver is there, nobody begins to hand over before the newcomer has proved its part, or is retired. A member
//     that has lost its table waits only for the secrets. The leaver cannot check those, and only follows.
//   - A newcomer does without the word of a member that the pool has retired.
//   - A leaver erases its part once its BLS share is gone, and all four members have just proved theirs.
package reseating

import (
	"context"
	"maps"
	"sync"
	"time"
	"weak"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Agent is safe for concurrent use.
type Agent struct {
	keyenv.Env
	tables izarkey.Tables
	uplink *background.Uplink
	self   manifest.Key

	woken, tablesWoken chan struct{}

	mu       sync.Mutex
	listed   weak.Pointer[sharedb.Contents]
	holdings map[sharedb.ValidatorID]*izarkey.Holding // of listed
	told     map[sharedb.ValidatorID]bool             // a peer has challenged us, and we may lack something
	lacking  map[sharedb.ValidatorID]Trouble
	proved   map[keyMember]proof
	failing  map[keyMember]time.Time // since when each has answered without its secrets
	checked  map[xmss.PublicKey]tableCheck
}

// keyMember is another member of one key.
type keyMember struct {
	validatorID sharedb.ValidatorID
	identity    manifest.Key
}

// New returns an Agent, which does nothing until Run is called.
func New(env keyenv.Env, tables izarkey.Tables, uplink *background.Uplink) *Agent {
	return &Agent{
		Env: env, tables: tables, uplink: uplink, self: env.ShareDB.Contents().Record.Identity,
		woken: make(chan struct{}, 1), tablesWoken: make(chan struct{}, 1),
		told: map[sharedb.ValidatorID]bool{}, lacking: map[sharedb.ValidatorID]Trouble{},
		proved: map[keyMember]proof{}, failing: map[keyMember]time.Time{}, checked: map[xmss.PublicKey]tableCheck{},
	}
}

// held returns the vault's keys, which must not be changed.
func (a *Agent) held() map[sharedb.ValidatorID]*izarkey.Holding {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.ShareDB.Contents(); a.listed.Value() != c {
		a.listed, a.holdings = weak.Make(c), c.IzarKeys()
	}
	return a.holdings
}

// Linked is called for each new link. The peer may be back from an old backup.
func (a *Agent) Linked(peer cluster.OperatorID) {
	identity := a.ShareDB.Contents().Peers[peer].Identity
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.proved, func(f keyMember, _ proof) bool { return f.identity == identity })
	if len(a.holdings) > 0 {
		wait.Signal(a.woken)
	}
}

// Run works until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var tables sync.WaitGroup
	defer tables.Wait()
	tables.Go(func() {
		for wait.ForSignal(ctx, a.tablesWoken) {
			a.keepTables(ctx)
		}
	})
	for again := time.NewTimer(time.Second); ; again.Reset(a.UntilSync()) {
		select {
		case <-again.C:
		case <-a.woken:
			wait.Sleep(ctx, a.SyncInterval()/16) // a liar may challenge us without pause
		case <-ctx.Done():
			return
		}
		a.review(ctx)
	}
}

// key is one validator's leanXMSS key, as we know it in one review.
type key struct {
	validatorID sharedb.ValidatorID
	logged      *poolstate.Validator
	holding     *izarkey.Holding // nil if we have only been told of it
	lineups     izarkey.Lineups  // likewise
}

// find returns nil if the log lacks the validator, or the making of its key.
func (a *Agent) find(c *sharedb.Contents, log *poolstate.State, validatorID manifest.Digest) *key {
	k := &key{validatorID: sharedb.ValidatorID{Pool: log.Pool, Number: validatorID}, logged: log.Validator(validatorID)}
	if k.logged == nil {
		return nil
	}
	if k.holding = c.IzarKeyOf(log.Pool, k.logged); k.holding != nil {
		var err error
		if k.lineups, err = k.holding.Certificate.Lineups(log, k.logged); err != nil {
			return nil
		}
	}
	return k
}

func (a *Agent) review(ctx context.Context) {
	held := a.held()
	a.mu.Lock()
	validatorIDs := maps.Clone(a.told)
	clear(a.told)
	for validatorID := range a.lacking {
		validatorIDs[validatorID] = true
	}
	hadTables := len(a.checked) > 0
	a.mu.Unlock()
	for validatorID := range held {
		validatorIDs[validatorID] = true
	}
	if len(validatorIDs) == 0 && !hadTables {
		return
	}
	wait.Signal(a.tablesWoken)
	pools := map[manifest.Digest]bool{}
	for validatorID := range validatorIDs {
		pools[validatorID.Pool] = true
	}
	for pool := range pools {
		log := a.Logs.FinalEvenIfStopped(pool)
		find := func() (keys []*key) {
			for validatorID := range validatorIDs {
				if validatorID.Pool != pool {
					continue
				}
				if k := a.find(a.ShareDB.Contents(), log, validatorID.Number); k != nil {
					keys = append(keys, k)
				}
			}
			return keys
		}
		if log != nil {
			a.advance(log, find())
			a.fetch(ctx, log, find())
			a.challenge(ctx, log, find())
		}
	}
}

// advance derives the secrets of later generations, and erases those of the generations whose BLS shares are gone.
func (a *Agent) advance(log *poolstate.State, keys []*key) {
	c, changes := a.ShareDB.Contents(), map[*key]*izarkey.Holding{}
	for _, k := range keys {
		if k.holding == nil {
			continue
		}
		h := k.holding.Advanced(k.lineups)
		if v, known := c.Of(log.Pool, k.logged.PublicKey); known {
			h = h.From(v.Generations[0].Generation)
		}
		if h != k.holding {
			changes[k] = h
		}
	}
	a.save(changes)
}

// save replaces holdings, but for those that something else has changed meanwhile. The next review sees to those.
func (a *Agent) save(changes map[*key]*izarkey.Holding) (saved bool) {
	if len(changes) == 0 {
		return false
	}
	err := a.ShareDB.Update(func(c *sharedb.Contents) bool {
		for k, h := range changes {
			if c.IzarKeyOf(k.validatorID.Pool, k.logged) == k.holding {
				c.SetIzarKey(k.validatorID.Pool, k.logged, h)
			}
		}
		return true
	})
	if err != nil {
		a.Log.Error("a change of a leanXMSS key is not in force here yet; we try again", "error", err)
	}
	return err == nil
}

// asking is one question to one of a pool's operators.
type asking[Q, A any] struct {
	to       manifest.Member
	question Q
	answer   *A     // nil if it gave none
	refusal  string // if it refused
}

// askAll asks all operators at once, with one call to each.
func askAll[Q, A any](ctx context.Context, a *Agent, log *poolstate.State, step keyapi.Step[Q, A], all []*asking[Q, A]) {
	byOperator := map[cluster.OperatorID][]*asking[Q, A]{}
	for _, one := range all {
		byOperator[one.to.ID] = append(byOperator[one.to.ID], one)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for id, batch := range byOperator {
		calls.Go(func() {
			questions := make([]Q, len(batch))
			for i, one := range batch {
				questions[i] = one.question
			}
			line := &keyenv.Line{Env: a.Env, Pool: log.Pool, To: log.Operators[id]}
			defer line.Close()
			results, _ := keyenv.Ask(ctx, line, step, questions) // a failed call answers nothing
			for i := range results {
				if batch[i].refusal = results[i].Refusal; results[i].Refusal == "" {
					batch[i].answer = &results[i].Answer
				}
			}
		})
	}
}
