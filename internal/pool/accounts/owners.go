package accounts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// This file says whose a fee recipient is. A validator's own one is its customer's, if it has had it under no other,
// also before a backdated change.
//
// Nothing that is stored tells a sale from a change of name, nor a buyer's early account from a seller's new one.
// So the owner must say whose any other is.

// Owners says whose some fee recipients are. It counts over what the log and the customers suggest.
type Owners struct {
	Pools     []duty.Address
	Customers []duty.Address          // each is that of whoever was its validator's customer when it was paid
	Named     map[duty.Address]string // each is that of one customer
	// NoneBackdated says that no earlier release has given one customer's past epochs to another.
	NoneBackdated bool
}

// isCustomers is true for an account that is one customer's even while the pool's policy names it. One of Customers is not:
// each validator has paid it then, and it cannot have been every customer's at once.
func (o Owners) isCustomers(account duty.Address) bool {
	_, isNamed := o.Named[account]
	return isNamed
}

// ErrUnknownOwner says that the payouts would have to guess whose account has got some fees.
var ErrUnknownOwner = errors.New("nothing shows whose fee recipient has got these blocks' fees")

// splitTerms begins a new term wherever a validator gains, changes or loses a fee recipient of its own, and notes those.
// No sheet says who was paid, so the payouts tell by the term.
// An account is the pool's while it is the pool's fee recipient, unless the owner says otherwise. If it was that earlier, the
// log cannot tell the pool's former account from a customer's that the pool had named by mistake.
func (r *Roll) splitTerms(v *Validator, its, pools []mandate.PoolPolicy) {
	var begins []duty.Epoch
	for _, term := range v.Customers {
		begins = append(begins, term.From)
	}
	for _, change := range slices.Concat(its, pools) {
		begins = append(begins, change.From)
	}
	slices.Sort(begins)

	var terms []customers.Term
	var wasOwn, wasPools duty.Address
	for _, from := range begins {
		recipient, since := r.FeeRecipient(v, from), max(from, v.Joined)
		var own, formerPools duty.Address
		switch {
		case r.owners.isCustomers(recipient):
			own = recipient
		case recipient == r.poolsRecipient(since):
		case slices.ContainsFunc(begins, func(e duty.Epoch) bool { return e <= since && r.poolsRecipient(e) == recipient }):
			formerPools = recipient
		default:
			own = recipient
		}
		name := v.customer(termAt(v.Customers, from))
		if len(terms) > 0 && terms[len(terms)-1].Name == name && own == wasOwn && formerPools == wasPools {
			continue
		}
		v.OwnTerms.note(len(terms), own)
		v.DoubtedTerms.note(len(terms), formerPools)
		terms, wasOwn, wasPools = append(terms, customers.Term{From: from, Name: name}), own, formerPools
	}
	v.Customers = terms
}

// noteBackdatings gives a validator what its customers have lost, and the epochs of which that is not known.
func (r *Roll) noteBackdatings(v *Validator, b customers.Backdatings) {
	v.Replaced = b.Replaced
	// A change up to the epoch of its dealing has taken no account from anybody.
	if slot, _ := r.Chain.SlotAt(time.Unix(0, b.UnnotedUntil)); b.UnnotedUntil != 0 && r.Chain.EpochOf(slot) > v.Joined {
		v.NotedFrom = r.Chain.EpochOf(slot) + 1
	}
}

// termAccounts has the fee recipients of some of a validator's terms.
type termAccounts map[int32]duty.Address

func (t *termAccounts) note(term int, account duty.Address) {
	if account == (duty.Address{}) {
		return
	}
	if *t == nil {
		*t = termAccounts{}
	}
	(*t)[int32(term)] = account
}

const unnotedDoubt = "which it had before an earlier release last set its customer, perhaps in place of another"

// doubtOn says why an account that a validator has had may not be the customer's of its epoch, or returns "".
func (v *Validator) doubtOn(account duty.Address, noneBackdated bool) string {
	var names []string
	var isUnnoted bool
	for term := termAt(v.Customers, v.Joined); int(term) < len(v.Customers); term++ {
		if v.DoubtedTerms[term] == account {
			return "which is a former fee recipient of the pool"
		}
		if v.OwnTerms[term] != account {
			continue
		}
		names, isUnnoted = append(names, v.customer(term)), isUnnoted || v.Customers[term].From < v.NotedFrom
		for _, r := range v.Replaced {
			if isLast := int(term)+1 == len(v.Customers); v.Customers[term].From < r.Until && (isLast || r.From < v.Customers[term+1].From) {
				names = append(names, r.Name)
			}
		}
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) > 1 {
		return fmt.Sprintf("which it has had under each of the customers %q", names)
	}
	if isUnnoted && !noneBackdated {
		return unnotedDoubt
	}
	return ""
}

// validatorsTerm is one term of the validator in a position.
type validatorsTerm struct {
	position int
	term     int32
}

// feesByTerm returns the gwei that the validators' fee recipients have got, if those were not the pool's.
func (r *Report) feesByTerm() map[validatorsTerm]int64 {
	got := map[validatorsTerm]int64{}
	add := func(position int, term int32, gwei int64) {
		if r.roll.Validators[position].recipientOf(term) != (duty.Address{}) {
			got[validatorsTerm{position, term}] += gwei
		}
	}
	for l := range r.sums.lines() {
		add(l.position, l.term, l.Figures.Execution())
	}
	for _, stray := range r.sums.straysIn(r.Span) {
		terms := r.roll.Validators[stray.Position].Customers
		add(stray.Position, termAt(terms, stray.Epoch), -stray.Gwei)
		add(stray.Position, termAt(terms, stray.DueIn), stray.Gwei)
	}
	maps.DeleteFunc(got, func(_ validatorsTerm, gwei int64) bool { return gwei == 0 })
	return got
}

// recipientOf returns a term's fee recipient, or zero for the pool's.
func (v *Validator) recipientOf(term int32) duty.Address {
	return cmp.Or(v.OwnTerms[term], v.DoubtedTerms[term])
}

// ownFees returns, by customer, what the chain has sent to the validators' own fee recipients.
func (r *Report) ownFees() (map[string]int64, error) {
	if err := r.roll.checkNames(r.Owners); err != nil {
		return nil, err
	}
	got, sent, doubts := r.feesByTerm(), map[string]int64{}, map[duty.Address][]string{}
	inOrder := func(a, b validatorsTerm) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.term, b.term))
	}
	for _, f := range slices.SortedFunc(maps.Keys(got), inOrder) {
		v := &r.roll.Validators[f.position]
		account := v.recipientOf(f.term)
		name, isNamed := r.Owners.Named[account]
		switch doubt := v.doubtOn(account, r.Owners.NoneBackdated); {
		case isNamed:
			sent[name] += got[f]
		case slices.Contains(r.Owners.Pools, account):
		case doubt == "" || slices.Contains(r.Owners.Customers, account):
			sent[v.customer(f.term)] += got[f]
		default:
			doubts[account] = append(doubts[account], fmt.Sprintf("validator %v, in %v: %d gwei went to %v, %s",
				v.PublicKey, v.spanOf(f.term, r.Span), got[f], account, doubt))
		}
	}
	if len(doubts) > 0 {
		return nil, errOwnersOf(doubts)
	}
	return sent, nil
}

// spanOf returns the epochs of a span that are in a term. If none is, the term's account was paid early or late in that span.
func (v *Validator) spanOf(term int32, whole Span) Span {
	span := Span{max(whole.From, v.Customers[term].From), whole.To}
	if int(term)+1 < len(v.Customers) {
		span.To = min(span.To, v.Customers[term+1].From-1)
	}
	if span.From > span.To {
		return whole
	}
	return span
}

// errOwnersOf names every account, so that one more run settles them all.
func errOwnersOf(doubts map[duty.Address][]string) error {
	const mostOfEach = 4
	var lines []string
	for _, account := range slices.SortedFunc(maps.Keys(doubts), func(a, b duty.Address) int { return slices.Compare(a[:], b[:]) }) {
		all := doubts[account]
		if lines = append(lines, all[:min(len(all), mostOfEach)]...); len(all) > mostOfEach {
			lines = append(lines, fmt.Sprintf("and %d more for %v", len(all)-mostOfEach, account))
		}
	}
	text, advice := strings.Join(lines, "\n  "), ""
	if strings.Contains(text, unnotedDoubt) {
		advice = ". If no earlier release's --customers-from has replaced a customer, --none-backdated settles all such accounts"
	}
	return fmt.Errorf("%w, so no payouts were made:\n  %s\nSay whose each account is: with --customers-account ADDRESS=NAME if it is one customer's, "+
		"with --customers-account ADDRESS if it was each customer's in turn, or with --pools-account ADDRESS%s", ErrUnknownOwner, text, advice)
}

// checkNames fails if an account is said to be that of a customer whom the pool has not. A typing error must charge nobody.
func (r *Roll) checkNames(owners Owners) error {
	for _, name := range slices.Sorted(maps.Values(owners.Named)) {
		if !slices.ContainsFunc(r.Validators, func(v Validator) bool {
			return slices.ContainsFunc(v.Replaced, func(r customers.Replaced) bool { return r.Name == name }) ||
				slices.ContainsFunc(v.Customers, func(t customers.Term) bool { return t.Name == name })
		}) {
			return fmt.Errorf("no validator has had a customer named %q: check the name after --customers-account", name)
		}
	}
	return nil
}
