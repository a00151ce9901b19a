package watch

import (
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// judgeValidators goes in batches, so that a report with only the troubled never holds all.
func (j *judge) judgeValidators() {
	const atOnce = 1 << 14
	if j.report.Validators = []Validator{}; !j.OnlyTroubled {
		j.report.Validators = make([]Validator, 0, len(j.Roster.Validators))
	}
	var members committee
	batch := make([]Validator, min(atOnce, len(j.Roster.Validators)))
	for logged := range slices.Chunk(j.Roster.Validators, atOnce) {
		for i, account := range j.lookUp(batch, logged) {
			v := &batch[i]
			members = j.judgeValidator(v, &logged[i], account, members[:0])
			if !j.OnlyTroubled || v.lacksMember() || v.Causes != nil {
				j.report.Validators = append(j.report.Validators, *v)
			}
		}
	}
}

// lookUp begins some validators' reports, and returns each one's account or nil. In a large pool each look misses the caches.
func (j *judge) lookUp(reports []Validator, all []report.ValidatorSummary) []*Account {
	const atOnce = 1024
	accounts := make([]*Account, len(all))
	fanout.Cores(1+len(accounts)/atOnce, func(part int) {
		for i := part * atOnce; i < min(len(accounts), (part+1)*atOnce); i++ {
			logged, v := &all[i], &reports[i]
			*v = Validator{PublicKey: logged.PublicKey, Generation: logged.Generation, FromEpoch: logged.FromEpoch}
			v.Customer = j.Roster.customerAt(v.PublicKey, j.epoch)
			if accounts[i] = j.Registry.Accounts[v.PublicKey]; accounts[i] != nil && j.report.Votes != nil {
				v.Vote = j.Earnings.Votes[accounts[i].Index]
			}
		}
	})
	return accounts
}

// seatOf returns the latest that we know of a member's seat.
func (j *judge) seatOf(logged *report.ValidatorSummary, member int) report.Seat {
	if word := j.speakers[logged.Members[member]].Word; word != nil {
		if seat, asked := word.Seats[logged.Sharing]; asked { // otherwise the roster's own survey is the later one
			return seat
		}
	}
	return logged.Seats[member]
}

// judgeValidator fills in v. It builds the committee in members, and returns that for the next call to use.
func (j *judge) judgeValidator(v *Validator, logged *report.ValidatorSummary, account *Account, members committee) committee {
	j.readAccount(v, account)
	owesIndex := j.owedVotes(v, account)
	key := j.Roster.izarKeys[v.PublicKey]
	key.Halted = logged.Needs == report.NeedsExit
	for i, id := range logged.Members {
		member := place{id: id, speaker: j.speakers[id], seat: j.seatOf(logged, i), owesIndex: owesIndex}
		member.needsImport = logged.Needs == report.NeedsImport
		member.keyTrouble = j.keyTrouble(key.Evidence)
		member.lacksKey = slices.Contains(key.XMSSLacking, id) && j.izarHasCome()
		member.isHeld = j.epoch != nil && *j.epoch < logged.HeldUntil
		// A start passes within two slots, and so costs a validator nothing that has no duties yet.
		if member.halt == starting && v.Status.isBeforeDuties() {
			member.speaker = &speaker{Word: member.Word, views: member.views}
		}
		members = append(members, member)
	}
	members.judge(j.epoch)
	v.Ready = members.with(harmless).count()
	v.Signing = members.signing()
	isBeingMade := j.isBeingMade(v, logged, members)
	if (v.Status == Exited || v.Status == Slashed) && !j.Registry.SyncSeats[account.Index] {
		v.Signing = Ended
	} else if isBeingMade || v.Status.isBeforeDuties() && slices.ContainsFunc(members, place.isChecking) {
		v.Signing = New // an import's check cannot end before the validator is active
	}
	if v.Status == NotDeposited && slices.ContainsFunc(members, place.isChecking) {
		j.findings.count(v, importNotOnChain, subject{text: fmt.Sprintf("the chain has no account or deposit for %v", v.PublicKey)})
	} else if v.Status == NotDeposited {
		j.findings.count(v, notDeposited, subject{})
	}
	j.report.Signing[v.Signing]++
	j.report.Status[v.Status]++

	v.Members = make([]Member, len(members))
	for i := range members {
		v.Members[i].ID = members[i].id
	}
	switch {
	case v.Signing == Ended:
	case isBeingMade:
		j.noteWork(v, logged)
	default:
		j.noteMembers(v, members)
		j.noteLinks(v, members)
		j.noteWork(v, logged)
		j.noteNewcomers(v, logged)
		j.noteIzarKey(v, members, key)
	}
	return members
}

func (s Status) isBeforeDuties() bool { return s == NotDeposited || s == DepositQueued || s == Pending }

func (p place) isChecking() bool { return p.seat.State == report.SeatDoppelgangerChecking }

// keyTrouble returns what stops a key whatever its members do. Their seats show the other standings, with their names.
func (j *judge) keyTrouble(evidence survey.Evidence) *kind {
	var epoch duty.Epoch
	if j.epoch != nil {
		epoch = *j.epoch
	}
	switch evidence.Standing(epoch, j.izarHasCome()) {
	case survey.Halted:
		return keyHalted
	case survey.Spent:
		return izarKeySpent
	default:
		return nil
	}
}

// noteNewcomers names the new members of a resharing that could not take over now.
func (j *judge) noteNewcomers(v *Validator, logged *report.ValidatorSummary) {
	for _, id := range logged.NextMembers {
		switch s := j.speakers[id]; {
		case slices.Contains(logged.Members, id):
		case s == nil || s.Word == nil:
			j.findings.count(v, newcomerFails, subject{id, silent.text})
		case s.halt != nil && s.halt != starting:
			j.findings.count(v, newcomerFails, subject{id, s.halt.text})
		}
	}
}

// isBeingMade reports whether a key awaits its first certificate, and has no stake. Every creation is like that until it
// is final. A key that the chain's reader has not looked up yet is as new as the roster.
func (j *judge) isBeingMade(v *Validator, logged *report.ValidatorSummary, members committee) bool {
	isRead := j.Registry.Problem == "" && j.Registry.Deposits.Problem == ""
	return logged.AwaitsDeposit && logged.Generation == 0 && isRead && v.Index == nil && v.Status != DepositQueued &&
		slices.ContainsFunc(members, func(p place) bool { return p.seat.State == report.SeatUncertified })
}

// owedVotes reports whether a validator's present members have owed it a vote in an earlier epoch.
// A member that knows no index asks its node once in each epoch.
func (j *judge) owedVotes(v *Validator, account *Account) bool {
	return account != nil && account.Status.Active() && j.epoch != nil &&
		*j.epoch > max(account.Activation, v.FromEpoch)
}

func (j *judge) readAccount(v *Validator, account *Account) {
	current := j.Registry.Problem == ""
	v.Status = StatusUnknown
	if account == nil {
		if _, read := j.Registry.Accounts[v.PublicKey]; read && current {
			j.readDeposit(v)
		}
		return
	}
	v.Index = &account.Index
	if v.Vote == VoteMissed {
		j.findings.count(v, votesMissed, subject{text: fmt.Sprint("the chain has no vote of epoch ", j.Earnings.Epoch)})
	}
	status := statusOf(account)
	if current || status == Exited || status == Slashed { // no later reading can change those two
		v.Status = status
	}
	if current {
		v.Gwei = &account.Gwei
		*j.report.Gwei += account.Gwei
	}
	// The alarm ends once the stake is free, some five weeks later.
	if status == Slashed && !strings.HasPrefix(string(account.Status), "withdrawal") {
		j.findings.count(v, slashed, subject{text: fmt.Sprintf("validator %d is SLASHED", account.Index)})
	}
}

func statusOf(account *Account) Status {
	switch s := account.Status; {
	case account.Slashed:
		return Slashed
	case s.Active() && s.Leaving():
		return Exiting
	case s.Active():
		return Active
	case strings.HasPrefix(string(s), "exited"), strings.HasPrefix(string(s), "withdrawal"):
		return Exited
	case strings.HasPrefix(string(s), "pending"):
		return Pending
	}
	return StatusUnknown
}

func (j *judge) noteMembers(v *Validator, members committee) {
	for i := range members {
		member := &members[i]
		operator := j.operators[member.id]
		operator.Seats++
		if v.Vote != VoteUnknown {
			operator.VotesOwed++
		}
		if v.Vote == VoteMissed {
			operator.VotesMissed++
		}
		if member.stopsAfter(j.epoch) {
			const text = "has handed it over, and STOPS SIGNING in epoch %d until the resharing is finished"
			j.findings.count(v, willStop, subject{operator: member.id, text: fmt.Sprintf(text, member.seat.StopsAt)})
		}
		if member.trouble == nil {
			continue
		}
		v.Members[i].Trouble = member.trouble.cause
		if member.trouble == member.keyTrouble {
			continue // the finding names the key, and no member
		}
		if (member.trouble == silent || member.trouble == down) && slices.Contains(j.Roster.Log.Outdated, member.id) {
			continue // it has refused our version, which another finding says
		}
		j.findings.count(v, member.trouble, subject{operator: member.id})
		if member.trouble == silent && v.Signing == Unknown && members.seemsGone() {
			j.findings[silent].severity = Critical
		}
		if member.trouble.blameless {
			continue
		}
		j.troubles[trouble{member.id, member.trouble}]++
		operator.Failing++
		if v.Signing == Stopped {
			operator.Stopped++
		}
		// A lasting trouble with a share must not hide behind a passing one of the whole operator.
		if member.trouble == member.halt && member.seat.State != report.SeatSigning &&
			!member.stopsAfter(j.epoch) {
			j.findings.count(v, member.seatKind(), subject{operator: member.id})
		}
	}
}

// noteLinks names the broken links between members that are otherwise ready.
// A case is about whoever says so. Thus a liar cannot put an honest member's name on a finding.
func (j *judge) noteLinks(v *Validator, members committee) {
	ready := members.with(harmless)
	for a := range members {
		if members[a].frail != 0 {
			j.findings.count(v, oneForwarder, subject{operator: members[a].id})
		}
		if !ready.has(a) || members[a].unlinked&ready == 0 {
			continue
		}
		for b := range members {
			if !ready.has(b) || !members[a].unlinked.has(b) {
				continue
			}
			other := j.Roster.Names[members[b].id]
			switch {
			case !members[b].unlinked.has(a):
				j.findings.count(v, brokenLink, subject{members[a].id, "says that it has no link to " + other})
			case a < b:
				j.findings.count(v, brokenLink, subject{members[a].id, "and " + other + " cannot link"})
			}
		}
	}
}

func (j *judge) noteWork(v *Validator, logged *report.ValidatorSummary) {
	for _, id := range logged.Retired {
		j.findings.count(v, retired, subject{operator: id})
	}
	for _, id := range logged.Unerased {
		j.findings.count(v, unerased, subject{operator: id})
	}
	deposited := logged.Needs == report.NeedsDeposit && v.Index != nil
	switch text := needTexts[logged.Needs]; {
	case logged.Needs == report.NeedsExit:
		j.findings.count(v, keyHalted, subject{text: fmt.Sprintf("the key %v is halted", v.PublicKey)})
	case logged.Needs == report.NeedsHandover:
		j.findings.count(v, switching, subject{text: fmt.Sprintf("%s, from epoch %d", text, logged.SwitchesAt)})
	case logged.HandoverWaits != "":
		j.findings.count(v, unfinished, subject{text: text + ". Of one former member, " + logged.HandoverWaits})
	case logged.Needs != "" && !deposited:
		j.findings.count(v, unfinished, subject{text: text})
	}
}

// sortValidators puts the worst first, and otherwise keeps the log's order.
func sortValidators(all []Validator) {
	ranks := make([][]int32, 1+2*len(Signings))
	for i := range all {
		v := &all[i]
		rank := 2 + 2*slices.Index(Signings, v.Signing)
		if v.Vote == VoteMissed {
			rank--
		}
		if slices.Contains(v.Causes, slashed.cause) {
			rank = 0
		}
		ranks[rank] = append(ranks[rank], int32(i))
	}
	// A copy would be the largest thing in memory, so each cycle of the order is followed in place.
	from := slices.Concat(ranks...)
	for first := range int32(len(from)) {
		at := first
		for from[at] != first {
			next := from[at]
			all[at], all[next] = all[next], all[at]
			from[at], at = at, next
		}
		from[at] = at
	}
}
