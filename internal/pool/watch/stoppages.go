package watch

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// StoppageCauses returns the causes that can explain a missed duty, in the catalogue's order.
// That we have not heard from an operator explains nothing.
func StoppageCauses() (causes []string) {
	for _, k := range catalogue {
		if k.effect != harmless && k != silent && k != tooOld {
			causes = append(causes, string(k.cause))
		}
	}
	return causes
}

// Stoppages returns a cause for each validator that is not known to be able to sign, if its members' word gives one.
// It is the trouble that most of its members have.
func (r *Report) Stoppages() map[tbls.PublicKey]string {
	stoppages, explaining := map[tbls.PublicKey]string{}, StoppageCauses()
	members := make([]int, len(explaining))
	for i := range r.Validators {
		v := &r.Validators[i]
		if v.Signing != Stopped && v.Signing != Unknown {
			continue
		}
		clear(members)
		for _, m := range v.Members {
			if at := slices.Index(explaining, string(m.Trouble)); at >= 0 {
				members[at]++
			}
		}
		if most := slices.Max(members); most > 0 {
			stoppages[v.PublicKey] = explaining[slices.Index(members, most)]
		} else if slices.Contains(v.Causes, brokenLink.cause) { // which is no one member's trouble
			stoppages[v.PublicKey] = string(brokenLink.cause)
		}
	}
	return stoppages
}
