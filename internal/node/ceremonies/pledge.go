package ceremonies

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// A liar that holds back its signature has the whole certificate, and can show it to anybody at any time. If two members
// stored the key and the third erased its secrets, the validator could never get one. So the log draws a line that all see
// alike, a resharing. Before it, any sound certificate is taken, and nobody who has signed erases. After it, a member takes
// one that two others show, and erases only if none shows it. A liar moves that count by one. See model/chainlog/pledges.go.

// isOvertaken reports whether the line is final.
func (j *job) isOvertaken() bool {
	final := j.Logs.Final(j.order.Pool)
	return final != nil && j.order.IsOvertaken(final)
}

// isBeforeTheLine reports whether a head that has all final records shows no such line.
func (j *job) isBeforeTheLine() bool {
	return j.CheckFreshHead(j.order.Pool) == nil && !j.order.IsOvertaken(j.Logs.Head(j.order.Pool))
}

// stayers returns the other seats whose members every later generation has kept. Only their word counts, so that the
// guardian can get past one that is dead, or alone has the key.
func (j *job) stayers(log *poolstate.State) []txmss.Seat {
	v := log.Validator(j.order.ValidatorID)
	if v.Generation(j.order.Generation) == nil || !v.HasSeats() {
		return nil
	}
	return slices.DeleteFunc(j.otherSeats(), func(seat txmss.Seat) bool {
		return slices.ContainsFunc(v.Generations[j.order.Generation:], func(g poolstate.Generation) bool {
			return log.Committee(g.Members).PlaceOf(j.order.Members[seat]) < 0
		})
	})
}

func (j *job) isOurs(certificate *izarkey.Certificate) bool {
	_, err := j.member.Holding(certificate)
	return err == nil
}

// findCertificate returns our charter's certificate if enough other members show it, or else nil.
func (j *job) findCertificate(standings [txmss.Members]keyapi.CeremonyStanding) *izarkey.Certificate {
	if j.CheckFreshHead(j.order.Pool) != nil {
		return nil
	}
	showing := slices.DeleteFunc(j.stayers(j.Logs.Head(j.order.Pool)), func(seat txmss.Seat) bool {
		return !j.isOurs(standings[seat].Certificate)
	})
	if len(showing) > 1 || len(showing) == 1 && j.isBeforeTheLine() {
		return standings[showing[0]].Certificate
	}
	return nil
}

func (j *job) whyNotTaken() error {
	return cmp.Or(j.CheckFreshHead(j.order.Pool), errors.New("it has been reshared, and fewer than two members show the key"))
}

// adopt takes up a halted ceremony again, for a certificate that the pool has shown.
func (j *job) adopt(certificate *izarkey.Certificate) error {
	if !j.isBeforeTheLine() {
		if standings, _ := j.askAll(j.running); j.findCertificate(standings) == nil {
			return j.whyNotTaken()
		}
	}
	return j.resume(certificate)
}

// checkErasable takes up a halted ceremony again if its key exists. The pool checks that too, but its hot key may be stolen.
func (j *job) checkErasable() error {
	if !j.isHalted() {
		return errors.New("the ceremony is not halted")
	}
	if !j.member.Progress().Pledged {
		return nil
	}
	isOvertaken, asked := j.isOvertaken(), j.otherSeats() // before the others are asked, so that each answer is from after the line
	if isOvertaken {
		asked = j.stayers(j.Logs.Final(j.order.Pool))
	}
	standings, answered := j.askAll(j.running)
	if certificate := j.findCertificate(standings); certificate != nil {
		return cmp.Or(j.resume(certificate), errors.New("another member has its certified key"))
	}
	for _, seat := range asked {
		record, _ := j.recordOf(seat)
		switch s := standings[seat]; {
		case !answered[seat]:
			return fmt.Errorf("we have signed its certificate, and %s, who may have the key, does not answer", record.Name)
		case j.isOurs(s.Certificate):
			return fmt.Errorf("%s shows its key, which we cannot take: give the validator another member in that place", record.Name)
		case s.GoesOn && s.Certificate == nil:
			return fmt.Errorf("we have signed its certificate, and %s, who is not halted, may be about to store the key", record.Name)
		}
	}
	if !isOvertaken {
		return errors.New("we have signed its certificate, and keep our secrets until the validator is reshared")
	}
	return nil
}
