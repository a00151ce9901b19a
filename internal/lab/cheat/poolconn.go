package cheat

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// lengthSize is the size of the length prefix before each message.
const lengthSize = 4

// poolConn is the key manager's connection to a pool.
// The key manager reads one request, and writes all of its answers at once.
type poolConn struct {
	net.Conn
	cheat   *cheat
	request []byte
	// takenOver is the step after which the connection carries streams, and no more requests. It is set before they begin.
	takenOver string
	spoilt    atomic.Bool
}

func (p *poolConn) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	if p.takenOver == "" {
		p.request = append(p.request, b[:n]...)
	}
	return n, err
}

// writeStream spoils a table while we cheat.
func (p *poolConn) writeStream(frame []byte) (int, error) {
	const longestHeader = 64
	if strings.HasPrefix(p.takenOver, keyapi.FetchTable.Name) && len(frame) > longestHeader && len(p.cheat.how()) > 0 && !p.spoilt.Swap(true) {
		p.cheat.log.Info("cheating", "by", "a false table")
		frame = slices.Clone(frame)
		frame[len(frame)-1] ^= 1
	}
	return p.Conn.Write(frame)
}

func (p *poolConn) Write(b []byte) (int, error) {
	if p.takenOver != "" {
		return p.writeStream(b)
	}
	r, err := keyapi.RequestFormat.Decode(p.request[lengthSize:])
	if err != nil {
		return 0, err
	}
	p.request = nil
	if slices.Contains([]string{keyapi.FetchTable.Name, keyapi.FetchTableFrom.Name, keyapi.JoinCeremony.Name, keyapi.TakeProbe.Name}, r.Step) {
		p.takenOver = r.Step
	}
	ways := p.cheat.how()
	if len(ways) == 0 {
		return p.Conn.Write(b)
	}
	if slices.ContainsFunc(ways, func(way string) bool { return silences[way] == r.Step }) {
		p.cheat.log.Info("cheating", "by", "silence at the step "+r.Step)
		return len(b), nil
	}
	answers, err := p.cheat.bend(*r, b[lengthSize:])
	if err == nil {
		_, err = p.Conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(answers))), answers...))
	}
	return len(b), err
}

// bend returns what to say in place of the honest answers.
func (c *cheat) bend(r keyapi.Request, honest []byte) ([]byte, error) {
	switch r.Step {
	case keyapi.Open.Name:
		return bendEach(r, honest, func(o keyapi.Opening, _ *keyapi.Joining) trick { return c.chooseTrick(o.Session) })
	case keyapi.Deal.Name:
		return bendEach(r, honest, c.deal)
	case keyapi.Receive.Name:
		return bendEach(r, honest, c.receive)
	case keyapi.ProveSwitch.Name:
		return bendEach(r, honest, c.proveSwitch)
	case keyapi.Store.Name:
		return bendEach(r, honest, c.store)
	case keyapi.ShowSwitch.Name:
		return bendEach(r, honest, c.showSwitch)
	case keyapi.SignDeposit.Name:
		return bendEach(r, honest, c.signDeposit)
	case keyapi.ListSuspects.Name:
		return bendEach(r, honest, c.slander)
	case keyapi.Accuse.Name:
		return c.accuseAnybody(r)
	}
	return honest, nil
}

// bendEach lets bend change every answer in place.
// If bend returns the trick of refusing this step, a refusal replaces the answer.
func bendEach[Q, A any](r keyapi.Request, honest []byte, bend func(Q, *A) trick) ([]byte, error) {
	response, err := keyapi.ResponseFormat.Decode(honest)
	if err != nil {
		return nil, err
	}
	for i, result := range response.Results {
		if result.Refusal != "" {
			continue
		}
		question, badQuestion := codec.Unmarshal[Q](r.Questions[i])
		answer, badAnswer := codec.Unmarshal[A](result.Answer)
		if err := errors.Join(badQuestion, badAnswer); err != nil {
			return nil, err
		}
		if bend(question, &answer) == refuse(r.Step) {
			response.Results[i] = keyapi.Result[codec.Raw]{Refusal: "we refuse the step " + r.Step}
		} else {
			response.Results[i].Answer = codec.Marshal(answer)
		}
	}
	return keyapi.ResponseFormat.Encode(response), nil
}

func (c *cheat) deal(request dkg.DealRequest, sealed *dkg.SealedDeal) trick {
	a := c.inSession(request.Session)
	if a.forged == nil {
		return a.trick // the session opened before we began to cheat
	}
	deal := a.forged[a.members.Place(request.From)] // the honest participant has just answered this request
	switch {
	case a.trick == spoil:
		deal.Dealing = sealed.Dealing
	case a.trick == forge, a.trick == twoFaced && request.From%2 == 1:
	default:
		return a.trick
	}
	*sealed, _ = deal.SealTo(request, c.identity)
	return a.trick
}

func (c *cheat) receive(sealed dkg.SealedDeal, disclosed *[]byte) trick {
	t := c.inSession(sealed.Request.Session).trick
	if t == accuse {
		*disclosed = sealed.Request.Key
	}
	return t
}

func (c *cheat) proveSwitch(request keyapi.SwitchRequest, partial *[]byte) trick {
	t := c.inSharing(request.SharingName)
	if t == falsePartial {
		slices.Reverse(*partial)
	}
	return t
}

func (c *cheat) store(choice keyapi.Choice, r *keyapi.Receipt) trick {
	t := c.inSession(choice.Session).trick
	if t == falseSharing {
		slices.Reverse(r.Sharing.Shares)
		r.Signature = manifest.Sign(c.identity, r.Sharing.Digest())
	}
	return t
}

// showSwitch passes off a handover at another watermark as one for the next epoch, and hides the true ones.
func (c *cheat) showSwitch(q keyapi.SwitchQuestion, p *keyapi.SwitchProgress) trick {
	t, chain := c.inValidatorID(q.ValidatorID), c.Host.Chain()
	statement := manifest.HandoverStatement{Sharing: c.loggedSharing(q.GenerationName)}
	switch t {
	case falseProof:
		slices.Reverse(p.Proof[:])
		return t
	case falseWord:
		p.Word[0]++
		return t
	case hugeLimit:
		statement.Watermark = duty.Watermark{Source: 1 << 60, Target: 1 << 60, Slot: 1 << 60}
	case lateLimit:
		statement.Watermark = manifest.WatermarkOf(p.From+2, chain.SlotsPerEpoch)
	case noLimit:
	default:
		return t
	}
	p.Certificate = nil
	p.Handovers = []manifest.Handover{statement.Sign(c.ShareDB.Contents().Record.ID, c.identity)}
	return t
}

func (c *cheat) loggedSharing(name keyapi.GenerationName) manifest.Digest {
	for _, pool := range c.Logs.Pools() {
		if log := c.Logs.Final(pool); log != nil && log.Validator(name.ValidatorID).Generation(name.Generation) != nil {
			return log.Validator(name.ValidatorID).Generation(name.Generation).Sharing
		}
	}
	return manifest.Digest{}
}

func (c *cheat) signDeposit(request keyapi.SwitchRequest, partial *[]byte) trick {
	t := c.inSharing(request.SharingName)
	if t == falseShare {
		slices.Reverse(*partial)
	}
	return t
}
