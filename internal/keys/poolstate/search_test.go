package poolstate_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// A reorg or a stranger can land any records that were ever sealed, in any order, any number of times, and at any later
// time. These tests search all such lanes over the real fold.

// counted has the time at which each record has counted, by name.
type counted map[string]time.Time

func (c counted) has(name string) bool { return !c[name].IsZero() }

// searchLanes lands each record after each state, and lets some waits pass. It calls check whenever a record has
// counted, with the records that had counted before it. Each record must count in some lane.
func searchLanes(
	t *testing.T, start pool, records map[string]anchor.Append, waits int, wait time.Duration,
	check func(name string, earlier counted, before *State, after *testpool.Pool) error,
) {
	type visit struct {
		*testpool.Pool
		counted counted
		trace   []string
	}
	names := slices.Sorted(maps.Keys(records))
	end := start.Now.Add(time.Duration(waits) * wait)
	seen, useful := map[string]bool{}, map[string]bool{}
	for todo := []visit{{start.Pool, counted{}, nil}}; len(todo) > 0; todo = todo[1:] {
		from := todo[0]
		content := essence(from.State)
		key := fmt.Sprint(from.Now, content, slices.Sorted(maps.Keys(from.counted)))
		if seen[key] {
			continue
		}
		seen[key] = true
		if from.Now.Before(end) {
			later := visit{from.Fork(), from.counted, append(slices.Clip(from.trace), "time passes")}
			later.Wait(wait)
			todo = append(todo, later)
		}
		for _, name := range names {
			next := visit{from.Fork(), maps.Clone(from.counted), append(slices.Clip(from.trace), name)}
			if next.Land(records[name]) != nil {
				continue
			}
			if err := check(name, from.counted, from.State, next.Pool); err != nil || from.counted.has(name) {
				t.Fatalf("after %q: it has counted twice, or: %v", next.trace, err)
			}
			next.counted[name], useful[name] = next.Now, true
			todo = append(todo, next)
		}
		if essence(from.State) != content {
			t.Fatalf("after %q: a record has changed an earlier state", from.trace)
		}
	}
	if len(useful) < len(records) {
		t.Errorf("only these have ever counted: %v", useful)
	}
	t.Logf("%d states", len(seen))
}

func TestNoOrderOfRecordsGivesAGenerationToOthersThanItsHolders(t *testing.T) {
	start := newRuled(t, 4)
	records := map[string]anchor.Append{}
	sharings := map[manifest.Digest]*manifest.Sharing{}
	open := func(p pool, name string, entry Entry) {
		records[name] = p.Seal(p.HotKey, entry)
		p.lands(records[name], nil)
		dealt := p.Deal(theID, theSecret)
		sharings[dealt.Digest()] = &dealt.Sharing
		records["the switch for "+name] = p.Seal(p.HotKey, p.Switches(dealt))
	}
	ordered, mended := start.fork(), start.fork()
	open(ordered, "a move", Entry{Mandate: ordered.Mandate(reshare(1, otherFour))})
	open(ordered, "another move", Entry{Mandate: ordered.Mandate(reshare(1, ids{5, 6, 7, 8}))})
	ordered.lands(records["the switch for another move"], nil)
	open(ordered, "a stop", Entry{Mandate: ordered.Mandate(Order{Stop: move(2, nil)})})
	open(mended, "a replacement", mended.Replacement(4, 10, theID))
	open(mended, "another mending", mended.Replacement(4, 11, theID))
	records["the end of replacements"] = start.Seal(start.HotKey, closeReplacements)
	hotKey := start.Mandate(start.State.NewHotKey(manifest.Key{1}, start.Now))
	records["a hot key"] = start.Seal(testpool.GuardianKey, Entry{Mandate: hotKey})

	expiry := start.State.Expiry(start.Now)
	searchLanes(t, start, records, 2, 8*testpool.Epoch, func(name string, earlier counted, before *State, after *testpool.Pool) error {
		old, v := before.Validator(theID), after.State.Validator(theID)
		newest, isNew := v.Newest(), len(v.Generations) > len(old.Generations)
		switch {
		case name != "a hot key" && (earlier.has("a hot key") || after.State.EpochAt(after.Now) > expiry):
			return errors.New("a replaced hot key's record counts, or an expired one")
		case v.Generations[len(old.Generations)-1].Sharing != old.Newest().Sharing || isNew && old.Stopped():
			return errors.New("a switch is undone")
		case isNew && !after.State.Mandates(sharings[newest.Sharing]):
			return fmt.Errorf("the members %v hold nothing", newest.Members)
		case old.Open != nil && !old.Open.ByRule() && v.Open.ByRule():
			return errors.New("a replacement has replaced a mandate's move")
		}
		return nil
	})
}

func TestNoOrderOfRecordsEscapesTheDelayOrACancellation(t *testing.T) {
	const delay = 2 * testpool.Epoch
	start := newPool(t, func(d *manifest.PoolDefinition) { d.Delay, d.Operators = delay, d.Operators[:4] })
	records := map[string]anchor.Append{}
	chain := start.fork()
	for _, order := range []struct {
		name string
		Order
	}{{"no delay", Order{Delay: new(time.Duration(0))}}, {"a guardian", Order{Guardian: guardianOf("heir")}}} {
		digest := chain.orders(order.Order, nil)
		records[order.name] = chain.Sent()[len(chain.Records)-1]
		records["confirm "+order.name] = start.Seal(start.HotKey, Entry{Confirm: &digest})
		records["cancel "+order.name] = start.Seal(testpool.GuardianKey, Entry{Mandate: start.Mandate(Order{Cancel: digests{digest}})})
	}
	searchLanes(t, start, records, 4, testpool.Epoch, func(name string, earlier counted, before *State, after *testpool.Pool) error {
		for order, holds := range map[string]bool{
			"no delay":   after.State.Delay != before.Delay,
			"a guardian": after.State.Guardian.Keys[0] != before.Guardian.Keys[0],
		} {
			// A mandate that lands once the delay is gone need not wait.
			unhindered := earlier.has("confirm no delay") && !earlier[order].Before(earlier["confirm no delay"])
			early := after.Now.Before(earlier[order].Add(delay)) && !unhindered
			if holds && (!earlier.has(order) || early || earlier.has("cancel "+order) || earlier.has("confirm a guardian")) {
				return fmt.Errorf("%s holds by %s", order, name)
			}
		}
		return nil
	})
}
