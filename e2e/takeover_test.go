package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestADroppedKeyComesBackOnceAPersonHasSeenItsMembers(t *testing.T) {
	t.Parallel()
	s := newStage(t, "")
	folder := []string{"--dir", s.path("pool"), "--password-file", s.path("password"), "--beacon", "http://" + s.address}
	guardian := []string{"--guardian", s.path("guardian"), "--guardian-password-file", s.path("password")}
	expect := func(succeeds bool, says, typed string, args ...string) {
		t.Helper()
		output, code := splitkey(t, typed, slices.Concat([]string{"pool"}, args, folder, guardian)...)
		if (code == 0) != succeeds || !strings.Contains(output, says) {
			t.Fatalf("pool %v: exit %d, and it should say %q:\n%s", args, code, says, output)
		}
	}
	s.withPool(func(p *coordinator.Pool) error {
		return p.Plan([][]cluster.OperatorID{{1, 2, 3, 4}}, coordinator.ValidatorOptions{})
	})
	expect(true, "", "", "create")
	expect(true, "The log goes on from entry 1", "take over\n", "takeover", "--keep", "0")
	expect(false, "pool apply --dropped", "", "resume")
	const members = "generation 0 goes to the operators [1 2 3 4]"
	expect(false, members, "no\n", "apply", "--dropped")
	expect(true, members, "yes\n", "apply", "--dropped")
	expect(true, "knows a dropped entry", "", "apply", "--dropped")
	s.withPool(func(p *coordinator.Pool) error {
		summary, err := p.Summary(s.Context())
		if err == nil && (len(summary.Validators) != 1 || !summary.Validators[0].CanSign()) {
			t.Errorf("the status says %+v", summary)
		}
		return err
	})
}
