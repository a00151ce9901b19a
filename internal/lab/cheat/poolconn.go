package cheat

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"

	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/codec"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/parley"
	"github.com/splitkey/splitkey/internal/slashing"
)

// lengthSize is that of the length before each message.
const lengthSize = 4

// poolConn is the desk's connection to a pool. The desk reads one request, and writes all of its answers at once.
type poolConn struct {
	net.Conn
	cheat   *cheat
	request []byte
}

func (m *poolConn) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.request = append(m.request, b[:n]...)
	return n, err
}

func (m *poolConn) Write(b []byte) (int, error) {
	r, err := parley.RequestFormat.Decode(m.request[lengthSize:])
	if err != nil {
		return 0, err
	}
	m.request = nil
	ways := m.cheat.how()
	if len(ways) == 0 {
		return m.Conn.Write(b)
	}
	if slices.ContainsFunc(ways, func(way string) bool { return silences[way] == r.Step }) {
		m.cheat.log.Info("cheating", "by", "silence when asked to "+r.Step)
		return len(b), nil
	}
	answers, err := m.cheat.bend(*r, b[lengthSize:])
	if err == nil {
		_, err = m.Conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(answers))), answers...))
	}
	return len(b), err
}

// bend returns what to say in place of the honest answers.
func (c *cheat) bend(r parley.Request, honest []byte) ([]byte, error) {
	switch r.Step {
	case parley.Open.Name:
		return bendEach(r, honest, func(o parley.Opening, _ *parley.Admission) trick { return c.chooseTrick(o.Session) })
	case parley.Exchange.Name:
		return bendEach(r, honest, func(a parley.Awaited, _ *ceremony.DealReview) trick { return c.inSession(a.Session).trick })
	case parley.Justify.Name:
		return bendEach(r, honest, c.answer)
	case parley.OpenJustification.Name:
		return bendEach(r, honest, c.unseal)
	case parley.Store.Name:
		return bendEach(r, honest, c.store)
	case parley.Handover.Name:
		return bendEach(r, honest, c.handover)
	case parley.Commit.Name:
		return bendEach(r, honest, c.commit)
	}
	return honest, nil
}

// bendEach has bend change every answer in place, and refuses the question if that is the trick which bend returns.
func bendEach[Q, A any](r parley.Request, honest []byte, bend func(Q, *A) trick) ([]byte, error) {
	response, err := parley.ResponseFormat.Decode(honest)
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
			response.Results[i] = parley.Result[codec.Raw]{Refusal: "we will not " + r.Step}
		} else {
			response.Results[i].Answer = codec.Marshal(answer)
		}
	}
	return parley.ResponseFormat.Encode(response), nil
}

func (c *cheat) answer(a ceremony.Complaint, s *ceremony.Justification) trick {
	r := c.inSession(a.Session)
	switch r.trick {
	case withhold:
		return refuse(parley.Justify.Name)
	case forge:
		*s, _ = r.double.Justify(a) // the honest part has just answered it
	}
	return r.trick
}

func (c *cheat) unseal(s ceremony.Justification, disclosed *[]byte) trick {
	t := c.inSession(s.Complaint.Session).trick
	if t == accuse {
		*disclosed = s.Complaint.Key
	}
	return t
}

func (c *cheat) store(choice parley.Choice, r *parley.Receipt) trick {
	t := c.inSession(choice.Session).trick
	if t == falseRecord {
		slices.Reverse(r.Sharing.Shares)
		r.Signature = deed.Sign(c.identity, r.Sharing.Digest())
	}
	return t
}

func (c *cheat) handover(h parley.HandoverRequest, r *deed.Handover) trick {
	t := c.inRecord(h.Sharing)
	switch t {
	case hugeLimit:
		r.SigningLimit = slashing.Watermark{Source: 1 << 60, Target: 1 << 60, Slot: 1 << 60}
	case lateLimit:
		r.SigningLimit.Source += 2
		r.SigningLimit.Target += 2
		r.SigningLimit.Slot += 2 * duty.Slot(c.Host.Chain().SlotsPerEpoch)
	case noLimit:
		r.SigningLimit = slashing.Watermark{}
	}
	r.Signature = deed.Sign(c.identity, r.Digest(h.Sharing.Digest()))
	return t
}

func (c *cheat) commit(cert deed.Certificate, a *parley.Committed) trick {
	t := c.inRecord(cert.Sharing)
	if t == falseShare {
		slices.Reverse(a.Deposit)
	}
	return t
}
