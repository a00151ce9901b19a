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
		return bendEach(r, honest, func(o parley.Opening, _ *parley.Admission) trick { return c.chooseTrick(o.Item) })
	case parley.Exchange.Name:
		return bendEach(r, honest, func(a parley.Awaited, _ *ceremony.Report) trick { return c.inItem(a.Item).trick })
	case parley.Answer.Name:
		return bendEach(r, honest, c.answer)
	case parley.Unseal.Name:
		return bendEach(r, honest, c.unseal)
	case parley.Store.Name:
		return bendEach(r, honest, c.store)
	case parley.Release.Name:
		return bendEach(r, honest, c.release)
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

func (c *cheat) answer(a ceremony.Appeal, s *ceremony.Sealed) trick {
	r := c.inItem(a.Item)
	switch r.trick {
	case withhold:
		return refuse(parley.Answer.Name)
	case forge:
		*s, _ = r.double.Answer(a) // the honest part has just answered it
	}
	return r.trick
}

func (c *cheat) unseal(s ceremony.Sealed, disclosed *[]byte) trick {
	t := c.inItem(s.Appeal.Item).trick
	if t == accuse {
		*disclosed = s.Appeal.Key
	}
	return t
}

func (c *cheat) store(choice parley.Choice, r *parley.Receipt) trick {
	t := c.inItem(choice.Item).trick
	if t == falseRecord {
		slices.Reverse(r.Record.Shares)
		r.Signature = deed.Sign(c.identity, r.Record.Digest())
	}
	return t
}

func (c *cheat) release(h parley.Handover, r *deed.Release) trick {
	t := c.inRecord(h.Record)
	switch t {
	case hugeCeiling:
		r.Ceiling = slashing.Floor{Source: 1 << 60, Target: 1 << 60, Slot: 1 << 60}
	case lateCeiling:
		r.Ceiling.Source += 2
		r.Ceiling.Target += 2
		r.Ceiling.Slot += 2 * duty.Slot(c.Host.Chain().SlotsPerEpoch)
	case noCeiling:
		r.Ceiling = slashing.Floor{}
	}
	r.Signature = deed.Sign(c.identity, r.Digest(h.Record.Digest()))
	return t
}

func (c *cheat) commit(cert deed.Certificate, a *parley.Committed) trick {
	t := c.inRecord(cert.Record)
	if t == falseShare {
		slices.Reverse(a.Deposit)
	}
	return t
}
