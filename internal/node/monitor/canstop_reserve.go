package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/absences"
)

// This file turns advice on a stop into a reservation, and words what the fellows have said of theirs.

func absenceIn(r *http.Request) (time.Duration, error) {
	absence, err := time.ParseDuration(r.URL.Query().Get("for"))
	if err != nil || absence <= 0 {
		return 0, errors.New("say how long the operator would be away, such as for=90s")
	}
	return absence, nil
}

// reserveStop asks the fellows only if nothing else speaks against the stop. A claim that must fail would get in others' way.
func reserveStop(ctx context.Context, op Operator, absence time.Duration) (advice StopAdvice, err error) {
	upcoming, err := op.Upcoming(ctx)
	if err != nil {
		return advice, err
	}
	fits := func(words absences.Words) bool {
		s := op.Observe()
		s.Absences = words
		advice = s.review().adviseOnStop(upcoming, absence)
		return advice.CanStop
	}
	if !fits(nil) {
		return advice, nil
	}
	held, err := op.Absences().Reserve(ctx, absence, fits)
	advice.ReservedMS = held.Milliseconds()
	if errors.Is(err, absences.ErrUnsaved) { // the stop may be meant to mend just that disk
		advice.note("A crash of the worker would end the reservation, so stop at once: %v.", err)
		return advice, nil
	}
	return advice, err
}

// describeLeaving says why a fellow may not stay.
func (s Snapshot) describeLeaving(id cluster.OperatorID) string {
	switch word := s.Absences[id]; {
	case word.Left > 0:
		return fmt.Sprintf("%s has reserved its own absence, for another %v", s.nameOf(id), word.Left.Round(time.Second))
	case word.Draw != 0:
		return s.nameOf(id) + " is asking at the same moment"
	}
	return s.nameOf(id) + " has not answered whether it stays"
}

func (r *review) weighReservations(a *StopAdvice, found reliance) {
	if len(found.reserved) > 0 {
		var reasons []string
		for _, id := range slices.Sorted(maps.Keys(found.leaving)) {
			reasons = append(reasons, r.describeLeaving(id))
		}
		a.against("%s stop if we and other members were away together: %s. Ask again later. If that goes on, tell the owner or the pool.",
			counted(len(found.reserved), "validator would", "validators would"), firstFew(reasons))
	}
	var unaware []p2p.ID
	for _, id := range slices.Sorted(maps.Keys(r.Absences)) {
		if r.Absences[id].Unaware {
			unaware = append(unaware, p2p.ID(id))
		}
	}
	if len(unaware) > 0 && len(a.Against) == 0 {
		a.note("These peers run a release that reserves nothing: %s. They hear no while our reservation lasts, "+
			"but may have heard yes before. Make sure that none of them is about to stop.", r.nameAll(unaware))
	}
}
