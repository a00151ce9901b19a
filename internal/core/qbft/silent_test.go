package qbft_test

import "testing"

func TestASplitIsLeftForTheRoundAfterASilentLeaders(t *testing.T) {
	c := newCast(t, 4).leaderless()
	m := c.actor(3).offers("a").hears(c.prepares(1, "b", 0)...).says("PREPARE(1, a)")
	m.NoteSilent(1)
	m.hears(c.prepares(1, "c", 2)...).says("ROUND-CHANGE(3; voted a in 1)")

	// A member that has voted since is alive.
	m = c.actor(3).offers("a").hears(c.prepares(1, "b", 0)...).says("PREPARE(1, a)")
	m.NoteSilent(1)
	m.hears(c.prepares(1, "c", 1)...).says("ROUND-CHANGE(2; voted a in 1)")
}
