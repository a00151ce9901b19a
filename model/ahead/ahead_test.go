// Package ahead searches whether a vote's record is on the disk when its partial leaves, if it may have been written early.
//
// There is one record. Any commit may stage it ahead, may append or rewrite the log, and may fail. The signer records the
// vote, and releases its partial once a commit that it began afterwards has succeeded. Other commits run in between.
package ahead

import (
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

// rules are the product's when all fields are false.
type rules struct {
	outlastsRewrite bool // a rewrite of the log does not forget what went ahead
	trustsFailedLog bool // a commit appends to a log whose last write has failed
	signsAtOnce     bool // the signer makes no commit for a record that has gone ahead
}

type state struct {
	inTable, staged, ahead, durable bool
	logFailed                       bool

	writing, rewriting, carries bool // the commit that is under way, and whether it has the record
	signers                     bool // that commit is the signer's
	released                    bool
}

func (r rules) steps(s state, next func(string, state)) {
	if to := s; !s.inTable && !s.ahead {
		to.staged, to.ahead = true, true
		next("the record is staged ahead", to)
	}
	if to := s; !s.inTable {
		to.inTable, to.staged, to.released = true, s.staged || !s.ahead, s.ahead && r.signsAtOnce
		next("the vote is recorded", to)
	}
	if s.writing {
		r.endCommit(s, next)
		return
	}
	for _, signers := range []bool{false, s.inTable} {
		to := s
		to.writing, to.signers, to.staged, to.carries = true, signers, false, s.staged
		if !s.logFailed || r.trustsFailedLog {
			next("a commit appends", to)
		}
		to.rewriting, to.carries, to.ahead = true, s.inTable, s.ahead && r.outlastsRewrite
		next("a commit rewrites", to)
	}
}

func (rules) endCommit(s state, next func(string, state)) {
	to := s
	to.writing, to.rewriting, to.carries, to.signers, to.logFailed = false, false, false, false, true
	next("it fails", to)
	to.logFailed, to.durable, to.released = false, s.carries || s.durable && !s.rewriting, s.released || s.signers
	next("it succeeds", to)
}

func TestNoPartialLeavesBeforeItsRecordIsDurable(t *testing.T) {
	if _, run := search.All(state{}, rules{}.steps, func(s state) bool { return s.released }); run == "" {
		t.Error("no partial ever leaves")
	}
	for _, r := range []rules{{}, {outlastsRewrite: true}, {trustsFailedLog: true}, {signsAtOnce: true}} {
		if _, run := search.All(state{}, r.steps, func(s state) bool { return s.released && !s.durable }); (run == "") != (r == rules{}) {
			t.Errorf("%+v: a run that breaks the promise is %q", r, run)
		}
	}
}
