package cluster

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var network = duty.Network{GenesisValidatorsRoot: duty.Root{1}, GenesisForkVersion: duty.Version{2}}

// parts gives nine operators, of which the last has no seat, and three validators, two on the same set.
func parts() (operators []Operator, validators []Validator) {
	for id := byte(9); id > 0; id-- {
		operators = append(operators, Operator{OperatorID(id), "127.0.0.1:9000", bytes.Repeat([]byte{id}, 32)})
	}
	for i, members := range [][]OperatorID{{4, 2, 3, 1}, {2, 3, 4, 5, 6, 7, 8}, {1, 2, 3, 4}} {
		v := Validator{Index: duty.ValidatorIndex(30 - 10*i), PublicKey: tbls.PublicKey{1, byte(i)}, Policies: []duty.PolicyChange{{Policy: duty.Policy{FeeRecipient: duty.Address{3}}}}, Operators: members}
		for _, id := range members {
			v.Shares = append(v.Shares, tbls.PublicKey{2, byte(i), byte(id)})
		}
		validators = append(validators, v)
	}
	return operators, validators
}

func example(t *testing.T) *Cluster {
	t.Helper()
	operators, validators := parts()
	c, err := New(network, operators, validators)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestValidatorsOnOneSetShareACommittee(t *testing.T) {
	c := example(t)
	four, seven := c.Validator(30).Committee(), c.Validator(20).Committee()
	if !slices.Equal(c.Committees(), []*Committee{four, seven}) || c.Committee(seven.ID) != seven ||
		!slices.Equal(four.Validators, []*Validator{c.Validator(10), c.Validator(30)}) {
		t.Errorf("committees: %v", c.Committees())
	}
	got := []int{four.F(), four.Threshold(), seven.F(), seven.Threshold(), four.Position(4), four.Position(5), c.Validator(30).X(4), c.Validator(30).X(5)}
	if want := []int{1, 3, 2, 5, 3, -1, 1, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if c.Operator(7).ID != 7 || c.Operator(10) != nil || c.Validator(15) != nil || c.Committee(CommitteeID{}) != nil || c.For(10) != nil {
		t.Error("a lookup found the wrong thing")
	}
}

func TestForKeepsOnlyWhatAnOperatorNeeds(t *testing.T) {
	c := example(t)
	for id, want := range map[OperatorID][3]int{1: {4, 2, 1}, 2: {8, 3, 2}, 8: {7, 1, 1}, 9: {1, 0, 0}} {
		own := c.For(id)
		if got := [3]int{len(own.Operators()), len(own.Validators()), len(own.Committees())}; got != want || own.Operator(id) == nil || own.Network != network {
			t.Errorf("operator %d has %v operators, validators and committees, want %v", id, got, want)
		}
		for _, v := range own.Validators() {
			if v.Committee() != own.Committee(c.Validator(v.Index).Committee().ID) {
				t.Errorf("operator %d: validator %d is in another committee", id, v.Index)
			}
		}
	}
	if fresh := example(t); !reflect.DeepEqual(c, fresh) {
		t.Error("For changed the cluster")
	}
}

func TestBadClustersAreRefused(t *testing.T) {
	for want, spoil := range map[string]func([]Operator, []Validator){
		"no id":                        func(o []Operator, _ []Validator) { o[0].ID = 0 },
		"operator 1 is listed twice":   func(o []Operator, _ []Validator) { o[0].ID = 1 },
		"not host:port":                func(o []Operator, _ []Validator) { o[0].Address = "localhost" },
		"an identity has 32 bytes":     func(o []Operator, _ []Validator) { o[0].Identity = nil },
		"same identity":                func(o []Operator, _ []Validator) { o[0].Identity = o[5].Identity },
		"validator 10 is listed twice": func(_ []Operator, v []Validator) { v[0].Index = 10 },
		"same public key":              func(_ []Operator, v []Validator) { v[0].PublicKey = v[2].PublicKey },
		"no public key":                func(_ []Operator, v []Validator) { v[0].PublicKey = tbls.PublicKey{} },
		"it has 5 operators":           func(_ []Operator, v []Validator) { v[1].Operators = v[1].Operators[:5] },
		"3 share keys":                 func(_ []Operator, v []Validator) { v[0].Shares = v[0].Shares[:3] },
		"77 is not in the cluster":     func(_ []Operator, v []Validator) { v[0].Operators[1] = 77 },
		"4 has two seats":              func(_ []Operator, v []Validator) { v[0].Operators[1] = 4 },
		"the whole key":                func(_ []Operator, v []Validator) { v[0].Shares[1] = v[0].PublicKey },
	} {
		operators, validators := parts()
		spoil(operators, validators)
		if _, err := New(network, operators, validators); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCollidingCommitteesAreRefused(t *testing.T) {
	c := example(t)
	c.Validator(30).committee = c.Validator(20).committee // as a collision would leave it
	if _, err := c.checkValidators(); err == nil || !strings.Contains(err.Error(), "same committee id") {
		t.Errorf("got %v", err)
	}
}
