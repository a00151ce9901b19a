package slashing

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestATableFindsEachValidatorAsItGrows(t *testing.T) {
	var table table
	keyOf := func(i int) tbls.PublicKey { return tbls.PublicKey{byte(i), 47: byte(i >> 8)} }
	for i := range 600 {
		if found := table.find(keyOf(i)); found != (entry{validator: keyOf(i)}) {
			t.Fatalf("a new validator has %+v", found)
		}
		for _, target := range []int{1, i + 2} {
			table.merge(entry{validator: keyOf(i), watermark: duty.Watermark{Target: duty.Epoch(target)}})
		}
		if i%97 == 0 {
			table.reserve(3 * i)
		}
		for k := range i + 1 {
			if found := table.find(keyOf(k)); found.watermark.Target != duty.Epoch(k+2) || table.entries[k] != found || len(table.entries) != i+1 {
				t.Fatalf("validator %d of %d has %+v", k, i+1, found)
			}
		}
	}
}
