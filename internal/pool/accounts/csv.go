package accounts

import (
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/csvtext"
)

var groupNames = map[Grouping][]string{
	ByOperator:  {"operator_id", "operator"},
	ByValidator: {"index", "pubkey", "customer", "graffiti"},
	ByCustomer:  {"customer"},
}

func (g *Group) names(by Grouping) []string {
	switch by {
	case ByOperator:
		return []string{fmt.Sprint(g.OperatorID), csvtext.Text(g.Operator)}
	case ByValidator:
		index := ""
		if g.Index != nil {
			index = fmt.Sprint(*g.Index)
		}
		return []string{index, g.PublicKey.String(), csvtext.Text(*g.Customer), csvtext.Text(*g.Graffiti)}
	default:
		return []string{csvtext.Text(*g.Customer)}
	}
}

func appendNumbers(cells []string, numbers ...int64) []string {
	for _, n := range numbers {
		cells = append(cells, csvtext.Number(n))
	}
	return cells
}

// WriteCSV writes the report's rows. Each has the span and how much of it is missing, so a saved file shows its gaps.
func (r *Report) WriteCSV(to io.Writer) error {
	w := csv.NewWriter(to) // it keeps its first error
	_ = w.Write(slices.Concat(groupNames[r.By], []string{"from_epoch", "to_epoch", "epochs_missing"}, shownNames, []string{"missed_by_cause"}))
	missing := Missing(r.Gaps)
	var cells []string
	for i := range r.Rows {
		g := &r.Rows[i]
		cells = appendNumbers(append(cells[:0], g.names(r.By)...), int64(r.From), int64(r.To), missing)
		var causes []string
		for _, cause := range slices.Sorted(maps.Keys(g.Causes)) {
			causes = append(causes, fmt.Sprint(cause, ":", g.Causes[cause]))
		}
		cells = append(appendNumbers(cells, g.Figures.shown()...), csvtext.Text(strings.Join(causes, " ")))
		_ = w.Write(cells)
	}
	w.Flush()
	return w.Error()
}

// WriteCSV writes a row for each payee.
func (all *Payouts) WriteCSV(to io.Writer) error {
	rows := [][]string{{
		"role", "operator_id", "name", "from_epoch", "to_epoch", "pool_fee_bps", "operator_fee_bps",
		"consensus_gwei", "execution_gwei", "pool_fee_gwei", "operator_fee_gwei", "payout_gwei", "own_recipient_gwei",
	}}
	for _, p := range all.Rows {
		id := ""
		if p.Role == OperatorRole {
			id = fmt.Sprint(p.OperatorID)
		}
		rows = append(rows, appendNumbers([]string{string(p.Role), id, csvtext.Text(p.Name)},
			int64(all.From), int64(all.To), int64(all.Pool), int64(all.Operators),
			p.Consensus, p.Execution, p.PoolFee, p.OperatorFee, p.Gwei, p.OwnRecipient))
	}
	return csv.NewWriter(to).WriteAll(rows)
}
