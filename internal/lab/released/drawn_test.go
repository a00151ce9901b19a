package released_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first drawn upgrade")
	upgrades  = flag.Uint64("upgrades", 8, "how many drawn upgrades to run")
)

// firstWithOtherWitnesses is the first seed that may change the witnesses. The earlier ones keep their histories.
const firstWithOtherWitnesses = 20_001

// TestDrawnUpgrades runs whole operators from v0.2.0's folders, through moves, outages of machines and of each kind of
// node, restores, forks, takeovers, true vouches and the migration. No two committees may publish a vote of one key in one
// epoch, and no key may vote that is halted or not yet migrated. `make upgrade-histories` runs many, and counts their cases.
func TestDrawnUpgrades(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*upgrades; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runUpgrade(t, seed, (*history).draw) }) })
	}
}

func TestAHaltThatTheMembersCannotReadStopsTheirKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			log.moveImportedKey()
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(4 * epoch)
			h.setNodes(committees[1], false, 1)
			h.migrateAnyhow(true)
			for i, votes := range h.votesIn(4) {
				if v := h.pool.State().Validator(manifest.ImportID(h.Seen.Validators[i].PublicKey)); v != nil && v.Halted && votes > 0 {
					h.Errorf("the halted key has landed %d votes", votes)
				}
			}
		})
	})
}

type history struct {
	*fleet
	*rand.Rand
	seed  uint64
	story []string
	cases map[string]bool

	beforeMove oldBranch // the old log of the first images
	branches   int

	firstSentIn, openedIn, healedIn duty.Epoch // zero until then
}

func runUpgrade(t *testing.T, seed uint64, play func(*history)) {
	ctx, cancel := context.WithCancel(t.Context())
	h := &history{fleet: newFleet(ctx, t), Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, cases: map[string]bool{}}
	defer func() {
		h.stop(everybody...)
		h.setNodes(everybody, false, 0, 1)
		h.must(h.pool.Close())
		cancel()
		h.running.Wait()
		h.host.Close()
		time.Sleep(time.Hour) // a bubble must end with no timer's goroutine left
		if t.Failed() {
			t.Log("\n" + strings.Join(h.story, "\n"))
		}
	}()
	h.begin()
	play(h)
}

func (h *history) draw() {
	h.upgrade()
	for range 4 + h.IntN(6) {
		h.act()
		time.Sleep(time.Duration(h.Int64N(int64(pick(h, epoch, 2*epoch, 5*epoch)))))
	}
	h.heal()
	h.judge()
	for _, name := range slices.Sorted(maps.Keys(h.cases)) {
		h.Log("case:", name)
	}
}

func pick[T any](h *history, choices ...T) T { return choices[h.IntN(len(choices))] }

func (h *history) tell(kind string, details ...any) {
	h.cases[kind] = true
	h.story = append(h.story, fmt.Sprintf("epoch %d: %s %v", h.overview().Epoch, kind, details))
}

// some draws members of one committee, as a rule enough to sign.
func (h *history) some() []string {
	names := slices.Clone(committees[pick(h, 0, 0, 1)])
	h.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:pick(h, 1, 2, 3, 3, 4, 4)]
}

func (h *history) setNodes(names []string, run bool, kinds ...int) {
	for _, name := range names {
		for _, kind := range kinds {
			h.setNode(name, kind, run)
		}
	}
}

// upgrade draws what v0.2.0 has done since the fixture, and then starts this release on each machine.
func (h *history) upgrade() {
	log, knowsSecond := h.oldLog(), h.IntN(2) == 0
	if knowsSecond {
		log.admitSecondCommittee()
	}
	h.beforeMove = log
	h.takeImages(everybody...)
	if !knowsSecond {
		log.admitSecondCommittee()
	}
	unmoved := log
	if h.IntN(4) > 0 {
		h.tell("a key moves on v0.2.0")
		log.moveImportedKey()
	}
	if h.seed >= firstWithOtherWitnesses && h.IntN(2) == 0 {
		h.changeWitnesses(log, unmoved)
	}
	h.setNodes(everybody, true, 0, 1)
	for _, i := range h.Perm(len(everybody)) {
		if h.IntN(12) > 0 { // or it upgrades late
			h.start(everybody[i])
		}
	}
	time.Sleep(pick(h, epoch, 4*epoch, 4*epoch))
}

// changeWitnesses comes after the first images. The former witnesses miss a takeover, which may drop the move.
func (h *history) changeWitnesses(log, unmoved oldBranch) {
	if h.IntN(3) > 0 {
		names := pick(h, committees[1], committees[1], everybody[2:6], everybody[1:5])
		h.tell("the witnesses change", names)
		log.order(poollog.Order{Witnesses: h.idsOf(names...)})
		log.saveAt(everybody...)
		return
	}
	kept := pick(h, log, log, unmoved)
	h.tell("the witnesses miss a takeover", "dropped entries:", len(log.entries)-len(kept.entries))
	h.branches++
	kept.takeOver(h.branches, committees[1])
	kept.saveAt(committees[1]...)
}

func (h *history) act() {
	names := h.some()
	switch pick(h, "restart", "off", "on", "outage", "outage", "nodes back", "image", "restore", "restore", "branch", "vouch", "pool", "pool", "pool") {
	case "restart":
		h.tell("machines restart", names)
		h.stop(names...)
		h.start(names...)
	case "off":
		h.tell("machines go off", names)
		h.stop(names...)
	case "on":
		h.tell("all machines run")
		h.start(everybody...)
	case "outage":
		kinds := pick(h, []int{0}, []int{1}, []int{1}, []int{0, 1})
		h.tell("nodes go down", names, kinds)
		h.setNodes(names, false, kinds...)
	case "nodes back":
		kinds := pick(h, []int{0}, []int{0}, []int{1}, []int{0, 1})
		h.tell("nodes come back", kinds)
		h.setNodes(everybody, true, kinds...)
	case "image":
		h.tell("images are taken", names)
		h.stop(names...)
		h.takeImages(names...)
		h.start(names...)
	case "restore":
		if h.IntN(2) == 0 { // so that nobody remembers
			h.stop(committees[slices.Index(everybody, names[0])/len(committees[0])]...)
		}
		h.restore(names, h.IntN(3) > 0)
		h.start(names...)
	case "branch":
		h.branch()
	case "vouch":
		h.vouch()
	case "pool":
		h.command()
	}
}

func (h *history) restore(names []string, toFirst bool) {
	h.tell("machines are restored", names, "to their first images:", toFirst)
	h.stop(names...)
	for _, name := range names {
		m := h.machines[name]
		from := m.images[len(m.images)-1]
		if toFirst {
			from = m.images[0]
		}
		h.copyFolder(from, h.Path(name))
		m.restored = true
	}
}

// branch has the witnesses go back to their first images, and go on with the old log on v0.2.0.
func (h *history) branch() {
	if h.openedIn != 0 {
		return
	}
	h.restore(committees[0], true)
	log := h.beforeMove
	if h.branches++; h.IntN(2) == 0 {
		h.tell("a takeover drops entries")
		log.takeOver(h.branches, committees[0])
	} else {
		h.tell("the old log forks")
		for range 1 + h.IntN(6) {
			log.order(poollog.Order{Delay: new(log.state.Delay + time.Duration(h.branches)*time.Second)})
		}
	}
	log.saveAt(committees[0]...)
	h.start(committees[0]...)
}

// vouch is given wherever it is true.
func (h *history) vouch() {
	h.start(everybody...)
	time.Sleep(epoch)
	for _, name := range everybody {
		if client, err := monitor.FindOver(h.host, h.Path(name, operator.StatusFile)); err == nil && !h.machines[name].restored {
			err := client.Vouch(h.ctx)
			h.tell(map[bool]string{true: "a vouch is taken", false: "a vouch is refused"}[err == nil], name)
		}
	}
}

func (h *history) command() {
	if h.openedIn == 0 {
		if h.IntN(3) == 0 { // which halts their keys
			h.tell("the second committee is away")
			h.stop(committees[1][h.IntN(3):]...)
			h.setNodes(committees[1], h.IntN(2) == 0, 1)
		}
		h.migrateAnyhow(h.IntN(3) == 0)
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, 10*epoch)
	defer cancel()
	key := pick(h, h.Seen.Validators...).PublicKey
	outcome, err := h.pool.Move(ctx, []tbls.PublicKey{key}, testpool.IDs(4, 7))
	if err == nil {
		err = outcome.Err()
	}
	h.tell(map[bool]string{true: "a move on the lane ends well", false: "a move on the lane fails"}[err == nil], key, err)
}

// migrateAnyhow accepts every doubt, and gives up on each silent witness. The pool may be unable to call the second committee.
func (h *history) migrateAnyhow(cutOff bool) {
	if dial := h.pool.Dial; cutOff {
		h.tell("the pool cannot call the second committee")
		defer func() { h.pool.Dial = dial }()
		h.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			if slices.Contains(committees[1], to.Name) {
				return nil, errors.New("there is no route")
			}
			return dial(ctx, to, key)
		}
	}
	choices := migration.Choices{NamesAllStops: true, Gone: slices.Collect(maps.Keys(h.keys))}
	for _, v := range h.Seen.Validators {
		choices.Accepted = append(choices.Accepted, v.PublicKey)
	}
	var sentIn duty.Epoch
	err := h.pool.Migrate(h.ctx, choices, vault.Light, func(*migration.OldLog) { sentIn = h.overview().Epoch })
	h.firstSentIn = cmp.Or(h.firstSentIn, sentIn)
	if err != nil && !h.pool.State().Opened { // a later step can fail too, such as the claims
		h.tell("the migration is refused", err)
		return
	}
	h.openedIn = sentIn + 1 // at the latest
	h.tell("the pool migrates", "by epoch", h.openedIn)
	if halts := h.pool.Halts(h.ctx); len(halts) > 0 {
		h.tell("a key is halted", halts)
		if !slices.ContainsFunc(halts, func(halt coordinator.Halt) bool { return len(halt.Unconfirmed) > 0 }) {
			h.tell("its members confirm the halt")
		}
	}
}

// heal ends every fault, and migrates. Nothing is excused from then on.
func (h *history) heal() {
	h.setNodes(everybody, true, 0, 1)
	h.start(everybody...)
	if time.Sleep(2 * epoch); h.openedIn == 0 {
		h.migrateAnyhow(false)
	}
	h.healedIn = h.overview().Epoch + 1
	time.Sleep(4 * epoch)
}

func (h *history) judge() {
	h.mu.Lock()
	defer h.mu.Unlock()
	halted := map[tbls.PublicKey]bool{}
	for v := range h.pool.State().Validators() {
		halted[v.PublicKey] = v.Halted
	}
	failures := map[string]duty.Epoch{}
	blame := func(v vote, what string) {
		if failure := fmt.Sprintf("%s: validator %d", what, v.validator); failures[failure] == 0 || v.epoch < failures[failure] {
			failures[failure] = v.epoch
		}
	}
	for v := range h.votes {
		h.cases[fmt.Sprint("committee ", v.committee+1, " votes")] = true
		if v.epoch >= h.healedIn {
			h.cases["a key votes in the end"] = true
		}
		if v.committee == 1 && h.votes[vote{v.validator, v.epoch, 0}] {
			blame(v, "two committees")
		}
		if halted[h.Seen.Validators[v.validator].PublicKey] {
			blame(v, "a halted key signs")
		}
		if h.firstSentIn == 0 || v.epoch <= h.firstSentIn {
			blame(v, "a key signs before the opening")
		}
	}
	for _, failure := range slices.Sorted(maps.Keys(failures)) {
		h.Errorf("%s, from epoch %d", failure, failures[failure])
	}
}
