package monitor

import (
	"cmp"
	"time"
)

func ceremonyStalled(r *review) (concerns []Concern) {
	const fix = "A ceremony needs all four members. If the cause is not here, tell the pool: `splitkey pool izar abandon` ends it."
	for _, c := range r.Ceremonies {
		concerns = append(concerns, when(c.Stalled > time.Hour, fix, "the ceremony of %v has made no progress for %v: %s",
			c.Validator, c.Stalled.Round(time.Minute), cmp.Or(c.Problem, c.String()))...)
	}
	return concerns
}
