package izarkeys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const (
	// AtOnce is how many ceremonies we give an operator. One fills its uplink, and the second while the first is held up.
	AtOnce = 2

	// A ceremony is blocked after so many meetings in a row, or so long, with no progress.
	mostFutile   = 20
	longestStall = 24 * time.Hour
	// patience is how long we watch a blocked ceremony before we abandon it, since its members may just have come back.
	// We wait as long for the last members to store a certified key.
	patience = 5 * time.Minute

	shortestPause = 100 * time.Millisecond
	longestPause  = 3 * time.Second
	logInterval   = time.Minute
)

// errPending says that a validator is neither done nor has failed.
var errPending = errors.New("its ceremony is unfinished")

// Request is what Make is to do.
type Request struct {
	Validators []*poolstate.Validator
	Terms      *mandate.Ceremony
	Barred     map[tbls.PublicKey]error // why some of the validators must get no key
	// Mandates is called at most once, when a member first needs an order. Its error ends the command.
	Mandates func() ([]mandate.Mandate, error)
}

// making is one validator's way to its key.
type making struct {
	*committee
	order *ceremony.Order
	unfit error // why it has no order. It may have a key all the same

	refused, blocked, certifiedFor since
}

// since measures for how long something has been true without a break.
type since struct{ first time.Time }

func (s *since) update(isTrue bool) time.Duration {
	if !isTrue {
		*s = since{}
		return 0
	}
	if s.first.IsZero() {
		s.first = time.Now()
	}
	return time.Since(s.first)
}

// maker is one call of Make.
type maker struct {
	Pool
	Request
	ctx        context.Context
	conns      *calls.Conns
	unfinished ceremonies
	fatal      error
}

// Make sees each validator through to a key in the pool's folder. It goes by what the members say, so it takes up any
// earlier command's work. Once ctx ends, the members go on with the ceremonies that they have begun.
func (p Pool) Make(ctx context.Context, request Request) (*report.Outcome, error) {
	request.Mandates = sync.OnceValues(request.Mandates)
	m := &maker{Pool: p, Request: request, ctx: ctx, conns: p.Caller.Connect(ctx, nil)}
	defer func() { m.conns.Close() }()
	log, logRead, outcome := p.ReadLog(), time.Now(), new(report.Outcome)
	var pending []*making
	for _, v := range request.Validators {
		order, unfit := ceremony.NewOrder(log, v.ValidatorID, request.Terms)
		pending = append(pending, &making{committee: &committee{Validator: v}, order: order, unfit: cmp.Or(unfit, request.Barred[v.PublicKey])})
	}
	for pause := shortestPause; ; pause = min(pause+pause/4, longestPause) {
		if time.Since(logRead) > logInterval {
			log, logRead = p.ReadLog(), time.Now()
		}
		m.askAbout(pending)
		pending = slices.DeleteFunc(pending, func(k *making) bool {
			err := m.advance(k, log)
			if errors.Is(err, errPending) || err != nil && ctx.Err() != nil {
				return false
			}
			outcome.Add(err, nil, nil)
			return true
		})
		if len(pending) == 0 || m.fatal != nil {
			return outcome, m.fatal
		}
		p.Progress(m.describe(pending), len(request.Validators)-len(pending), len(request.Validators))
		if !wait.Sleep(ctx, pause) {
			return outcome, fmt.Errorf("%w. The members go on with the ceremonies that have begun: run this again to follow them, "+
				"and to begin the others", ctx.Err())
		}
	}
}

// askAbout connects anew after any failure, since a member may come back at any time.
func (m *maker) askAbout(pending []*making) {
	if cmp.Or(slices.Collect(maps.Values(m.conns.Results()))...) != nil {
		m.conns.Close()
		m.conns = m.Caller.Connect(m.ctx, nil)
	}
	var committees []*committee
	for _, k := range pending {
		committees = append(committees, k.committee)
	}
	m.unfinished = ask(m.conns, committees)
}

func (m *maker) advance(k *making, log *poolstate.State) error {
	certificate, holders := k.certified()
	switch {
	case len(holders) > 1:
		return m.finish(k, certificate, holders)
	case k.unfit != nil:
		return k.unfit
	case k.order.IsOvertaken(log):
		return errors.New("it has been reshared or has left, which ends its ceremony: run this again")
	case k.blocked.update(k.isBlocked()) >= patience:
		return m.abandon(k)
	}
	if _, err := load(pathOf(m.Dir, k.PublicKey)); err == nil {
		return cmp.Or(k.checkAnswered(m.conns), errors.New("this folder has a leanXMSS key of it, which its members do not show"))
	}
	// A member may refuse for a moment, as while it starts, or is a block behind us.
	if err := m.begin(k); k.refused.update(err != nil) >= m.Caller.Timeout {
		return err
	}
	return errPending
}

// isBlocked goes by two members' word, so one of them is honest.
func (k *making) isBlocked() bool {
	stuck := 0
	for _, p := range k.progress {
		if p.Futile >= mostFutile || p.Stalled >= longestStall && p.Stage == keyapi.StageMeeting {
			stuck++
		}
	}
	return stuck > 1
}

func (m *maker) abandon(k *making) error {
	switch err := m.Abandon(m.ctx, k.Validator); {
	case errors.Is(err, ErrCertified):
		k.blocked = since{}
		return errPending
	case err != nil:
		return fmt.Errorf("its ceremony is blocked, and could not be abandoned everywhere: %w", err)
	}
	var names []string
	for _, member := range k.Members() {
		names = append(names, m.Caller.Operators[member].Name)
	}
	return fmt.Errorf("its ceremony was blocked, and is abandoned (%s). Any one of %s can cause that unseen: "+
		"give it other members with `splitkey pool move`, and run this again", m.problemOf(k), strings.Join(names, ", "))
}

// begin orders the ceremony at each member that lacks it, as after a restored disk. A new one waits until all have room.
func (m *maker) begin(k *making) error {
	order := k.order.Digest()
	if begun, isBegun := k.commonCeremony(); isBegun && begun.Leaves != k.order.Leaves {
		return fmt.Errorf("its unfinished ceremony is on other terms: give --leaves %d, or run `splitkey pool izar abandon`", begun.Leaves)
	} else if isBegun {
		order = begun.Order // the default width depends on which validators the first command named
	}
	lacking := slices.DeleteFunc(slices.Clone(k.Members()), func(member cluster.OperatorID) bool {
		_, answered := k.standings[member]
		p := k.progress[member]
		return !answered || p.Order == order && p.Stage != keyapi.StageHalted
	})
	if len(k.progress) == 0 {
		if err := k.checkAnswered(m.conns); err != nil || slices.ContainsFunc(lacking, m.isBusy) {
			return err
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	mandates, err := m.Mandates()
	if m.fatal = err; err != nil {
		return nil
	}
	at := slices.IndexFunc(mandates, func(signed mandate.Mandate) bool { return slices.Contains(signed.Ceremony.Validators, k.Named()) })
	if at < 0 {
		return errors.New("no mandate names it")
	}
	for _, member := range lacking {
		m.unfinished[member] = append(m.unfinished[member], keyapi.CeremonyProgress{Validator: k.PublicKey})
	}
	return firstOf(tell(m.conns, keyapi.BeginCeremony, lacking, keyapi.CeremonyOrder{Mandate: mandates[at], ValidatorID: k.ValidatorID}))
}

// commonCeremony returns the ceremony that all members who answer have, if they are two or more.
func (k *making) commonCeremony() (common keyapi.CeremonyProgress, _ bool) {
	orders := map[keyapi.CeremonyProgress]bool{}
	for _, p := range k.progress {
		common = keyapi.CeremonyProgress{Order: p.Order, Leaves: p.Leaves}
		orders[common] = true
	}
	return common, len(orders) == 1 && len(k.progress) >= max(2, len(k.standings))
}

// isBusy counts only the ceremonies that take bandwidth, or soon will.
func (m *maker) isBusy(member cluster.OperatorID) bool {
	active := 0
	for _, p := range m.unfinished[member] {
		if p.Stage != keyapi.StageHalted && (p.Stage != keyapi.StageMeeting || p.Stalled < patience) {
			active++
		}
	}
	return active >= AtOnce
}

// finish waits for all members to have the key. It then does with three, since a liar can deny that it has it.
func (m *maker) finish(k *making, certificate *izarkey.Certificate, holders []cluster.OperatorID) error {
	var key *Key
	var lacking []string
	for _, member := range k.Members() {
		shown := &Key{Certificate: *certificate, ChainID: m.Terms.ChainID, Possession: k.standings[member].Possession}
		if slices.Contains(holders, member) && shown.verify() == nil {
			key = shown
		} else {
			lacking = append(lacking, m.Caller.Operators[member].Name)
		}
	}
	halted := slices.DeleteFunc(slices.Clone(k.Members()), func(id cluster.OperatorID) bool { return k.progress[id].Stage != keyapi.StageHalted })
	tell(m.conns, keyapi.AdoptCertificate, halted, *certificate) // one that refuses is named as lacking
	mayCatchUp := len(k.progress) > 0 || k.checkAnswered(m.conns) != nil
	switch {
	case len(lacking) > 0 && mayCatchUp && k.certifiedFor.update(true) < patience:
		return errPending
	case len(lacking) > txmss.Members-txmss.Threshold:
		return fmt.Errorf("its key is certified, but %s do not show it with its proof of possession", strings.Join(lacking, " and "))
	}
	if err := m.keep(m.ctx, key, holders); err != nil || len(lacking) == 0 {
		return err
	}
	return fmt.Errorf("its key is made and saved here, but %s does not show it, so its committee bears no further fault", lacking[0])
}

// describe says how far the ceremonies have come. Each goes by the second lowest of its members' numbers.
func (m *maker) describe(pending []*making) string {
	var begun int
	var made, perHour uint64
	var problem string
	for _, k := range pending {
		words := slices.SortedFunc(maps.Values(k.progress), func(a, b keyapi.CeremonyProgress) int { return cmp.Compare(a.Made, b.Made) })
		if len(words) > 0 {
			word := words[min(1, len(words)-1)]
			begun, made, perHour = begun+1, made+uint64(min(word.Made, m.Terms.Leaves)), perHour+uint64(word.PerHour)
			problem = cmp.Or(problem, m.problemOf(k))
		}
	}
	if begun == 0 {
		if at := slices.IndexFunc(pending[0].Members(), m.isBusy); at >= 0 {
			return "waiting for " + m.Caller.Operators[pending[0].Members()[at]].Name + " to finish other ceremonies"
		}
		return "calling the members"
	}
	all := uint64(len(pending)) * uint64(m.Terms.Leaves)
	text := fmt.Sprintf("ceremonies under way: %d; %s", begun, keyapi.DescribeLeaves(made, all, perHour))
	if problem != "" {
		text += "; " + problem
	}
	return text
}

func (m *maker) problemOf(k *making) string {
	if err := k.checkAnswered(m.conns); err != nil {
		return err.Error()
	}
	for _, member := range k.Members() {
		if err := (keyapi.Result[keyapi.None]{Refusal: k.progress[member].Problem}).Err(); err != nil {
			return blame(m.conns, member, err).Error()
		}
	}
	return ""
}
