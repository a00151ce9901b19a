package keymanager

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// sharesInASeat is how many shares of one validator, certified or pending, its seat pays for. One member that proves no
// share keeps all old ones from being erased, however often the validator is reshared.
const sharesInASeat = 16 + mostAttempts

// oldShares counts one pool's shares while one request is served. Those beyond the seats may be as many as our capacity.
type oldShares struct {
	capacity int
	held     map[manifest.Digest]int // by ticket
	beyond   int
}

func oldSharesOf(c *sharedb.Contents, pool manifest.Digest) *oldShares {
	old := &oldShares{capacity: c.Record.Capacity, held: map[manifest.Digest]int{}}
	for _, v := range c.Validators {
		for i := range v.Generations {
			if held := &v.Generations[i]; held.Pool == pool && held.Share != nil {
				old.count(held.Ticket)
			}
		}
	}
	for _, p := range c.Pending {
		if p.Pool == pool {
			old.count(p.Ticket)
		}
	}
	return old
}

func (old *oldShares) count(ticket manifest.Digest) {
	if old.held[ticket]++; old.held[ticket] > sharesInASeat {
		old.beyond++
	}
}

// reserve takes the room for one more share of a validator.
func (old *oldShares) reserve(s *manifest.Sharing) error {
	if held := old.held[s.Ticket]; held >= sharesInASeat && old.beyond >= old.capacity {
		return fmt.Errorf("we still hold %d shares of it, since some member never proves its own: have us raise our "+
			"capacity of %d (`splitkey record --capacity`), and then reshare it among members that all run", held, old.capacity)
	}
	old.count(s.Ticket)
	return nil
}
