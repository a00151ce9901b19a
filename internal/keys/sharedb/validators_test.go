package sharedb

import (
	"maps"
	mathrand "math/rand/v2"
	"reflect"
	"runtime"
	"testing"
	"weak"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// drawValidator zeroes some fields of a filled one, so that it may differ from the last in any field, also in a later build's.
func drawValidator(filled ValidatorShares, key tbls.PublicKey, random *mathrand.Rand) ValidatorShares {
	v, held := filled, filled.Generations[0]
	oneIn := []int{1, 2, 10, 1000}[random.IntN(4)]
	var thin func(reflect.Value)
	thin = func(of reflect.Value) {
		for field, value := range of.Fields() {
			if field.Anonymous {
				thin(value)
			} else if random.IntN(oneIn) == 0 {
				value.SetZero()
			}
		}
	}
	thin(reflect.ValueOf(&v).Elem())
	thin(reflect.ValueOf(&held).Elem())
	if random.IntN(10) > 0 {
		held.PublicKey = key
	}
	v.Generations = []CertifiedShare{held, held}[:1+random.IntN(10)/9]
	return v
}

func expectTable(t *testing.T, table *Validators, want map[tbls.PublicKey]ValidatorShares) {
	t.Helper()
	seen := 0
	for key, v := range table.Scan {
		if seen++; !reflect.DeepEqual(v, want[key]) || !reflect.DeepEqual(table.Get(key), v) || !table.Has(key) ||
			(&Contents{Validators: *table}).IzarKey(key) != v.Izar {
			t.Fatalf("got %+v, want %+v", v, want[key])
		}
	}
	if seen != len(want) || table.Len() != len(want) || !reflect.DeepEqual(maps.Collect(table.All), want) {
		t.Fatalf("the table counts %d and yields %d validators, want %d", table.Len(), seen, len(want))
	}
}

func TestTheTableIsAMapWhoseEarlierStatesNeverChange(t *testing.T) {
	random, filled := mathrand.New(mathrand.NewPCG(1, 0)), samples.Fill[ValidatorShares]()
	filled.Generations = []CertifiedShare{samples.Fill[CertifiedShare]()}
	table, want := new(Validators), map[tbls.PublicKey]ValidatorShares{}
	for _, step := range [][2]int{{5, 0}, {100, 9}, {400, 30}, {3, 3}, {0, 900}, {9, 0}, {0, 9000}, {200, 0}} {
		before, wanted := table, maps.Clone(want)
		table = new(table.clone())
		for range step[0] {
			key := keyOf(random.IntN(600))
			want[key] = drawValidator(filled, key, random)
			table.Set(key, want[key])
		}
		for range step[1] {
			key := keyOf(random.IntN(600))
			delete(want, key)
			table.Delete(key)
		}
		for range 2 {
			expectTable(t, table, want)
			different, gone := table.differenceFrom(before)
			wantDifferent, wantGone := compare(wanted, want)
			if expectTable(t, &different, wantDifferent); len(gone) != len(wantGone) {
				t.Fatalf("%d validators are gone, want %d", len(gone), len(wantGone))
			}
			table.settle()
		}
		expectTable(t, before, wanted)
	}
}

func likeValidators(t *testing.T, count int) *Contents {
	sample := sampleContents(t)
	c := NewContents(sample.Identity, sample.Record)
	for number := range count {
		held := CertifiedShare{Share: newShare(), FirstEpoch: duty.Epoch(number % 3)}
		held.PublicKey = keyOf(number)
		c.Validators.Set(held.PublicKey, ValidatorShares{Generations: []CertifiedShare{held}, Index: duty.ValidatorIndex(number)})
	}
	return c
}

func TestLikeValidatorsShareAPatternAndAScanMakesNoGarbage(t *testing.T) {
	fs := memdisk.New()
	must(Create(fs, password, vault.Light, likeValidators(t, 600)))
	c, patterns := must(Open(fs, password)).Contents(), map[*ValidatorShares]bool{}
	for key := range c.Validators.Keys {
		patterns[c.Validators.row(&key).pattern] = true
	}
	if allocations := testing.AllocsPerRun(1, func() { c.Count() }); len(patterns) != 3 || allocations > 9 {
		t.Errorf("600 validators have %d patterns, and a scan allocates %v times", len(patterns), allocations)
	}
}

func TestTheTableKeepsNoErasedShareInMemory(t *testing.T) {
	db := must(Create(memdisk.New(), password, vault.Light, likeValidators(t, 300)))
	first, second := weak.Make(db.Contents().Validators.Get(keyOf(0)).Newest().Share), weak.Make(db.Contents().Validators.Get(keyOf(1)).Newest().Share)
	must(0, update(db, func(c *Contents) {
		c.Validators.Delete(keyOf(0))
		c.Change(keyOf(1), func(v *ValidatorShares) { v.Newest().Share = nil })
	}))
	if runtime.GC(); first.Value() != nil || second.Value() != nil || db.Count().Validators != 298 {
		t.Error("an erased share is still held")
	}
}
