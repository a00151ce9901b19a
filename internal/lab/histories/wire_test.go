package histories

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/cheat"
)

// wire carries one connection from a command, or from another operator, to an operator. It delays each request, springs the command's traps,
// tells a cheat's lies, and shows the world what was asked and answered.
type wire struct {
	*command
	process    *process
	dice       dice
	toPool     net.Conn
	toOperator net.Conn
}

func (c *command) dial(_ context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
	conn, err := c.connect(record, key)
	return &keyapi.Conn{Conn: conn}, err
}

func (c *command) connect(record manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	w := c.w
	var p *process
	var d dice
	var cheats bool
	w.locked(func() {
		if c.reaches(w.operator(record.ID)) {
			p = w.operator(record.ID).process
		}
		cheats = w.operator(record.ID).cheatsNow()
		c.dialled[record.ID]++
		d = dice{rand.New(rand.NewPCG(c.wireSeed+uint64(record.ID), c.dialled[record.ID]))}
	})
	public := manifest.KeyOf(key)
	if p == nil || !p.manager.Admits(public[:]) {
		return nil, errors.New("connection refused")
	}
	poolsEnd, toPool := net.Pipe()
	operatorsEnd, toOperator := net.Pipe()
	if cheats {
		ways := []string{pick(d, "silent", "withhold", "stall", "tricks", "tricks", "tricks", "tricks", "tricks")}
		ways = ways[:d.IntN(2)] // a cheat is honest on half of its connections
		tricks := slog.New(trickCounter{noLog.Handler(), w})
		operatorsEnd = cheat.Conn(operatorsEnd, p.manager, d.IntN(1000), func() []string { return ways }, tricks)
	}
	hangUp := func() {
		_ = toPool.Close()
		_ = toOperator.Close()
	}
	context.AfterFunc(p.ctx, hangUp)
	w.running.Go(func() {
		_ = p.manager.ServePool(&keyapi.Conn{Conn: operatorsEnd}, public) // ends when either side hangs up
		_ = operatorsEnd.Close()
	})
	w.running.Go(func() {
		defer hangUp()
		line := &wire{command: c, process: p, dice: d, toPool: toPool, toOperator: toOperator}
		for line.carryOne() == nil {
		}
	})
	return poolsEnd, nil
}

var errLost = errors.New("the message is lost")

// carryOne carries a request, and then its response. A request that has left may arrive after its command has crashed.
func (x *wire) carryOne() error {
	w := x.w
	request, err := receive(x.toPool, keyapi.RequestFormat)
	if err != nil {
		return err
	}
	var sprung *trap
	var lost bool
	w.locked(func() {
		lost = x.isCut()
		if !lost {
			sprung = x.trapFor(request.Step)
		}
	})
	if lost {
		return errLost
	}
	w.sleep(x.dice.upTo(x.latency))
	if sprung != nil && sprung.kind == lateRequest {
		w.sleep(x.dice.upTo(pick(x.dice, 3*time.Second, 20*time.Second, 2*epochLength)))
	}
	w.locked(func() {
		lost = x.spring(sprung, before) || x.process.ctx.Err() != nil || x.crashed && x.dice.oneIn(2)
	})
	if lost {
		return errLost
	}

	if err := send(x.toOperator, keyapi.RequestFormat, request); err != nil {
		return err
	}
	_ = x.toOperator.SetReadDeadline(time.Now().Add(epochLength)) // a cheat may never answer
	response, err := receive(x.toOperator, keyapi.ResponseFormat)
	if err != nil {
		return err
	}

	var handedOver bool
	w.locked(func() {
		lost = x.process.ctx.Err() != nil
		if lost {
			return
		}
		if x.process.cheatsNow() {
			x.lie(request, response)
		} else if !x.process.cheat && request.Step == keyapi.ShowSwitch.Name {
			handedOver = x.noteHandovers(request, response)
		} else if !x.process.cheat && request.Step == keyapi.Accuse.Name {
			w.checkAccusations(x.process, request, response)
		} else if !x.process.cheat && request.Step == keyapi.Exit.Name && x.copy.stolen {
			w.checkThiefsExits(x.process, request, response)
		}
		if x.copy != nil && x.copy.stolen && request.Step == keyapi.ProveSwitch.Name && response.Results[0].Refusal == "" {
			w.cameUp(caseThiefSwitches)
		}
		lost = x.spring(sprung, after) || x.isCut()
	})
	if lost {
		return errLost
	}
	if err := send(x.toPool, keyapi.ResponseFormat, response); err != nil {
		return err
	}
	w.locked(func() {
		x.spring(sprung, answered)
		if handedOver {
			x.failAfterHandover()
		}
	})
	return nil
}

func (c *command) reaches(o *operator) bool {
	if c.caller != nil {
		return c.caller.ctx.Err() == nil && !c.w.isCut(c.caller.operator, o)
	}
	return !c.crashed && !c.cutOff[o.record.ID]
}

func (x *wire) isCut() bool { return !x.reaches(x.process.operator) }

func (x *wire) noteHandovers(request *keyapi.Request, response *keyapi.Response) (handedOver bool) {
	for i, result := range response.Results {
		if result.Refusal == "" {
			question := decode[keyapi.SwitchQuestion](request.Questions[i])
			handedOver = x.w.noteHandover(x.process, question, decode[keyapi.SwitchProgress](result.Answer)) || handedOver
		}
	}
	return handedOver
}

func receive[T any](conn net.Conn, format codec.Format[T]) (*T, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(conn, data); err != nil {
		return nil, err
	}
	return format.Decode(data)
}

func send[T any](conn net.Conn, format codec.Format[T], message *T) error {
	data := format.Encode(message)
	_, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
	return err
}

func decode[T any](raw codec.Raw) T { return must(codec.Unmarshal[T](raw)) }

func answer[A any](a A) keyapi.Result[codec.Raw] {
	return keyapi.Result[codec.Raw]{Answer: codec.Marshal(a)}
}

// lie adds to the tricks of package cheat, which only hinder. With these lies a cheat also helps where it must not.
func (x *wire) lie(request *keyapi.Request, response *keyapi.Response) {
	w := x.w
	o := x.process.operator
	for i, question := range request.Questions {
		result := &response.Results[i]
		switch {
		case request.Step == keyapi.ShowSwitch.Name && x.dice.oneIn(2):
			q := decode[keyapi.SwitchQuestion](question)
			if g := w.log.latest.Validator(q.ValidatorID).Generation(q.Generation); g != nil {
				w.cameUp(caseCheatHandsOver)
				next := w.epoch() + 1
				statement := manifest.HandoverStatement{Sharing: g.Sharing, Watermark: w.log.latest.Watermark(next)}
				handovers := []manifest.Handover{statement.Sign(o.record.ID, o.identity)}
				*result = answer(keyapi.SwitchProgress{Word: g.Word, From: next, Handovers: handovers})
			}
		case request.Step == keyapi.Survey.Name && x.dice.oneIn(2):
			w.cameUp(caseCheatMisreports)
			var claimed keyapi.Holding
			if x.dice.oneIn(2) {
				claimed.Shares = slices.Clone(w.log.sharings[decode[tbls.PublicKey](question)])
				claimed.Certified = claimed.Shares
				claimed.Withdrawn = true
			}
			*result = answer(claimed)
		}
	}
}

// trickCounter is the log of package cheat, which names each trick there.
type trickCounter struct {
	slog.Handler
	w *world
}

func (trickCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c trickCounter) Handle(_ context.Context, line slog.Record) error {
	line.Attrs(func(trick slog.Attr) bool {
		c.w.locked(func() { c.w.cameUp(caseOfTrick(trick.Value.String())) })
		return true
	})
	return nil
}
