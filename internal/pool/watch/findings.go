package watch

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// subject tells the cases of one finding apart.
type subject struct {
	operator cluster.OperatorID // 0 for none
	text     string             // in place of the kind's
}

// findings gathers the cases of each kind.
type findings map[*kind]*gathered

type gathered struct {
	severity            Severity
	validators, stopped int
	cases               map[subject]*Case
}

// add notes a case, and returns it.
func (f findings) add(k *kind, s subject) *Case {
	if f[k] == nil {
		f[k] = &gathered{severity: k.severity, cases: map[subject]*Case{}}
	}
	if f[k].cases[s] == nil {
		f[k].cases[s] = &Case{Operator: s.operator}
	}
	return f[k].cases[s]
}

// count notes that a case concerns a validator.
func (f findings) count(v *Validator, k *kind, s subject) {
	c := f.add(k, s)
	stops := v.Signing == Stopped && k.effect == blocking
	c.Validators++
	if stops {
		c.Stopped++
	}
	if slices.Contains(v.Causes, k.cause) {
		return
	}
	v.Causes = append(v.Causes, k.cause)
	f[k].validators++
	if stops {
		f[k].stopped++
		f[k].severity = Critical
	}
}

// list returns the findings, worst first.
func (f findings) list(names map[cluster.OperatorID]string) []Finding {
	list := []Finding{}
	for _, k := range catalogue {
		g := f[k]
		if g == nil {
			continue
		}
		finding := Finding{
			Cause: k.cause, Severity: g.severity, Title: k.title, Fix: k.fix,
			Validators: g.validators, Stopped: g.stopped,
		}
		for s, c := range g.cases {
			c.Text = cmp.Or(s.text, k.text)
			if s.operator != 0 {
				c.Text = names[s.operator] + " " + c.Text
			}
			c.Text = printable(c.Text)
			finding.Cases = append(finding.Cases, *c)
		}
		slices.SortFunc(finding.Cases, func(a, b Case) int {
			return cmp.Or(b.Stopped-a.Stopped, b.Validators-a.Validators, cmp.Compare(a.Text, b.Text))
		})
		list = append(list, finding)
	}
	slices.SortStableFunc(list, func(a, b Finding) int {
		return cmp.Or(slices.Index(severities, a.Severity)-slices.Index(severities, b.Severity), b.Stopped-a.Stopped)
	})
	return list
}

// printable makes a text safe for a terminal, and short. It may quote a beacon node, or a mandate.
func printable(text string) string {
	const longest = 400
	runes := []rune(strings.Join(strings.FieldsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) }), " "))
	if len(runes) > longest {
		return string(runes[:longest]) + "…"
	}
	return string(runes)
}
