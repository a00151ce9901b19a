package requests

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

// This file says how long ceremonies take, and which committees a plan prefers for that.

// What a leaf takes of each member: journal/decisions/ceremony-speed.md.
const (
	leafBytes     = 1.092e6
	leafProcessor = 7 * time.Millisecond
	batchTrips    = 40
	// longestTrip and the least rate keep an operator's word from overflowing a sum.
	longestTrip, leastBytesPerSecond = 10 * time.Second, 10_000
)

// Speeds is what each operator has measured. One that is missing counts as the median of the others.
type Speeds map[cluster.OperatorID]keyapi.Speed

// leafTime returns the seconds for which a leaf keeps an operator's uplink or its processors busy.
func leafTime(s keyapi.Speed) float64 {
	return max(leafBytes/float64(max(s.BytesPerSecond, leastBytesPerSecond)), leafProcessor.Seconds()*100/float64(max(s.ProcessorPercent, 1)))
}

// of returns a look-up that has every operator. There must be some speeds.
func (s Speeds) of() func(cluster.OperatorID) keyapi.Speed {
	sorted := slices.SortedFunc(maps.Values(s), func(a, b keyapi.Speed) int {
		return cmp.Or(cmp.Compare(leafTime(a), leafTime(b)), cmp.Compare(a.RoundTrip, b.RoundTrip))
	})
	return func(id cluster.OperatorID) keyapi.Speed {
		speed, isKnown := s[id]
		if !isKnown {
			speed = sorted[len(sorted)/2]
		}
		speed.RoundTrip = min(max(speed.RoundTrip, time.Microsecond), longestTrip)
		return speed
	}
}

// Predict returns how long `pool izar create` takes over a plan's targets that have no key, and those of their members that
// have no speed. The time is zero if no operator has one.
func (s Speeds) Predict(p *Plan, leaves uint32) (_ time.Duration, unmeasured []cluster.OperatorID) {
	keys, unmeasured := map[cluster.OperatorID]int{}, []cluster.OperatorID{}
	keyless := slices.DeleteFunc(slices.Clone(p.Targets), func(t *Target) bool { return t.XMSS != nil })
	for _, t := range keyless {
		for _, id := range t.Members {
			if keys[id]++; keys[id] == 1 && s[id].BytesPerSecond == 0 {
				unmeasured = append(unmeasured, id)
			}
		}
	}
	if slices.Sort(unmeasured); len(s) == 0 {
		return 0, unmeasured
	}
	// An operator's ceremonies share its uplink, and only so many run at once. The pool copies one table after another.
	speedOf := s.of()
	first, last, lastCopy, copies := math.Inf(1), 0.0, 0.0, 0.0
	for _, t := range keyless {
		var alone, among, copying float64
		for i, id := range t.Members {
			speed := speedOf(id)
			waiting := batchTrips * speed.RoundTrip.Seconds() / ceremony.DeepLeaves
			turns := math.Ceil(float64(keys[id]) / izarkeys.AtOnce)
			alone, among = max(alone, leafTime(speed), waiting), max(among, float64(keys[id])*leafTime(speed), turns*waiting)
			if i == 0 { // whom the pool asks first
				copying = txmss.EntrySize / min(float64(max(speed.BytesPerSecond, leastBytesPerSecond)), background.StreamRoom/speed.RoundTrip.Seconds())
			}
		}
		if first, copies = min(first, alone), copies+copying; among > last {
			last, lastCopy = among, copying
		}
	}
	if len(keyless) == 0 {
		return 0, unmeasured
	}
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(max(last+lastCopy, first+copies)*float64(leaves), century) * float64(time.Second)), unmeasured
}

// pace is how a plan weighs the operators' speeds. The zero value is for a plan with none.
type pace struct {
	leafTimes map[cluster.OperatorID]float64 // in multiples of the quickest
	// mostKeys is one more than an even share. A speed is its operator's own word, and two members that collude learn a key.
	// So no claim may draw much of the stake.
	mostKeys int
}

func (s Speeds) pace(byHolder map[holder][]*Stake, capEther uint16, weight func(*Stake) uint64) (p pace) {
	if len(s) == 0 {
		return p
	}
	speedOf, keys, quickest := s.of(), 0, math.Inf(1)
	p.leafTimes = map[cluster.OperatorID]float64{}
	for _, stakes := range byHolder {
		var gwei uint64
		for _, stake := range stakes {
			gwei += weight(stake)
			for _, id := range stake.Members {
				p.leafTimes[id] = leafTime(speedOf(id))
				quickest = min(quickest, p.leafTimes[id])
			}
		}
		keys += int(math.Ceil(float64(gwei) / (float64(capEther) * deposit.GweiPerEther)))
	}
	for id := range p.leafTimes {
		p.leafTimes[id] /= quickest
	}
	p.mostKeys = int(math.Ceil(float64(keys*txmss.Members)/float64(max(len(p.leafTimes), 1)))) + 1
	return p
}

// burden is what one more key would cost a committee, in the order in which that counts.
type burden struct {
	overloaded int // members that have pace.mostKeys already
	doublings  int // of its time, over the quickest there is. Finer steps would follow the noise of the probes
	squares    int // of its members' keys
}

func (b burden) isLess(other burden) bool {
	return cmp.Or(b.overloaded-other.overloaded, b.doublings-other.doublings, b.squares-other.squares) < 0
}

func (p *planning) burdenOf(s *Stake) (b burden) {
	longest := 1.0
	for _, id := range s.Members {
		load := p.load[id]
		if b.squares += load * load; p.pace.leafTimes == nil {
			continue
		}
		if longest = max(longest, float64(load+1)*p.pace.leafTimes[id]); load >= p.pace.mostKeys {
			b.overloaded++
		}
	}
	b.doublings = math.Ilogb(longest)
	return b
}

// Fellows returns, for each member of a validator that could be a target, some others that it sits with.
func (c *Chain) Fellows() map[cluster.OperatorID][]cluster.OperatorID {
	fellows := map[cluster.OperatorID][]cluster.OperatorID{}
	for _, s := range c.Stakes {
		if len(s.Members) != txmss.Members || s.Silent > 0 {
			continue
		}
		for _, id := range s.Members {
			for _, other := range s.Members {
				if other != id && len(fellows[id]) < keyapi.MostProbed && !slices.Contains(fellows[id], other) {
					fellows[id] = append(fellows[id], other)
				}
			}
		}
	}
	return fellows
}
