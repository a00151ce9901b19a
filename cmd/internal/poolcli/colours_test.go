package poolcli

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestACommandThatBreaksTheColoursSaysSo(t *testing.T) {
	tier.Slow(t)
	t.Setenv("XDG_CONFIG_HOME", t.TempDir()) // where an import leaves its notes
	const scenario = "{operators: 17, joiners: 1, validators: 24, slots_per_epoch: 4, slots: 8, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		table := newTable(n)
		var names []string
		table.withPool(func(p *coordinator.Pool) {
			for _, o := range must(must(p.Look(n.T.Context())).Waves()).Waves[0].Operators[:4] {
				names = append(names, o.Name)
			}
		})
		const imports = "import TMP/keystore.json --keystore-password-file TMP/keystore.password --no-history GUARDIAN --committee "
		for _, isNews := range []bool{true, false} {
			if got := table.run(imports+strings.Join(names, ","), false); got.code != "" || strings.Contains(got.text, "Colours: 1 of") != isNews {
				n.T.Errorf("it is news: %v, and the import says:\n%s", isNews, got.text)
			}
		}
		table.withPool(func(*coordinator.Pool) {}) // which shows the audit the new certificates
	})
}
