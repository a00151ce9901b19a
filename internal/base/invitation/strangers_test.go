package invitation

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestIdleConnectionsKeepNoInvitedOperatorOut(t *testing.T) {
	tier.RealTime(t)
	desk := openDesk(t)
	defer desk.Close()
	waiting := apply(t.Context(), desk.Link())
	applicant := <-desk.Applicants()
	for range maxCallers {
		conn, err := net.Dial("tcp", desk.Link().address)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
	}

	ctx, cancel := context.WithTimeout(t.Context(), patience-5*time.Second) // before the idle ones end by themselves
	defer cancel()
	if _, err := desk.Link().Terms(ctx); err != nil {
		t.Error(err)
	}
	applicant.Accept([]byte("definition"))
	if got := <-waiting; got != "definition" {
		t.Errorf("the operator that was waiting got %q", got)
	}
}
