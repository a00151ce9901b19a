package qbft_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// A step of a fuzzed script is one byte for each of these.
const (
	stepType      = iota // zero is a timeout
	stepFrom             // the link
	stepRound            // of the message
	stepPrepared         // the round that its first report claims
	stepValue            // a word of the vocabulary, and above that a bit that sends it along
	stepReporters        // a bit for each signer of a report
	stepVoters           // a bit for each of them that voted for the value
	stepLength
)

// FuzzReceive signs what the fuzzer asks for with any member's key, since random bytes would stop at the
// signature. With that many Byzantine members nothing is left of agreement, but a member must still keep its own word.
func FuzzReceive(f *testing.F) {
	f.Add(false, []byte{1, 0, 1, 0, 4, 0, 0, 2, 0, 1, 0, 0, 0, 0, 2, 2, 1, 0, 0, 0, 0, 3, 0, 1, 0, 0, 0, 0, 3, 2, 1, 0, 0, 0, 0})
	f.Add(true, []byte{2, 0, 1, 0, 4, 0, 0, 2, 2, 1, 0, 6, 0, 0, 4, 0, 2, 1, 4, 1, 1, 4, 2, 2, 0, 0, 4, 4, 1, 2, 3, 2, 5, 13, 13})
	f.Add(true, []byte{0, 0, 0, 0, 0, 0, 0, 2, 0, 2, 0, 1, 0, 0, 2, 2, 2, 0, 1, 0, 0, 2, 3, 2, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Add(false, []byte{5, 0, 1, 0, 7, 0, 0, 5, 2, 2, 0, 7, 0, 0, 4, 3, 16, 0, 0, 0, 0, 9, 200, 17, 255, 0, 255, 255})
	f.Fuzz(func(t *testing.T, leaderless bool, script []byte) {
		c := newCast(t, 4)
		c.Leaderless = leaderless
		a := c.actor(1).offers("b")
		for step := range slices.Chunk(script[:min(len(script)/stepLength, 64)*stepLength], stepLength) {
			round, decision := a.Phase().Round, string(a.Decision())
			if step[stepType] == 0 {
				a.timesOut()
			} else {
				sent, _ := a.Receive(qbft.Member(step[stepFrom]), c.fuzzed(step)) // a refusal is as good an outcome as any
				a.said = append(a.said, sent...)
			}
			if now := string(a.Decision()); a.Phase().Round < round || now == invalid || decision != nothing && now != decision {
				t.Fatalf("from round %d and decision %q to round %d and decision %q", round, decision, a.Phase().Round, now)
			}
		}
		type occasion struct {
			qbft.Type
			qbft.Round
			to qbft.Member
		}
		first := map[occasion]string{}
		for _, out := range a.said {
			at, text := occasion{out.Type, out.Round, out.To}, line(out.Message)
			if earlier, ok := first[at]; ok && earlier != text || word(out.Digest) == invalid {
				t.Fatalf("said %s", text)
			}
			first[at] = text
			if out.To == qbft.Everyone {
				out.To = 0
			}
			c.actor(out.To).receives(letter{a.self, out.Message}, nil)
		}
	})
}

func (c *cast) fuzzed(step []byte) qbft.Message {
	value := vocabulary[step[stepValue]&3]
	m := qbft.Message{Type: qbft.Type(step[stepType]), Round: qbft.Round(step[stepRound]), Digest: digest(value)}
	if step[stepValue]&4 != 0 {
		m.Value = []byte(value)
	}
	prepared := qbft.Round(step[stepPrepared])
	for signer := range qbft.Member(8) {
		if step[stepReporters]>>signer&1 != 0 {
			voted := slices.Repeat([]string{value}, int(step[stepVoters]>>signer&1*step[stepRound]))
			m.Reports = append(m.Reports, c.claim(signer, m.Round, prepared, value, voted...).Reports...)
			prepared = 0
		}
	}
	return m
}
