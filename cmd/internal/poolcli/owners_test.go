package poolcli

import (
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

func TestAnAccountHasOneOwner(t *testing.T) {
	a, b, c := duty.Address{1}, duty.Address{2}, duty.Address{3}
	got, err := parseOwners([]string{a.String()}, []string{b.String(), c.String() + "= E=mc\u00a0Ltd", b.String()})
	want := accounts.Owners{Pools: []duty.Address{a}, Customers: []duty.Address{b, b}, Named: map[duty.Address]string{c: "E=mc Ltd"}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, named := range []string{"A", "A=x", "B=", "B=x B=y", "B B=x", "x=B"} {
		texts := strings.Fields(strings.NewReplacer("A", a.String(), "B", b.String()).Replace(named))
		if got, err := parseOwners([]string{a.String()}, texts); err == nil {
			t.Errorf("with the pool's A, %s gives %v", named, got)
		}
	}
}
