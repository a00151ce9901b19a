// Package repair checks a protocol that the product does not have: 2f+1 holders compute the share of a member that has
// missed its dealing. It was the last lead of journal/bugs/M25.md. Run `go test -v`.
//
// Each helper sends that member its own share, weighted for the set of helpers, plus a mask for each other helper.
// Each mask is added by one of its pair and subtracted by the other, so only the sum shows. All of that is linear.
// So what a thief knows of the key's polynomial is a rank, which we count in shares: f are harmless, f+1 can slash,
// and 2f+1 are the key. The thief also leads the sessions, as one with the hot key would, and runs every possible one.
package repair

import (
	"math/big"
	"math/bits"
	"testing"
)

const prime = 1_000_003

// protocol has members 0 to 3f, of which the first f lie.
type protocol struct {
	f       int
	askers  []int // the members in whose names the thief asks for help
	unbound bool  // a pair's mask is the same in every set of helpers
}

func (p protocol) size() int      { return 3*p.f + 1 }
func (p protocol) threshold() int { return 2*p.f + 1 }

// unknown is a mask, or else a coefficient of the key's polynomial.
type unknown struct {
	isMask                   bool
	power                    int
	asker, helpers, low, top int
}

// form is a value that the thief has seen, as a sum of unknowns.
type form map[unknown]int

func reduced(a int) int { return (a%prime + prime) % prime }

func inverse(a int) int {
	return int(new(big.Int).ModInverse(big.NewInt(int64(reduced(a))), big.NewInt(prime)).Int64())
}

func (p protocol) share(member, weight int) form {
	value := form{}
	for power := range p.threshold() {
		value[unknown{power: power}] = weight
		weight = reduced(weight * (member + 1))
	}
	return value
}

// help is what one of a set of helpers sends. It leaves out the masks that the liars know.
func (p protocol) help(asker, helpers, helper int) form {
	weight, masks := 1, form{}
	for other := range p.size() {
		if other == helper || helpers&(1<<other) == 0 {
			continue
		}
		weight = reduced(weight * reduced(asker-other) % prime * inverse(helper-other))
		mask := unknown{isMask: true, asker: asker, helpers: helpers, low: min(helper, other), top: max(helper, other)}
		if p.unbound {
			mask.helpers = 0
		}
		if other >= p.f && other < helper {
			masks[mask] = 1
		} else if other >= p.f {
			masks[mask] = prime - 1
		}
	}
	for coefficient, factor := range p.share(helper, weight) {
		masks[coefficient] = factor
	}
	return masks
}

// sharesKnown returns how many shares' worth the thief learns: the rank of all that it sees, less what the masks take.
func (p protocol) sharesKnown() int {
	var seen []form
	for liar := range p.f {
		seen = append(seen, p.share(liar, 1))
	}
	for _, asker := range p.askers {
		for helpers := range 1 << p.size() {
			if bits.OnesCount(uint(helpers)) != p.threshold() || helpers&(1<<asker) != 0 {
				continue
			}
			for helper := p.f; helper < p.size(); helper++ {
				if helpers&(1<<helper) != 0 {
					seen = append(seen, p.help(asker, helpers, helper))
				}
			}
		}
	}
	return rank(seen, func(unknown) bool { return true }) - rank(seen, func(u unknown) bool { return u.isMask })
}

// rank is Gauss's elimination, over some of the unknowns.
func rank(forms []form, counts func(unknown) bool) int {
	var pivots []unknown
	var basis []form
	for _, original := range forms {
		row := form{}
		for u, factor := range original {
			if counts(u) {
				row[u] = factor
			}
		}
		for i, pivot := range pivots {
			times := row[pivot] * inverse(basis[i][pivot]) % prime
			for u, factor := range basis[i] {
				row[u] = reduced(row[u] - times*factor)
			}
		}
		for u, factor := range row {
			if factor != 0 {
				pivots, basis = append(pivots, u), append(basis, row)
				break
			}
		}
	}
	return len(basis)
}

func TestWhatAThiefLearnsByARepair(t *testing.T) {
	const f, away = 2, 6
	for _, c := range []struct {
		name  string
		model protocol
		want  int
	}{
		{"today", protocol{}, f},
		{"a liar asks for its own share", protocol{askers: []int{0}}, f},
		{"and the masks are not bound to the set of helpers", protocol{askers: []int{0}, unbound: true}, 2*f + 1},
		{"the thief has an old disk of the member that was away", protocol{askers: []int{away}}, f + 1},
		{"any member may ask, and the thief has old disks of f+1", protocol{askers: []int{4, 5, away}}, 2*f + 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.model.f = f
			if got := c.model.sharesKnown(); got != c.want {
				t.Errorf("the thief has %d shares' worth, want %d", got, c.want)
			}
		})
	}
}
