package migration

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// ErrCannotHalt says that a key would sign on although the opening halts it.
var ErrCannotHalt = errors.New("the earlier release never reads a halt, and would sign on")

// checkHaltsHold fails if a member of a halted key answers with the earlier release, unless 2f+1 members have upgraded.
// A silent member holds nothing up, since silence is a reason to halt a key.
func (l *OldLog) checkHaltsHold(halted []uint32, gone []cluster.OperatorID) error {
	var awaited []cluster.OperatorID
	for _, v := range l.State.InOrder() {
		if !slices.Contains(halted, uint32(v.Position)) {
			continue
		}
		// The members before the last move sign until they have handed over.
		for _, g := range v.Generations[max(0, len(v.Generations)-2):] {
			awaited = cluster.Union(awaited, overFLack(g.Members, func(id cluster.OperatorID) bool { return l.Accounts[id].Upgraded }))
		}
	}
	awaited = slices.DeleteFunc(awaited, func(id cluster.OperatorID) bool {
		_, answers := l.Accounts[id]
		return !answers || slices.Contains(gone, id)
	})
	if len(awaited) > 0 {
		return fmt.Errorf("nothing was changed: %w. Have these members of the accepted keys upgrade, and run this command again: %s. "+
			"To go on without one, name it with --gone", ErrCannotHalt, l.Names(awaited))
	}
	return nil
}

// Unstopped returns the members that have not said that they sign no more with a halted key, or none once 2f+1 have.
func Unstopped(k *survey.Key) (members []cluster.OperatorID) {
	hasStopped := func(id cluster.OperatorID) bool {
		h := k.Holdings[id]
		return h != nil && (h.SigningLimit != nil || len(h.Shares)+len(h.Pending) == 0)
	}
	isCertified := func(id cluster.OperatorID) bool {
		return k.Holdings[id] != nil && slices.ContainsFunc(k.Holdings[id].Certified, k.Newest().Has)
	}
	if k.Stopped() || k.Last() > 0 && overFLack(k.Members(), isCertified) != nil { // the former members may not have handed over
		members = overFLack(k.Generation(k.Last()-1).Members, hasStopped)
	}
	return cluster.Union(members, overFLack(k.Members(), hasStopped))
}

// overFLack returns the members that lack some property, if they are more than f.
func overFLack(members []cluster.OperatorID, has func(cluster.OperatorID) bool) []cluster.OperatorID {
	if lacking := slices.DeleteFunc(slices.Clone(members), has); len(lacking) > cluster.Tolerated(len(members)) {
		return lacking
	}
	return nil
}
