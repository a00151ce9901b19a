package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// promptMS is how soon a block should land.
const promptMS = 2000

// worseMargin is how much less of its possible income than plain clients a run must earn, to be listed.
const worseMargin = 0.005

// measuredRules are broken by the losses that the benchmark is there to count.
var measuredRules = []audit.Rule{audit.Liveness, audit.UnrevealedPayload, audit.LostFees}

// group adds up some runs.
type group struct {
	name        string
	runs        int
	faultShares float64
	income      record.Income
	blocks      blockCounts
	shortRuns   []string
	worseRuns   []string // than plain clients
	causes      map[string]*cause
}

// blockCounts are of the possible blocks.
type blockCounts struct{ possible, landed, prompt int }

func (c *blockCounts) add(o audit.Outcome) {
	if o.Kind != record.Proposal || !o.Possible {
		return
	}
	c.possible++
	if o.Miss == nil {
		c.landed++
	}
	if o.LatencyMS <= promptMS {
		c.prompt++
	}
}

// cause is the duties of one kind that fell short in one way, beside the same faults.
type cause struct {
	kind            record.Kind
	label, first    string
	duties          int
	lost, plainLost float64 // in a duty's full pay
}

// add returns an error for each finding that is not about losses.
func (g *group) add(name string, p played) (err error) {
	g.runs++
	g.faultShares += p.FaultShare
	g.income.Attestations.Add(p.Income.Attestations)
	g.income.Blocks.Add(p.Income.Blocks)
	var own blockCounts
	for _, o := range p.Outcomes {
		own.add(o)
		g.blocks.add(o)
		if o.Members == nil {
			continue
		}
		label := labelOf(o)
		if g.causes[label] == nil {
			g.causes[label] = &cause{kind: o.Kind, label: label, first: fmt.Sprintf("%s slot %d", name, uint64(o.Slot)-p.FirstSlot)}
		}
		c := g.causes[label]
		c.duties++
		c.lost += 1 - o.Pay
		c.plainLost += 1 - o.PlainPay
	}
	if own.prompt < own.possible {
		g.shortRuns = append(g.shortRuns, fmt.Sprintf("%s %d+%d", name, own.possible-own.landed, own.landed-own.prompt))
	}
	if pool, plain := audit.IncomeShares(p.Income); pool < plain-worseMargin {
		blocks, votes := p.Income.Blocks, p.Income.Attestations
		g.worseRuns = append(g.worseRuns, fmt.Sprintf("%s\t%.1f\t%.1f\t%.1f\t%.1f", name,
			blocks.Missed(blocks.Pool), blocks.Missed(blocks.Plain), votes.Missed(votes.Pool), votes.Missed(votes.Plain)))
	}
	broken := slices.DeleteFunc(p.Findings, func(f audit.Finding) bool { return slices.Contains(measuredRules, f.Rule) })
	for _, sentence := range audit.Reasons(broken) {
		err = errors.Join(err, fmt.Errorf("%s: %s", name, sentence))
	}
	return err
}

// labelOf names a loss, and the trouble of each member that had any.
func labelOf(o audit.Outcome) string {
	var troubles []string
	for _, m := range o.Members {
		var own []string
		for _, f := range m.Faults {
			own = append(own, strings.TrimSpace(string(f.Do)+" "+f.How))
		}
		if m.Recovering {
			own = append(own, "recovering")
		}
		if m.Behind && !slices.Contains(own, string(scenario.LateBlock)) {
			own = append(own, "behind")
		}
		if own != nil {
			troubles = append(troubles, strings.Join(slices.Compact(own), "/"))
		}
	}
	slices.Sort(troubles)
	loss := "missed"
	switch {
	case o.Miss != nil:
	case o.Kind == record.Proposal:
		loss = "lost fees"
	case o.Pay < 0:
		loss = "wrong target"
	default:
		loss = "wrong head"
	}
	return fmt.Sprintf("%s %s\t%d\t%s", o.Kind, loss, len(o.Members), cmp.Or(strings.Join(troubles, " + "), "none"))
}

func (g *group) table(causesShown int) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) } // a Builder never fails
	say("== %s: %d runs, operators in a fault for %.2f%% of the time", g.name, g.runs, 100*g.faultShares/float64(g.runs))
	say("Lost\tof\tpool\tplain clients\tratio")
	row := func(what, whole string, pool, plain float64) {
		ratio := "-"
		if plain > 1e-6 {
			ratio = fmt.Sprintf("%.2f", pool/plain)
		}
		say("%s\t%s\t%.2f\t%.2f\t%s", what, whole, pool, max(plain, 0), ratio)
	}
	blocks, votes := g.income.Blocks, g.income.Attestations
	row("blocks", fmt.Sprint(blocks.Owed), blocks.Missed(blocks.Pool), blocks.Missed(blocks.Plain))
	row("attestations", fmt.Sprint(votes.Owed), votes.Missed(votes.Pool), votes.Missed(votes.Plain))
	pool, plain := audit.IncomeShares(g.income)
	row("income", "100%", 100*(1-pool), 100*(1-plain))

	percent := func(n int) float64 { return 100 * float64(n) / float64(g.blocks.possible) }
	say("\nPossible blocks: %d of %d landed (%.2f%%), %d within %d ms (%.2f%%)",
		g.blocks.landed, g.blocks.possible, percent(g.blocks.landed), g.blocks.prompt, promptMS, percent(g.blocks.prompt))
	if g.shortRuns != nil {
		say("Missed+slower, by run: %s", strings.Join(g.shortRuns, ", "))
	}
	if g.worseRuns != nil {
		say("\nWorse than plain clients\tblocks lost\tplain\tattestations lost\tplain\n%s", strings.Join(g.worseRuns, "\n"))
	}

	cost := func(c *cause, lost float64) float64 { // as a percentage of the income
		alone := record.Income{Blocks: wholly(blocks), Attestations: wholly(votes)}
		if c.kind == record.Proposal {
			alone.Blocks.Pool.Earned -= lost
		} else {
			alone.Attestations.Pool.Earned -= lost
		}
		left, _ := audit.IncomeShares(alone)
		return 100 * max(1-left, 0)
	}
	causes := slices.SortedFunc(maps.Values(g.causes), func(a, b *cause) int {
		return cmp.Or(cmp.Compare(cost(b, b.lost), cost(a, a.lost)), cmp.Compare(a.label, b.label))
	})
	say("\nCause\tmembers\ttheir troubles\tduties\t%% of income\tplain there\tfirst")
	for _, c := range causes[:min(len(causes), max(causesShown, 0))] {
		say("%s\t%d\t%.3f\t%.3f\t%s", c.label, c.duties, cost(c, c.lost), cost(c, c.plainLost), c.first)
	}
	_ = w.Flush()
	return text.String()
}

// wholly returns the earnings of the same duties, had the pool lost nothing.
func wholly(e record.Earnings) record.Earnings {
	e.Pool.Earned = e.Possible
	return e
}
