package migration

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

// ErrNotUpgraded says that a witness of the old log may still run the earlier release.
var ErrNotUpgraded = errors.New("the old log is closed, and its witnesses have yet to upgrade")

// Outdated returns the serving operators that answer with the earlier release, and those that do not answer.
func (l *OldLog) Outdated() (old, silent []cluster.OperatorID) {
	for _, id := range slices.Sorted(maps.Keys(l.State.Operators)) {
		if account, answers := l.Accounts[id]; !answers && l.State.Serving(id) {
			silent = append(silent, id)
		} else if answers && !account.Upgraded {
			old = append(old, id)
		}
	}
	return old, silent
}

// Opening returns the order that opens the lane of a closed log.
//
// A member that runs the earlier release asks only the witnesses whether it may sign, and they know nothing of the lane.
// So no switch may come while they can answer.
func (l *OldLog) Opening(choices Choices) (mandate.Order, error) {
	var old, silent, gone []cluster.OperatorID
	for _, id := range l.State.Witnesses.IDs() {
		switch account, answers := l.Accounts[id]; {
		case answers && !account.Upgraded:
			old = append(old, id)
		case !answers && slices.Contains(choices.Gone, id):
			gone = append(gone, id)
		case !answers:
			silent = append(silent, id)
		}
	}
	var lacking []string
	if len(old) > 0 {
		lacking = append(lacking, "these run the earlier release: "+strings.Join(l.Names(old), ", "))
	}
	if len(silent) > 0 {
		lacking = append(lacking, "these do not answer: "+strings.Join(l.Names(silent), ", ")+
			" (name one with --gone only if it will never run the earlier release again)")
	}
	doubted := choices.check(l.laterDoubts())
	if len(lacking) > 0 {
		return mandate.Order{}, errors.Join(fmt.Errorf("%w; %s", ErrNotUpgraded, strings.Join(lacking, "; ")), doubted)
	}
	return mandate.Order{OpenLane: &mandate.OpenLane{Gone: gone}}, doubted
}

// laterDoubts has the keys that an entry names after the closing. No upgraded operator serves such an entry, so these
// must be told while the witnesses have yet to upgrade.
func (l *OldLog) laterDoubts() (doubts []Doubt) {
	for _, entry := range l.Later {
		for _, o := range slices.Concat(entry.Sharings, entry.Watermarks) {
			doubts = append(doubts, Doubt{o.PublicKey, fmt.Sprintf("entry %d names it after the log was closed, and the lane lacks that. "+
				"A witness that has seen that entry gives and takes no view of a start", entry.Height)})
		}
	}
	return doubts
}
