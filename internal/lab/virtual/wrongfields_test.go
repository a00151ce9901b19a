package virtual_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The test of wrong fields. A calm run shows every field and header that the operators and the pool get from their
// beacon nodes. Each case then plays that run again, with one field wrong in one way, and holds the run to
// "Beacon nodes" in docs/safety.md.

var (
	shard = flag.String("wrong-fields", "",
		"run part `I/N` of all cases of wrong fields, such as 1/1 or 3/16, and not the small sample")
	casePattern = flag.String("wrong-fields-match", "",
		"with -wrong-fields, run only the cases whose names match this `regexp`")
	sampleSize = flag.Int("wrong-fields-sample", 5, "how many cases the small sample has")
)

// lie is one case.
type lie struct {
	source
	how   wrongness
	once  bool // each lying node gives one wrong answer. Otherwise it gives them until lieEnds
	to    victim
	start start
	plot  plot
}

// victim is whose nodes lie: a member's id, or one of these.
type victim int

const (
	thePool    victim = 0
	allMembers victim = -1
)

// start is what happens to the victims as the lie begins.
type start string

const (
	running    start = "running"
	restarted  start = "restarted"
	lostDisks  start = "lost-disks"
	firstStart start = "first-start" // the node lies from the very beginning
)

func (l lie) String() string {
	duration := map[bool]string{true: "once", false: "for-a-while"}[l.once]
	node := map[bool]string{true: "spare", false: "first-node"}[l.spare]
	who := cmp.Or(map[victim]string{thePool: "pool", allMembers: "all-members"}[l.to], "one-member")
	route := strings.ReplaceAll(strings.TrimPrefix(l.route, "GET/"), "/", ".")
	return fmt.Sprintf("%s,%s,%s,%s,%s,%s,%s,%s", route, l.part, l.how, duration, node, who, l.start, l.plot)
}

// hash orders the cases and deals them to the shards. A new field moves no other case.
func (l lie) hash() uint64 {
	digest := sha256.Sum256([]byte(l.String()))
	return binary.BigEndian.Uint64(digest[:])
}

// traffic is what the nodes gave in a calm run.
type traffic struct {
	plot  plot
	valid validValues

	mu        sync.Mutex
	readers   map[source]map[victim]bool
	recurring map[source]bool // a member got it while the lies to running members last
}

// source is a field as the first nodes give it, or as the fallback nodes do.
type source struct {
	field
	spare bool
}

func watchCalmRun(t *testing.T, plot plot) *traffic {
	seen := &traffic{plot: plot, readers: map[source]map[victim]bool{}, recurring: map[source]bool{}}
	p := &play{lie: lie{to: allMembers, start: running, plot: plot}}
	p.rewriteFor = func(n *virtual.Network, reader victim, spare bool) rewrite {
		return func(f field, truth any) any {
			seen.valid.note(f, truth)
			seen.note(source{f, spare}, reader, n.Now())
			return truth
		}
	}
	p.run(t)
	p.expectAllLanded(t, 0)
	if t.Failed() {
		t.Fatal("the run fails with no lie")
	}
	return seen
}

func (seen *traffic) note(from source, reader victim, now float64) {
	seen.mu.Lock()
	defer seen.mu.Unlock()
	if seen.readers[from] == nil {
		seen.readers[from] = map[victim]bool{}
	}
	seen.readers[from][reader] = true
	if reader != thePool && now >= lieBegins && now < lieEnds {
		seen.recurring[from] = true
	}
}

// lies returns every case of the run's plot.
func (seen *traffic) lies() (all []lie) {
	for from := range seen.readers {
		valid := seen.valid.values[from.field]
		for _, how := range wrongnesses {
			if !slices.ContainsFunc(valid, func(truth any) bool { return how.spoil(from.field, truth, valid) != nil }) {
				continue
			}
			for _, l := range seen.situations(from) {
				for _, once := range []bool{true, false} {
					l.source = from
					l.plot = seen.plot
					l.how = how
					l.once = once
					all = append(all, l)
				}
			}
		}
	}
	return all
}

// situations returns each victim that can be told a lie, with each start.
func (seen *traffic) situations(from source) (all []lie) {
	readers := slices.Sorted(maps.Keys(seen.readers[from]))
	if readers[0] == thePool {
		all = append(all, lie{to: thePool, start: firstStart})
		readers = readers[1:]
	}
	// Only a request that names validators can be about the imported one. The other plot has the rest.
	if len(readers) == 0 || seen.plot == anImport && !strings.HasPrefix(from.route, http.MethodPost) {
		return all
	}
	for _, s := range []start{running, restarted, lostDisks, firstStart} {
		if s != running || seen.recurring[from] {
			all = append(all, lie{to: readers[0], start: s}, lie{to: allMembers, start: s})
		}
	}
	return all
}

func chooseLies(t *testing.T, all []lie) []lie {
	if *shard == "" {
		all = slices.DeleteFunc(all, func(l lie) bool { return l.hash() > math.MaxUint64/100 }) // less to sort
		slices.SortFunc(all, func(a, b lie) int { return cmp.Compare(a.hash(), b.hash()) })
		return all[:*sampleSize]
	}
	var part, parts uint64
	if _, err := fmt.Sscanf(*shard, "%d/%d", &part, &parts); err != nil || part < 1 || part > parts {
		t.Fatalf("-wrong-fields is %q: give a part such as 1/1 or 3/16", *shard)
	}
	pattern, err := regexp.Compile(*casePattern)
	if err != nil {
		t.Fatalf("-wrong-fields-match: %v", err)
	}
	return slices.DeleteFunc(all, func(l lie) bool {
		return l.hash()%parts != part-1 || !pattern.MatchString(l.String())
	})
}

func TestWrongFields(t *testing.T) {
	tier.Also(t, "wrong-fields-sample", "-wrong-fields-sample=8")
	tier.Also(t, "wrong-fields", "-wrong-fields=$PART")
	t.Parallel()
	calm := map[plot]*traffic{}
	var all []lie
	for plot := range plotScenarios {
		calm[plot] = watchCalmRun(t, plot)
		all = append(all, calm[plot].lies()...)
	}
	total := len(all)
	chosen := chooseLies(t, all)
	t.Logf("%d fields make %d cases, of which %d are run", len(calm[everyDuty].valid.values), total, len(chosen))
	for _, l := range chosen {
		t.Run(l.String(), func(t *testing.T) {
			t.Parallel()
			l.try(t, calm[l.plot])
		})
	}
}

// try plays one case, and judges it.
func (l lie) try(t *testing.T, calm *traffic) {
	p := &play{lie: l}
	teller := &teller{lie: l, calm: calm.valid.values[l.field]}
	p.rewriteFor = teller.rewriteFor
	p.run(t)
	if !teller.told {
		t.Log("the nodes that were to lie were never asked")
	}

	// A fallback node's clock keeps its veto. Nothing else of a fallback node may cost a duty.
	if !teller.told || l.spare && l.part != datePart {
		p.expectAllLanded(t, 0)
		if p.refusals > 0 {
			t.Errorf("the pool's commands refused %d times, last with: %v", p.refusals, p.lastRefusal)
		}
		return
	}
	p.expectAllLanded(t, max(teller.lastTold, p.lastRefusedAt)+recoverySlots)
}

// allowed returns the audit's rules that a case may break. Liveness is judged by expectAllLanded.
func (l lie) allowed() []audit.Rule {
	rules := []audit.Rule{audit.Liveness}
	if !l.spare || l.part == datePart {
		rules = append(rules, audit.WrongHead) // a node that is late, or shows an old head, gets an old head signed
	}
	if !l.spare && l.to == allMembers {
		rules = append(rules, audit.WrongTarget, audit.WrongSource) // wrong votes that are not slashable
	}
	return rules
}

// teller tells one case's lie.
type teller struct {
	lie
	calm  []any // values that the field had in the calm run
	valid validValues

	mu       sync.Mutex
	told     bool
	lastTold float64 // in slots
}

func (teller *teller) rewriteFor(n *virtual.Network, reader victim, spare bool) rewrite {
	isVictim := reader == teller.to || teller.to == allMembers && reader != thePool
	var toldAt time.Time // by this node. All items of one answer's list are told in one moment
	return func(f field, truth any) any {
		if f != teller.field {
			return truth
		}
		valid := slices.Concat(teller.valid.note(f, truth), teller.calm)
		inTime := n.Now() < lieEnds && (teller.start == firstStart || n.Now() >= lieBegins)
		if !isVictim || spare != teller.spare || !inTime {
			return truth
		}
		teller.mu.Lock()
		defer teller.mu.Unlock()
		wrong := teller.how.spoil(f, truth, valid)
		if wrong == nil || teller.once && !toldAt.IsZero() && !toldAt.Equal(time.Now()) {
			return truth
		}
		toldAt = time.Now()
		teller.told = true
		teller.lastTold = n.Now()
		return wrong
	}
}
