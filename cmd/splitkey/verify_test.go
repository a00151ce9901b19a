package main

import (
	"errors"
	"io"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/released"
)

func TestVerifyGoesByWhatHasBecomeOfADepositsValidator(t *testing.T) {
	fixture, s := released.Unpack(t, released.Commits[1]), &shell{T: t}
	verifyAfter := func(change func(*poolstate.Validator)) error {
		file, err := clusterfile.Load(fixture.Path("pool", "cluster.json"))
		s.must(err)
		state, err := file.Fold()
		s.must(err)
		validators := state.InOrder()
		if change(validators[0]); validators[0].HasLeft() {
			file.Validators = file.Validators[1:]
		}
		state = poolstate.Unopened(file.Definition, file.Genesis, state.Terms, validators, nil)
		cmd := newCommand()
		cmd.SetOut(io.Discard)
		cmd.SetContext(t.Context())
		return verifyDeposits(cmd, file, state, fixture.Path("pool", "deposits", "1", "deposit_data.json"), map[deposit.Message]bool{})
	}
	s.must(verifyAfter(func(v *poolstate.Validator) { v.Freed = true }))
	if err := verifyAfter(func(v *poolstate.Validator) { v.Halted = true }); !errors.Is(err, poolstate.ErrHalted) {
		t.Errorf("a halted key's deposit gives %v", err)
	}
	if verifyAfter(func(v *poolstate.Validator) { v.GivenUp, v.Freed = true, true }) == nil {
		t.Error("the deposit of a key that was given up is called valid")
	}
}
