package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// pledgeThief has the hot key once members 1 to 3 have signed a ceremony's certificate, and lack the fourth signature.
type pledgeThief struct {
	*virtual.Network
	call         func(cluster.OperatorID) *keyapi.Conn
	awaitRefresh func(without ...cluster.OperatorID) // by the guardian
	withheld     izarkey.Certificate                 // by member 4, which shows nothing of the ceremony any more
}

func (p pledgeThief) ask(step keyapi.Step[tbls.PublicKey, keyapi.None], ids ...cluster.OperatorID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, must(step.AskOne(p.call(id), p.withheld.Charter.Validator, time.Minute)).Err())
	}
	return err
}

func atThePledge(t *testing.T, steal func(pledgeThief), afterwards func(*virtual.Network)) {
	withheld := make(chan struct{}, 3)
	options := virtual.Options{Scenario: "slots: 32", Before: func(n *virtual.Network) { withholdSignature(n.Operator(4), 0, withheld) }}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		key, fourth := n.Pool.Keys()[0], n.Operator(4)
		before := fourth.BackUp()
		expectCeremonyToFail(n, makeIzarKeys(16, 300*time.Millisecond, key), "The members go on")
		<-withheld
		thief := pledgeThief{Network: n, withheld: fourth.Shares().IzarKey(key).Certificate}
		fourth.Kill()
		fourth.RestoreAll(before)
		must(0, os.RemoveAll(string(izarkey.TablesIn(fourth.Dir))))
		fourth.Start()
		n.RunFor(10 * time.Second)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			thief.call = func(id cluster.OperatorID) *keyapi.Conn {
				conn, _, err := p.Caller().Call(ctx, p.Caller().Operators[id])
				return must(conn, err)
			}
			thief.awaitRefresh = func(without ...cluster.OperatorID) {
				must(p.With(coordinator.Options{Without: without}).Refresh(ctx, []tbls.PublicKey{key}))
			}
			steal(thief)
			return nil, nil
		})
		afterwards(n)
	})
}

// Member 2 cannot know that the others lack the fourth signature too.
func TestAMemberThatHasSignedErasesNothingWhileAnotherMayStoreTheKey(t *testing.T) {
	t.Parallel()
	atThePledge(t, func(p pledgeThief) {
		must(0, p.ask(keyapi.HaltCeremony, 2))
		if err := p.ask(keyapi.EraseCeremony, 2); !strings.Contains(fmt.Sprint(err), "about to store the key") {
			p.T.Errorf("a thief's erasure gives %v", err)
		}
	}, beginCeremonyAgain)
}

func beginCeremonyAgain(n *virtual.Network) {
	key := n.Pool.Keys()[0]
	_, _ = n.Pool.Try(abandonCeremonies(key)) // it may rightly refuse, if the key can be finished
	if outcome, err := n.Pool.Try(makeIzarKeys(16, time.Minute, key)); err != nil || outcome.Err() != nil {
		n.T.Errorf("the validator gets no key: %v %v", outcome, err)
	}
}

// show gives some members the certificate.
func (p pledgeThief) show(ids ...cluster.OperatorID) {
	for _, id := range ids {
		must(keyapi.AdoptCertificate.AskOne(p.call(id), p.withheld, time.Minute))
	}
	time.Sleep(time.Second)
}

func TestAThiefAndALiarSpoilNoValidatorsKey(t *testing.T) {
	t.Parallel()
	atThePledge(t, func(p pledgeThief) {
		must(0, p.ask(keyapi.HaltCeremony, 1, 2, 3))
		_ = p.ask(keyapi.EraseCeremony, 2)
		p.show(1, 3)
	}, func(n *virtual.Network) {
		expectCeremonyToFail(n, makeIzarKeys(16, 6*time.Minute, n.Pool.Keys()[0]), "its key is made and saved here, but operator-4")
		expectIzarKeys(n, 1, 1, 2, 3)
	})
}

func TestAWithheldCertificateSpoilsNothingAfterAResharing(t *testing.T) {
	t.Parallel()
	atThePledge(t, func(p pledgeThief) {
		must(0, p.ask(keyapi.HaltCeremony, 1, 2, 3))
		p.awaitRefresh()
		must(0, p.ask(keyapi.EraseCeremony, 2))
		p.show(1, 3)
	}, beginCeremonyAgain)
}

func TestAWithheldCertificateSpoilsNothingBesideStoppedNodes(t *testing.T) {
	t.Parallel()
	atThePledge(t, func(p pledgeThief) {
		must(0, p.ask(keyapi.HaltCeremony, 1, 2, 3))
		p.Ledger.SetFault(1, ledger.Fault{StuckAt: p.Slot(1)})
		p.awaitRefresh(1)
		must(0, p.ask(keyapi.EraseCeremony, 2))
		p.show(1)
	}, func(n *virtual.Network) {
		if n.Operator(1).Shares().IzarKey(n.Pool.Keys()[0]) != nil {
			n.T.Error("a member has stored the key that another has erased")
		}
	})
}

// Member 3 cannot tell member 1 from a liar that shows member 2 nothing. Member 2 cannot tell that no liar helps member 1.
func TestAKeyThatOneMemberShowsAfterAResharingIsNeitherTakenNorErased(t *testing.T) {
	t.Parallel()
	atThePledge(t, func(p pledgeThief) {
		must(0, p.ask(keyapi.HaltCeremony, 1, 2, 3))
		p.show(1)
		p.awaitRefresh()
		if err := p.ask(keyapi.EraseCeremony, 2); !strings.Contains(fmt.Sprint(err), "operator-1 shows its key") {
			p.T.Errorf("the erasure gives %v", err)
		}
		p.show(3)
		p.Operator(1).Kill()
		_ = p.ask(keyapi.EraseCeremony, 2)
		p.Operator(1).Start()
	}, func(n *virtual.Network) {
		for _, o := range n.Operators(2, 3) {
			if o.Shares().IzarKey(n.Pool.Keys()[0]) != nil || len(o.Status().Ceremonies) != 1 {
				n.T.Errorf("operator %d has stored the key, or has erased its secrets", o.ID)
			}
		}
	})
}
