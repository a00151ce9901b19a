package autoreplace

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// Lines says the report to a person. It says nothing of a pool that has no auto-replace policy.
func (r Report) Lines() []string {
	if !r.InForce {
		return nil
	}
	lines := []string{fmt.Sprintf(
		"The auto-replace policy replaces a member that has been dead or a proved cheat for %v, one in %v. Its spares: %s.",
		r.After, r.Pause, cmp.Or(strings.Join(r.Spares, ", "), "NONE LEFT"))}
	if r.Outage {
		return append(lines, fmt.Sprintf("%d of %d operators do not answer. That is an outage, so NOBODY IS REPLACED.",
			r.Down, r.Operators))
	}
	for _, suspect := range r.Suspects {
		lines = append(lines, suspect.lines()...)
	}
	for _, name := range r.Replaced {
		lines = append(lines, fmt.Sprintf("The rule has replaced %s. To retire it, run `splitkey pool replace %[1]s`.", name))
	}
	return lines
}

func (s Suspect) lines() (lines []string) {
	fault := "seems dead"
	if s.Cheat {
		fault = "was caught cheating"
	}
	add := func(count int, text string) {
		if count > 0 {
			lines = append(lines, fmt.Sprintf("%s %s. In %d of its committees, %s.", s.Name, fault, count, text))
		}
	}
	if s.ReadyIn > 0 {
		add(s.Due, fmt.Sprintf("its replacement waits %v for the rule's pause", roundUp(s.ReadyIn)))
	} else {
		add(s.Due, "its replacement is due, and `splitkey pool serve --auto-replace` carries that out")
	}
	add(s.Waiting, fmt.Sprintf("its replacement is due in %v", roundUp(s.DueIn)))
	add(s.Unaccused, "too few members say so to replace it")
	add(s.Mandated, "a mandate is open, which comes first: run `splitkey pool resume`")
	add(s.MendedOften, "the rule has filled as many seats as it may: run `splitkey pool replace "+s.Name+"`. "+
		"To let it fill another, refresh, and sign the policy without a spare that you accept for good")
	return lines
}

func roundUp(d time.Duration) time.Duration { return (d + time.Second - 1).Truncate(time.Second) }
