package machine

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// Owner names the processes that share a reservation of cores.
type Owner uint32

// Nobody is the owner for which nothing is ever reserved.
const Nobody Owner = 0

// cores is who may run where.
type cores struct {
	shared   []int
	reserved map[Owner][]int
	divided  bool // whether anything was ever reserved
}

func newCores() cores { return cores{shared: allowedCores(), reserved: map[Owner][]int{}} }

func (c *cores) of(owner Owner) []int {
	if own := c.reserved[owner]; len(own) > 0 {
		return own
	}
	return c.shared
}

// CanReserve returns why this machine cannot set n cores aside.
func CanReserve(n int) error {
	switch have := len(allowedCores()); {
	case n == 0:
		return nil
	case have == 0:
		return errors.New("pin works on Linux only")
	case n >= have:
		return fmt.Errorf("pin needs %d cores and one more for all other processes, but this machine offers %d", n, have)
	}
	return nil
}

// Reserve gives each of these owners so many cores, and keeps the rest of the group and this
// process off them. It replaces all earlier reservations, but moves none that stays the same.
func (g *Group) Reserve(want map[Owner]int) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := &g.cores
	c.divided = true
	for owner, own := range c.reserved {
		if len(own) != want[owner] {
			c.shared = slices.Concat(c.shared, own)
			delete(c.reserved, owner)
		}
	}
	for owner, n := range want {
		if c.reserved[owner] != nil {
			continue
		}
		left := len(c.shared) - n
		if left < 1 {
			return fmt.Errorf("cannot reserve %d cores: only %d are free", n, len(c.shared))
		}
		c.shared, c.reserved[owner] = c.shared[:left], c.shared[left:]
	}
	err := errors.Join(confine(os.Getpid(), c.shared), confine(g.leader.Process.Pid, c.shared))
	for p := range g.live {
		err = errors.Join(err, confine(p.PID(), c.of(p.owner)))
		if p.HasChild() {
			err = errors.Join(err, confine(p.child.Load().Pid, c.of(p.owner)))
		}
	}
	return err
}
