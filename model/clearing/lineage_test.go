package clearing

import (
	"fmt"
	"strings"
	"testing"
)

// walks is how many walks the rules must survive, and a control may.
const walks = 100_000

func TestLineage(t *testing.T) {
	for name, l := range map[string]lineage{
		"the rules":                  {},
		"rule 1 noClearing":          {noClearing: true},
		"rule 1 lateShareCleared":    {lateShareCleared: true},
		"rule 2 onlyLastDealing":     {onlyLastDealing: true},
		"rule 2 onlyLastGeneration":  {onlyLastGeneration: true},
		"rule 2 anyGenerationsPlan":  {anyGenerationsPlan: true},
		"rule 2 takeoverIgnored":     {takeoverIgnored: true},
		"rule 2 dealingEndsTakeover": {dealingEndsTakeover: true},
		"rule 3 fewFellows":          {fewFellows: true},
		"poolVouchClears":            {poolVouchClears: true},
		"vouchForStoreAlone":         {vouchForStoreAlone: true},
	} {
		for f := 1; f <= 2; f++ {
			t.Run(fmt.Sprintf("%s, f=%d", name, f), func(t *testing.T) {
				t.Parallel()
				isControl := l != lineage{}
				l := l
				l.f = f
				var signing [generations]int
				for seed := range uint64(walks) {
					w, overlap := l.run(seed, false)
					for g, epoch := range w.signedIn {
						signing[g] += count(epoch != 0)
					}
					if !overlap {
						continue
					}
					w, _ = l.run(seed, true)
					t.Logf("walk %d breaks %s:\n%s", seed, noOverlap, strings.Join(w.story, "\n"))
					if !isControl {
						t.Fail()
					}
					return
				}
				t.Logf("%s holds in %d walks. Each generation has signed in so many: %v", noOverlap, walks, signing)
				if isControl || signing[2] == 0 {
					t.Error("wanted an overlap from a control, and a third generation that signs from the rules")
				}
			})
		}
	}
}
