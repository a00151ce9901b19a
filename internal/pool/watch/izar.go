package watch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// What Izar would do.
var (
	izarExits = define(kind{
		cause: "izar_exits", severity: Warning, title: "The Izar fork would exit validators",
		fix: "Run `splitkey pool izar plan`, which says what comes next. The keys can take weeks to make.",
	})
	izarMisregistered = define(kind{
		cause: "izar_misregistered", severity: Critical, title: "Registrations for Izar do not match the pool's keys",
		fix: "Run `splitkey pool izar check`, and find out who has used the withdrawal address.",
	})
	izarUnread = define(kind{
		cause: "izar_unread", severity: Warning, title: "The registrations for Izar cannot be checked",
		fix: "Name a beacon node that serves /eth/v2/debug/beacon/states, use a folder whose izar/ has the certificates, " +
			"and bring silent members back.",
	})
	izarKeyLacking = define(kind{
		cause: "izar_key_lacking", severity: Warning, effect: blocking, title: "Members lack their parts of leanXMSS keys",
		text: "lacks its secrets of a leanXMSS key, or the table, and cannot sign under Izar",
		fix:  "The other members send what is missing, so stop none of them. If it lasts, ask each owner to run `splitkey status`.",
	})
	izarKeyLost = define(kind{
		cause: "izar_key_lost", severity: Critical, title: "Members have lost leanXMSS keys",
		text: "two members answer without their secrets, or no copy of the table is left",
		fix:  "Ask those operators to restore their newest vaults, or the table. Failing that, consolidate each validator into another.",
	})
	izarKeySpent = define(kind{
		cause: "izar_key_spent", severity: Critical, effect: blocking, title: "leanXMSS keys have run out",
		fix: "These validators never sign again. " + renewalFix,
	})
	izarKeyRenewal = define(kind{
		cause: "izar_key_renewal", severity: Warning, title: "leanXMSS keys are due for renewal", fix: renewalFix,
	})
	izarStranded = define(kind{
		cause: "izar_stranded", severity: Critical, title: "Stopped validators are registered with leanXMSS keys that nobody signs with",
		fix: "Before the fork, have each one's new client register another key. Otherwise run `splitkey pool request exit 0xKEY`.",
	})
)

const renewalFix = "Run `splitkey pool request consolidate` into a validator with a sound key, or `splitkey pool request exit`."

// Outlook is what Izar would do with the validators. The zero value is for a chain on which that fork is not ahead.
type Outlook struct {
	Count    *requests.Count
	Problem  string
	HasCome  bool
	Stranded []*requests.Stake
	// Sources go into another validator at the fork, so they need no leanXMSS key.
	Sources map[tbls.PublicKey]bool
}

// readOutlook reads nothing until Heze has come, Izar has a date, or the pool has a leanXMSS key.
func readOutlook(ctx context.Context, node *beacon.Client, roster *Roster) Outlook {
	if node == nil || roster.Clock == nil || len(roster.Staking) == 0 && roster.StakingProblem == "" {
		return Outlook{}
	}
	clock, err := node.Chain(ctx)
	if err != nil {
		return Outlook{} // another finding says that the chain cannot be read
	}
	slot, _ := clock.SlotAt(time.Now())
	rules := clock.RulesAt(slot)
	if !requests.IzarIsNear(clock, time.Now()) && len(roster.izarKeys) == 0 {
		return Outlook{}
	}
	hasStopped := slices.ContainsFunc(roster.Staking, func(v requests.Validator) bool { return v.Stopped })
	if rules.HashBased && !hasStopped || roster.StakingProblem != "" {
		return Outlook{Problem: roster.StakingProblem, HasCome: rules.HashBased}
	}
	outside := roster.Outside
	if rules.HashBased {
		outside = nil
	}
	reader := requests.Reader{Beacon: node}
	if roster.Execution != nil && len(roster.izarKeys) > 0 && !rules.HashBased {
		reader.Executions = []*execution.Client{roster.Execution}
	}
	chain, err := reader.Read(ctx, roster.Staking, outside...)
	if err == nil && len(chain.Registrations) > 0 {
		err = chain.CheckCustomers()
	}
	if err != nil {
		return Outlook{Problem: err.Error(), HasCome: rules.HashBased}
	}
	outlook := Outlook{HasCome: rules.HashBased, Stranded: chain.Stranded()}
	if !outlook.HasCome {
		forecast := chain.Forecast(0)
		outlook.Count, outlook.Sources = new(forecast.Count), map[tbls.PublicKey]bool{}
		for _, v := range forecast.Validators {
			if _, hasKey := roster.izarKeys[v.Key]; hasKey && (v.Fate == requests.Consolidated || v.Fate == requests.MovesOut) {
				outlook.Sources[v.Key] = true
			}
		}
	}
	return outlook
}

// followIzar rests long, since each reading has the node encode its whole state.
func (w *Watcher) followIzar(ctx context.Context) {
	const restPerWork = 200
	for ctx.Err() == nil {
		began := time.Now()
		w.outlook.Store(new(readOutlook(ctx, w.Node, w.roster.Load())))
		wait.Sleep(ctx, min(max(w.pace().epoch, restPerWork*time.Since(began)), 6*time.Hour))
	}
}

func (j *judge) judgeIzar() {
	if j.Izar.Problem != "" {
		j.findings.add(izarUnread, subject{text: j.Izar.Problem})
	}
	for _, s := range j.Izar.Stranded {
		j.findings.add(izarStranded, subject{text: s.String() + " signs nothing under Izar"})
	}
	count := j.Izar.Count
	if j.report.Izar = count; count == nil {
		return
	}
	for _, meaning := range requests.Fates {
		k := izarMisregistered
		switch fate := meaning.Fate; {
		case count.Fates[fate] == 0 || fate.IsWell():
			continue
		case fate.Exits(), fate == requests.DepositQueued:
			k = izarExits
		case fate == requests.KeyLost, fate == requests.Stranded:
			continue // each has a finding of its own
		case fate == requests.UnknownKey, fate == requests.KeyUnseen:
			k = izarUnread
		case fate != requests.TargetUnsigned || count.Fates[requests.WrongKey] > 0:
		case count.Fates[requests.KeyLost] > 0: // a source takes its target's finding
			k = izarKeyLost
		case count.Fates[requests.UnknownKey] > 0:
			k = izarUnread
		}
		j.findings.add(k, subject{text: "would be " + meaning.Words}).Validators = count.Fates[meaning.Fate]
		j.findings[k].validators += count.Fates[meaning.Fate]
	}
	if exits := j.findings[izarExits]; exits != nil && count.Epoch == nil {
		exits.severity = Note
	}
}

func findIzarKeys(staking []requests.Validator) map[tbls.PublicKey]requests.Validator {
	keyed := map[tbls.PublicKey]requests.Validator{}
	for _, v := range staking {
		if v.Renewal != nil {
			keyed[v.Key] = v
		}
	}
	return keyed
}

// izarHasCome also goes by the fork's date, since an outlook may be hours old.
func (j *judge) izarHasCome() bool {
	count := j.Izar.Count
	return j.Izar.HasCome || count != nil && count.Epoch != nil && j.epoch != nil && *count.Epoch <= *j.epoch
}

// noteIzarKey names those who lack a key before the fork too, while no duty shows it. A newcomer owes nothing until it signs.
func (j *judge) noteIzarKey(v *Validator, members committee, key requests.Validator) {
	if key.Renewal == nil || j.Izar.Sources[v.PublicKey] && !j.izarHasCome() {
		return
	}
	note := func(k *kind, why string) {
		j.findings.count(v, k, subject{text: fmt.Sprintf("the key of %v: %s", v.PublicKey, why)})
	}
	switch {
	case key.XMSSLost:
		j.findings.count(v, izarKeyLost, subject{})
	case j.keyTrouble(key.Evidence) == izarKeySpent:
		note(izarKeySpent, fmt.Sprint("it ran out in epoch ", key.XMSSEnd))
	case j.epoch != nil && *j.epoch >= key.Renewal.From:
		note(izarKeyRenewal, fmt.Sprint("it lasts only until epoch ", key.Renewal.By))
	case key.Renewal.Worn != "":
		note(izarKeyRenewal, key.Renewal.Worn)
	}
	for i := range members {
		m := &members[i]
		if slices.Contains(key.XMSSLacking, m.id) && m.seat.State == report.SeatSigning && m.trouble != izarKeyLacking {
			j.findings.count(v, izarKeyLacking, subject{operator: m.id})
		}
	}
}
