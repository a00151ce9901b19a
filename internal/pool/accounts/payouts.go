package accounts

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Rate is a fee, in hundredths of a percent.
type Rate int64

const wholeRate Rate = 10_000

var ratePattern = regexp.MustCompile(`^(\d{1,3})(?:\.(\d{1,2})0*)?\s*%?$`)

// ParseRate reads a percentage, such as 5, 2.5 or 0.25%.
func ParseRate(text string) (Rate, error) {
	match := ratePattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, errors.New("it is no percentage like 5 or 2.5, with a point and at most two decimals")
	}
	hundredths, _ := strconv.Atoi(match[1] + (match[2] + "00")[:2]) // five digits at most
	if Rate(hundredths) > wholeRate {
		return 0, errors.New("it is over 100 percent")
	}
	return Rate(hundredths), nil
}

// Fees are the parts of each customer's income that the pool and the operators keep.
type Fees struct {
	Pool      Rate `json:"pool_fee_bps"`
	Operators Rate `json:"operator_fee_bps"`
}

// Check fails unless the fees leave the customer nothing or more.
func (f Fees) Check() error {
	if min(f.Pool, f.Operators) < 0 || f.Pool+f.Operators > wholeRate {
		return errors.New("the fees together must lie between 0 and 100 percent")
	}
	return nil
}

// Role says what a payee is.
type Role string

// The roles.
const (
	CustomerRole Role = "customer"
	OperatorRole Role = "operator"
	PoolRole     Role = "pool"
)

// Payout is what one payee is due. Only a customer has the amounts before Gwei.
type Payout struct {
	Role        Role               `json:"role"`
	OperatorID  cluster.OperatorID `json:"operator_id,omitempty"`
	Name        string             `json:"name"`
	Consensus   int64              `json:"consensus_gwei,string"`
	Execution   int64              `json:"execution_gwei,string"`
	PoolFee     int64              `json:"pool_fee_gwei,string"`
	OperatorFee int64              `json:"operator_fee_gwei,string"`
	// OwnRecipient is the part of Execution that the chain has sent to the validators' own fee recipients.
	OwnRecipient int64 `json:"own_recipient_gwei,string"`
	Gwei         int64 `json:"payout_gwei,string"`
}

// Payouts divide a span's income. With what went to own fee recipients, they add up to it exactly.
type Payouts struct {
	Span
	Fees
	Rows []Payout `json:"rows"`
}

// Payouts divides the income of a report that has no gaps.
//
// Each fee is its rate of a customer's total, rounded down, and nothing of a loss. The customer gets the rest, less what it has.
// The operators divide their fee by what each has earned for that customer.
func (r *Report) Payouts(fees Fees) (*Payouts, error) {
	if err := cmp.Or(fees.Check(), r.Err()); err != nil {
		return nil, err
	}
	all := &Payouts{Span: r.Span, Fees: fees}
	pool := Payout{Role: PoolRole}
	due := map[cluster.OperatorID]int64{}
	sent, err := r.ownFees()
	if err != nil {
		return nil, err
	}
	payees := r.customers()
	for _, name := range slices.Sorted(maps.Keys(sent)) {
		byName := func(c customer, name string) int { return cmp.Compare(c.name, name) }
		if at, hasEarned := slices.BinarySearchFunc(payees, name, byName); !hasEarned { // a seller's account was paid late
			payees = slices.Insert(payees, at, customer{name: name})
		}
	}
	for _, c := range payees {
		p := Payout{Role: CustomerRole, Name: c.name, OwnRecipient: sent[c.name]}
		operators := r.operators(c.lines)
		earned := make([]int64, len(operators))
		for i, o := range operators {
			p.Consensus += o.Figures.Consensus()
			p.Execution += o.Figures.Execution()
			earned[i] = max(0, o.Figures.Total())
		}
		total := p.Consensus + p.Execution
		p.PoolFee, _ = fraction(max(0, total), int64(fees.Pool), int64(wholeRate))
		p.OperatorFee, _ = fraction(max(0, total), int64(fees.Operators), int64(wholeRate))
		p.Gwei = total - p.PoolFee - p.OperatorFee - p.OwnRecipient
		for i, part := range apportion(p.OperatorFee, earned) {
			due[operators[i].OperatorID] += part
		}
		pool.Gwei += p.PoolFee
		all.Rows = append(all.Rows, p)
	}
	for _, id := range slices.Sorted(maps.Keys(due)) {
		all.Rows = append(all.Rows, Payout{Role: OperatorRole, OperatorID: id, Name: r.roll.Operators[id], Gwei: due[id]})
	}
	all.Rows = append(all.Rows, pool)
	return all, nil
}

// fraction returns amount × part / whole, and the remainder. None is negative, and the part is at most the whole.
func fraction(amount, part, whole int64) (quotient, remainder int64) {
	high, low := bits.Mul64(uint64(amount), uint64(part))
	q, r := bits.Div64(high, low, uint64(whole))
	return int64(q), int64(r)
}

// apportion divides an amount by weights. What rounding leaves goes to the largest remainders, and among equals to the
// first. Some weight must be positive, unless the amount is zero.
func apportion(amount int64, weights []int64) []int64 {
	parts, remainders, order := make([]int64, len(weights)), make([]int64, len(weights)), make([]int, len(weights))
	if amount == 0 {
		return parts
	}
	whole := sum(weights)
	for i, weight := range weights {
		parts[i], remainders[i] = fraction(amount, weight, whole)
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for _, i := range order[:amount-sum(parts)] {
		parts[i]++
	}
	return parts
}
