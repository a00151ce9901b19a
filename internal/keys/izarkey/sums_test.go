package izarkey

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

func TestADamagedEntryIsNeverGivenOutAndAsksForRepair(t *testing.T) {
	c, dealt, table := deal()
	h := must(NewHolding(c, 0, dealt.Secrets[0], seed))
	tables := must(install(t, h, table))
	expect := func(when string, leaf uint32, isGiven, isWhole bool) {
		if _, _, err := tables.Leaf(&c, leaf); (err == nil) != isGiven || tables.Has(&c) != isWhole {
			t.Errorf("%s, leaf %d gives %v, and Has %v", when, leaf, err, tables.Has(&c))
		}
	}
	spoilt := slices.Clone(table)
	spoilt[3*txmss.EntrySize] ^= 1 // a salt, which the tree does not cover
	must(0, os.WriteFile(tables.TablePath(c.Key), spoilt, 0o600))
	expect("after the damage", 3, false, false)
	expect("after the damage", 4, true, false)

	must(0, errors.Join(os.Remove(tables.path(c.Key, "sums")), os.Remove(tables.path(c.Key, "suspect"))))
	expect("in a folder of v0.3.0", 4, true, true)
	if err := tables.Mend(h); !errors.Is(err, ErrOtherTable) {
		t.Errorf("the reading gives %v", err)
	}
	expect("once that is known to be damaged", 3, false, false)

	must(0, errors.Join(os.WriteFile(tables.TablePath(c.Key), table, 0o600), tables.Mend(h)))
	expect("after the repair", 3, true, true)
}
