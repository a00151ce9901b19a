package dealing

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// room is what our vault has left for one pool while one request is served.
type room struct {
	seats    *seatCounter
	old      *oldShares
	attempts map[attempt]int
	dealtBy  map[tbls.PublicKey][]manifest.Digest // the pools of each key's pending shares
}

// mostAttempts is how many pending shares of one validator, for one list of members, one hot key can make us keep. Until
// it expires, any of them may get its switch, so none makes way for another. A thief's do not count against the next hot
// key, nor against those that the guardian backs. Those that a faulty member has spoiled do not count against its replacement.
const mostAttempts = 8

type attempt struct {
	validatorID sharedb.ValidatorID
	hotKey      manifest.Key
	members     string
	isBacked    bool
}

func attemptOf(p *sharedb.PendingShare) attempt {
	return attempt{sharedb.IDOf(&p.Sharing), p.HotKey, fmt.Sprint(p.Members.IDs()), p.Backed}
}

func roomIn(c *sharedb.Contents, pool manifest.Digest) *room {
	r := &room{newSeatCounter(c), oldSharesOf(c, pool), map[attempt]int{}, map[tbls.PublicKey][]manifest.Digest{}}
	for _, p := range c.Pending {
		r.attempts[attemptOf(&p)]++
		r.dealtBy[p.PublicKey] = append(r.dealtBy[p.PublicKey], p.Pool)
	}
	return r
}

// reserve takes the room for one more pending share.
func (r *room) reserve(p *sharedb.PendingShare) error {
	for _, pool := range r.dealtBy[p.PublicKey] {
		if p.Generation == 0 && pool != p.Pool {
			return errors.New("another pool has dealt us a share of this key: stop the key there, " +
				"and wait until that is final or that share has expired; or discard this import and name other members")
		}
	}
	name := attemptOf(p)
	if r.attempts[name] >= mostAttempts {
		return fmt.Errorf("we keep %d shares of it whose switches have yet to expire: wait for that, "+
			"or name a new hot key with `splitkey pool hot-key`", mostAttempts)
	}
	if err := r.seats.reserve(name.validatorID); err != nil {
		return err
	}
	if err := r.old.reserve(&p.Sharing); err != nil {
		return err
	}
	r.attempts[name]++
	return nil
}

// seatCounter counts our seats against our capacity while one request is served.
type seatCounter struct {
	capacity int
	taken    map[sharedb.ValidatorID]bool
	outgoing int
	unstaked map[manifest.Digest][]tbls.PublicKey // see Contents.LeftUnstaked
}

func newSeatCounter(c *sharedb.Contents) *seatCounter {
	return &seatCounter{c.Record.Capacity, c.Taken(), c.Outgoing(), c.LeftUnstaked()}
}

// reserve takes a seat for a validator, unless that validator has one already.
func (seats *seatCounter) reserve(validatorID sharedb.ValidatorID) error {
	if !seats.taken[validatorID] && len(seats.taken) >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up", seats.capacity)
	}
	// A rebalance gives a full operator new seats before the old shares are erased. So those have as much room again.
	if !seats.taken[validatorID] && (len(seats.taken)+seats.outgoing)/2 >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up, since we still hold the shares of %d that have "+
			"moved on: have their new members run, or replace those", seats.capacity, seats.outgoing)
	}
	if left := len(seats.unstaked[validatorID.Pool]); !seats.taken[validatorID] && left/sharedb.MostLeftUnstaked >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up for this pool, which has moved %d away from us that "+
			"the chain shows no stake for: deposit those, or have us raise the capacity", seats.capacity, left)
	}
	seats.taken[validatorID] = true
	return nil
}

// sharesInASeat is how many shares of one validator, certified or pending, its seat pays for. One member that proves no
// share keeps all old ones from being erased, however often the validator is reshared.
const sharesInASeat = 16 + mostAttempts

// oldShares counts one pool's shares while one request is served. Those beyond the seats may be as many as our capacity.
type oldShares struct {
	capacity int
	held     map[manifest.Digest]int // by validator id
	beyond   int
}

func oldSharesOf(c *sharedb.Contents, pool manifest.Digest) *oldShares {
	old := &oldShares{capacity: c.Record.Capacity, held: map[manifest.Digest]int{}}
	for _, v := range c.Validators.Scan {
		for i := range v.Generations {
			if held := &v.Generations[i]; held.Pool == pool && held.Share != nil {
				old.count(held.ValidatorID)
			}
		}
	}
	for _, p := range c.Pending {
		if p.Pool == pool {
			old.count(p.ValidatorID)
		}
	}
	return old
}

func (old *oldShares) count(validatorID manifest.Digest) {
	if old.held[validatorID]++; old.held[validatorID] > sharesInASeat {
		old.beyond++
	}
}

// reserve takes the room for one more share of a validator.
func (old *oldShares) reserve(s *manifest.Sharing) error {
	if held := old.held[s.ValidatorID]; held >= sharesInASeat && old.beyond >= old.capacity {
		return fmt.Errorf("we still hold %d shares of it, since some member never proves its own: have us raise our "+
			"capacity of %d (`splitkey record --capacity`), and then reshare it among members that all run", held, old.capacity)
	}
	old.count(s.ValidatorID)
	return nil
}
