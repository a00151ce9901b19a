package coordinator

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// sendMemos waits until a block has each.
func (c *command) sendMemos(what string, memos ...logcopy.Memo) error {
	var calls []anchor.Call
	for _, memo := range memos {
		record, err := memo.Write(c.State().Lane, c.folder.HotKey())
		if err != nil {
			return err
		}
		calls = append(calls, record.Call())
	}
	return c.sender.Transact(c.ctx, what, calls...)
}

// mostAnnounced is how many moved operators a memo names. One that answers tells a folder of the others.
const mostAnnounced = 4

// announceMoves puts new addresses on the lane once over half of those that it has are stale. So a new folder finds the
// operators, and no few of them can make the pool pay.
func (c *command) announceMoves() error {
	logged := filter(c.Operators(), func(r manifest.OperatorRecord) bool { return c.State().Admitted(r.ID) })
	for i, record := range logged {
		logged[i] = c.State().Operators[record.ID]
	}
	if c.movedFrom(logged) == nil {
		return nil
	}
	if err := c.log.ReadAllMoves(); err != nil {
		return err
	}
	for i, record := range logged {
		logged[i] = c.log.Located(record)
	}
	moved := c.movedFrom(logged)
	if len(moved) == 0 {
		return nil
	}
	return c.sendMemos("operators' new addresses", logcopy.Memo{Moved: moved[:min(len(moved), mostAnnounced)]})
}

// movedFrom returns the present records of the operators that have new addresses, if most of some records' addresses are stale.
func (p *Pool) movedFrom(records []manifest.OperatorRecord) (moved []manifest.OperatorRecord) {
	isHidden := func(r manifest.OperatorRecord) bool { return len(r.Addresses()) == 0 }
	stale, sound := 0, 0
	for _, record := range records {
		present := p.switchboard.Latest(record)
		hasMoved := present.MovedAt > record.MovedAt
		if hasMoved {
			moved = append(moved, present)
		}
		if !isHidden(record) && hasMoved {
			stale++
		} else if !isHidden(record) {
			sound++
		}
	}
	if stale <= sound {
		return nil
	}
	return slices.DeleteFunc(moved, isHidden)
}

// learnMoves gives the address book the moves in the memos that were folded.
func (p *Pool) learnMoves() {
	for _, record := range p.State().Operators {
		p.switchboard.Note(p.log.Located(record))
	}
}
