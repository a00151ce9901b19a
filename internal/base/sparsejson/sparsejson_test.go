package sparsejson

import (
	"strings"
	"testing"
)

func TestOnlyTheDensestTextsAreRefused(t *testing.T) {
	for _, c := range []struct {
		item     string
		count    int
		shortest Items
		refused  bool
	}{
		{`{"slot":"1"},`, 100_000, Objects, false},
		{`{"index":"1","is_live":true},`, 100_000, Objects, false},
		{`"1",`, 512, Objects, false},
		{`null,`, 100_000, Objects, true},
		{`"1",`, 100_000, Strings, false},
		{`0,`, 100_000, Strings, true},
	} {
		if err := Check([]byte(strings.Repeat(c.item, c.count)), c.shortest); (err != nil) != c.refused {
			t.Errorf("%d times %s: got the error %v", c.count, c.item, err)
		}
	}
}
