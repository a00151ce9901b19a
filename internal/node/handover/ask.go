package handover

import (
	"context"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// party is one of a pool's operators.
type party struct {
	pool manifest.Digest
	id   cluster.OperatorID
}

// asker is the goroutine that asks one party, for as long as a switch of that party is due. So a silent party holds up
// no other, and a round costs no handshake.
type asker struct {
	rounds chan []inquiry // it misses those that come while it is asking
	stop   context.CancelFunc
}

// inquiry is one question, with the switch that it is about.
type inquiry struct {
	about    *openSwitch
	question keyapi.SwitchQuestion
}

// askParties asks each other party of each due switch, and reports whether any switch is due.
func (a *Agent) askParties(ctx context.Context, askers *sync.WaitGroup, now duty.Epoch, givesWay bool) (due bool) {
	byParty := a.inquiries(now, givesWay)
	for to, idle := range a.askers {
		if _, isParty := byParty[to]; !isParty {
			idle.stop()
			delete(a.askers, to)
		}
	}
	for to, inquiries := range byParty {
		if known := a.askers[to]; known != nil {
			select {
			case known.rounds <- inquiries:
			default:
			}
			continue
		}
		asking, stop := context.WithCancel(ctx)
		rounds := make(chan []inquiry)
		a.askers[to] = &asker{rounds, stop}
		askers.Go(func() { a.keepAsking(asking, to, inquiries, rounds) })
	}
	return len(byParty) > 0
}

func (a *Agent) inquiries(now duty.Epoch, givesWay bool) map[party][]inquiry {
	a.mu.Lock()
	defer a.mu.Unlock()
	byParty := map[party][]inquiry{}
	for _, s := range a.switches {
		if !s.isDue(now) {
			continue
		}
		r := s.roundOf(now)
		// A certificate that a duty may soon need is always asked for.
		mayWait := givesWay && s.logged.FirstEpoch > now
		needsProofs := !givesWay && a.needsProofs(s)
		for _, id := range cluster.Union(s.former.IDs(), s.members.IDs()) {
			to := party{s.pool, id}
			if id == a.self.ID {
				continue
			}
			if mayWait {
				byParty[to] = slices.Clip(byParty[to]) // no question, but its line stays open
				continue
			}
			byParty[to] = append(byParty[to], inquiry{s, keyapi.SwitchQuestion{
				GenerationName: s.GenerationName,
				WantsSharing:   s.sharing == nil,
				WantsProof:     needsProofs && s.members.Has(id) && !r.hasProofOf(id),
			}})
		}
	}
	return byParty
}

func (a *Agent) keepAsking(ctx context.Context, to party, inquiries []inquiry, rounds <-chan []inquiry) {
	line := &keyenv.Line{Env: a.Env, Pool: to.pool}
	defer line.Close()
	for {
		if log := a.Logs.Final(to.pool); log != nil {
			line.To = log.Operators[to.id]
			a.ask(ctx, line, log, inquiries)
		}
		select {
		case inquiries = <-rounds:
		case <-ctx.Done():
			return
		}
	}
}

// askedAtOnce keeps the proofs of one request within the time that an operator has for it.
const askedAtOnce = 256

// ask gives up at any failure, since the next round asks again.
func (a *Agent) ask(ctx context.Context, line *keyenv.Line, log *poolstate.State, inquiries []inquiry) {
	for chunk := range slices.Chunk(inquiries, askedAtOnce) {
		var questions []keyapi.SwitchQuestion
		for _, q := range chunk {
			questions = append(questions, q.question)
		}
		asked, _, _ := a.Epoch()
		results, err := keyenv.Ask(ctx, line, keyapi.ShowSwitch, questions)
		if err != nil {
			return
		}
		for i, result := range results {
			if result.Refusal == "" {
				a.hear(log, line.To.ID, chunk[i], &result.Answer, asked)
			}
		}
		wait.Signal(a.woken)
	}
}

// hear takes in one party's answer to a question that was asked in an epoch. No signature is checked under the lock.
func (a *Agent) hear(log *poolstate.State, from cluster.OperatorID, q inquiry, answer *keyapi.SwitchProgress, asked duty.Epoch) {
	s := q.about
	if answer.Certificate != nil {
		a.hearCertificate(log, s, answer.Certificate)
		return
	}
	if answer.Word != s.logged.Word || s.logged.OfOldLog() {
		return
	}
	isSharing := answer.Sharing != nil && answer.Sharing.Digest() == s.logged.Sharing && log.Mandates(answer.Sharing)
	handovers := a.soundHandovers(s, answer, asked)

	a.mu.Lock()
	defer a.mu.Unlock()
	if s.former.Has(from) {
		s.agreed[from] = true
	}
	if isSharing && s.sharing == nil {
		s.sharing = answer.Sharing
	}
	s.complete(answer.From, handovers)
	if s.round.epoch == asked && answer.From == asked+1 {
		s.add(asked, handovers...)
	}
	if s.round.epoch == asked && s.members.Has(from) {
		s.round.answered[from] = true
	}
	// A proof that is asked for at an epoch's end may be for the next, and is then no lie.
	if s.round.epoch == asked && answer.From == asked+1 && q.question.WantsProof && answer.Proof != (tbls.Signature{}) {
		s.round.offer(from, answer.Proof)
	}
}

// soundHandovers returns those of an answer's handovers that are signed, of different members, and of use to us.
func (a *Agent) soundHandovers(s *openSwitch, answer *keyapi.SwitchProgress, asked duty.Epoch) (sound []manifest.Handover) {
	a.mu.Lock()
	isWhole := s.handovers != nil
	var known []manifest.Handover
	if s.round.epoch+1 == answer.From {
		known = slices.Clone(s.round.handovers)
	}
	a.mu.Unlock()
	if isWhole || answer.From < s.logged.FirstEpoch || answer.From > asked+1 {
		return nil
	}
	statement := s.statement(a.Host.Chain(), answer.From)
	for _, h := range keyenv.AtMost(answer.Handovers, len(s.former)) {
		isRepeat := slices.ContainsFunc(sound, func(other manifest.Handover) bool { return other.From == h.From })
		if !isRepeat && (slices.Contains(known, h) || statement.Check(s.former, h) == nil) {
			sound = append(sound, h)
		}
	}
	return sound
}

// hearCertificate takes a certificate of a switch's generation, or of a later one.
func (a *Agent) hearCertificate(log *poolstate.State, s *openSwitch, cert *manifest.Certificate) {
	a.mu.Lock()
	needless := s.settled || s.unsaved != nil
	a.mu.Unlock()
	if needless || cert.ValidatorID != s.ValidatorID || cert.Generation < s.Generation || log.Backs(cert) != nil || cert.Verify() != nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s.unsaved = cert
	// If our vault does not know the key, only this tells us that the generation has begun.
	if certified := a.switches[s.at(cert.Generation)]; certified != nil && !cert.OfOldLog {
		certified.complete(cert.LowWatermark.Target, cert.Handovers)
	} else if certified != nil {
		certified.from = cert.LowWatermark.Target
	}
}
