package dashboard

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// Overview is the answer at /v1/pool. Its size does not grow with the validators.
type Overview struct {
	watch.Overview
	Findings []Finding `json:"findings"`
}

// Finding has only its worst cases.
type Finding struct {
	watch.Finding
	MoreCases int `json:"more_cases"`
}

// Validators is the answer at /v1/validators.
type Validators struct {
	Matches    int               `json:"matches"`
	Validators []watch.Validator `json:"validators"`
}

func showOverview(w http.ResponseWriter, _ *http.Request, report *watch.Report) error {
	const mostCases = 50
	o := Overview{Overview: report.Overview, Findings: []Finding{}}
	for _, whole := range report.Findings {
		f := Finding{Finding: whole, MoreCases: max(0, len(whole.Cases)-mostCases)}
		f.Cases = f.Cases[:len(f.Cases)-f.MoreCases]
		o.Findings = append(o.Findings, f)
	}
	web.Reply(w, o)
	return nil
}

func showOperators(w http.ResponseWriter, _ *http.Request, report *watch.Report) error {
	web.Reply(w, report.Operators)
	return nil
}

func (cfg Config) showHistory(w http.ResponseWriter, r *http.Request, _ *watch.Report) error {
	epochs, err := web.Number(r, "epochs", aDay, watch.KeptEpochs)
	if err == nil {
		web.Reply(w, cfg.History(epochs))
	}
	return err
}

func showValidators(w http.ResponseWriter, r *http.Request, report *watch.Report) error {
	if report.CustomersProblem != "" && r.URL.Query().Has("customer") {
		http.Error(w, "The customers cannot be read: "+report.CustomersProblem, http.StatusServiceUnavailable)
		return nil
	}
	matches, err := matcher(r, report)
	if err != nil {
		return err
	}
	offset, err := web.Number(r, "offset", 0, 1<<30)
	if err != nil {
		return err
	}
	limit, err := web.Number(r, "limit", 100, 1000)
	if err != nil {
		return err
	}
	answer := Validators{Validators: []watch.Validator{}}
	for i := range report.Validators {
		v := &report.Validators[i]
		if !matches(v) {
			continue
		}
		if answer.Matches >= offset && len(answer.Validators) < limit {
			answer.Validators = append(answer.Validators, *v)
		}
		answer.Matches++
	}
	web.Reply(w, answer)
	return nil
}

// matcher reads a request's filters, all of which a validator must pass.
func matcher(r *http.Request, report *watch.Report) (func(*watch.Validator) bool, error) {
	signing, err := web.OneOf(r, "signing", watch.Signings)
	if err != nil {
		return nil, err
	}
	status, err := web.OneOf(r, "status", watch.Statuses)
	if err != nil {
		return nil, err
	}
	cause, err := web.OneOf(r, "cause", watch.Causes())
	if err != nil {
		return nil, err
	}
	operator, err := web.Number(r, "operator", 0, math.MaxUint32)
	if err != nil {
		return nil, err
	}
	byOperator := r.URL.Query().Get("operator") != ""
	isOperator := func(m watch.Member) bool { return m.ID == cluster.OperatorID(operator) }
	id := strings.ToLower(strings.TrimSpace(r.URL.Query().Get("id")))
	customer, byCustomer := customers.Canonical(r.URL.Query().Get("customer")), r.URL.Query().Has("customer")
	// An empty list for a mistyped name would read as good news.
	if customer != "" && !slices.ContainsFunc(report.Validators, func(v watch.Validator) bool { return v.Customer == customer }) {
		return nil, fmt.Errorf("no validator has the customer %.200q now", customer)
	}
	return func(v *watch.Validator) bool {
		return (signing == "" || v.Signing == signing) &&
			(status == "" || v.Status == status) &&
			(cause == "" || slices.Contains(v.Causes, cause)) &&
			(!byOperator || slices.ContainsFunc(v.Members, isOperator)) &&
			(!byCustomer || v.Customer == customer) &&
			(id == "" || hasID(v, id))
	}, nil
}

// hasID takes an index, or the beginning of a public key. A number of under ten digits is an index.
func hasID(v *watch.Validator, id string) bool {
	if index, err := strconv.ParseUint(id, 10, 64); err == nil && len(id) < 10 {
		return v.Index != nil && uint64(*v.Index) == index
	}
	return strings.HasPrefix(v.PublicKey.String(), "0x"+strings.TrimPrefix(id, "0x"))
}
