package beacon

import (
	"cmp"
	"encoding/hex"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// FollowedValidator is a validator whose duties Follow reports.
type FollowedValidator struct {
	Index     duty.ValidatorIndex
	PublicKey tbls.PublicKey
	IzarKey   *xmss.PublicKey     // nil unless we hold its leanXMSS key
	Policies  []duty.PolicyChange // by epoch; the nodes are told their fee recipients
}

func (v FollowedValidator) equal(other FollowedValidator) bool {
	sameIzarKey := (v.IzarKey == nil) == (other.IzarKey == nil) // a validator never gets a second one
	return sameIzarKey && v.Index == other.Index && v.PublicKey == other.PublicKey && slices.Equal(v.Policies, other.Policies)
}

// Followed is the validators whose duties Follow reports. A large operator has most of them in memory already.
type Followed struct {
	// Listed has, in any order, each one with an IzarKey, and any others.
	Listed []FollowedValidator
	// Rest has the indices of all others, in order. Find returns one of those, and may be called anywhere.
	Rest []duty.ValidatorIndex
	Find func(duty.ValidatorIndex) FollowedValidator
}

// validatorSet never changes.
type validatorSet struct {
	validators []FollowedValidator   // by index
	indices    []duty.ValidatorIndex // in order: of those, and of the ones that lookUp has

	lookUp atomic.Pointer[finder] // or nil. It may be replaced by one that gives the same answers
}

type finder = func(duty.ValidatorIndex) FollowedValidator

// setOf returns a set that has no list of its own.
func setOf(indices []duty.ValidatorIndex, lookUp finder) *validatorSet {
	s := &validatorSet{indices: indices}
	s.lookUp.Store(&lookUp)
	return s
}

// newValidatorSet keeps only one of several validators with one index.
func newValidatorSet(validators []FollowedValidator) *validatorSet {
	sorted := slices.Clone(validators)
	slices.SortFunc(sorted, func(a, b FollowedValidator) int { return cmp.Compare(a.Index, b.Index) })
	sorted = slices.CompactFunc(sorted, func(a, b FollowedValidator) bool { return a.Index == b.Index })
	s := &validatorSet{validators: sorted, indices: make([]duty.ValidatorIndex, len(sorted))}
	for i, v := range sorted {
		s.indices[i] = v.Index
	}
	return s
}

// find returns the zero value for an index that is not in the set.
func (s *validatorSet) find(index duty.ValidatorIndex) FollowedValidator {
	at, found := sort.Find(len(s.validators), func(i int) int { return cmp.Compare(index, s.validators[i].Index) })
	if found {
		return s.validators[at]
	}
	if lookUp := s.lookUp.Load(); lookUp != nil {
		return (*lookUp)(index)
	}
	return FollowedValidator{}
}

// preparation returns the body of a request that names some validators' fee recipients, each for its own epoch.
// It goes out for every seat in every epoch, and encoding/json would take five times as long.
func (s *validatorSet) preparation(epochOf func(duty.ValidatorIndex) duty.Epoch, indices []duty.ValidatorIndex) []byte {
	body := append(make([]byte, 0, 96*len(indices)), '[')
	for i, index := range indices {
		if i > 0 {
			body = append(body, ',')
		}
		inForce, _ := duty.PolicyAt(s.find(index).Policies, epochOf(index))
		body = hex.AppendEncode(append(body, `{"fee_recipient":"0x`...), inForce.Policy.FeeRecipient[:])
		body = strconv.AppendUint(append(body, `","validator_index":"`...), uint64(index), 10)
		body = append(body, `"}`...)
	}
	return append(body, ']')
}

// changesIn reports whether any validator's policy changes at the start of an epoch.
func (s *validatorSet) changesIn(epoch duty.Epoch) bool {
	for _, index := range s.indices {
		if slices.ContainsFunc(s.find(index).Policies, func(change duty.PolicyChange) bool { return change.From == epoch }) {
			return true
		}
	}
	return false
}

// SetFollowed says whose duties Follow reports, before it starts or while it runs. It does not wait.
// After a change every list is fetched again, and until then the listener's lists stand.
func (c *Client) SetFollowed(followed Followed) {
	set, before := newValidatorSet(followed.Listed), c.validators.Load()
	if len(followed.Rest) > 0 {
		set.indices = append(set.indices, followed.Rest...)
		slices.Sort(set.indices)
		set.indices = slices.Compact(set.indices)
		set.lookUp.Store(&followed.Find)
	}
	differs := func(index duty.ValidatorIndex) bool { return !set.find(index).equal(before.find(index)) }
	if slices.Equal(set.indices, before.indices) && !slices.ContainsFunc(set.indices, differs) {
		before.lookUp.Store(new(set.find)) // or the memory behind the earlier one would stay
		return
	}
	c.validators.Store(set)
	wait.Signal(c.changed)
}
