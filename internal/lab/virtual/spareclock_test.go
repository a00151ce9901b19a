package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// A Date header is cut to the second, so the answer must not depend on when in a second the reload comes.
func TestAReloadJudgesASparesClockAtEveryPhaseOfASecond(t *testing.T) {
	for ms, refused := range map[time.Duration]bool{1020: true, 1900: true, -2050: true, 600: false, -600: false} {
		t.Run(fmt.Sprint(int(ms)), func(t *testing.T) {
			virtual.Run(t, virtual.Options{Scenario: "slots: 8", Allow: mayMissDuties}, func(n *virtual.Network) {
				o := n.Operator(1)
				fallback := o.AddNode()
				fallback.SetClock(ms * time.Millisecond)
				for phase := range 5 {
					o.Configure(func(c *operator.Config) { c.Beacon = c.Beacon[:1] })
					n.RunTo(float64(1 + phase))
					must(o.Reload())
					o.Configure(func(c *operator.Config) { c.Beacon = append(c.Beacon, fallback.URL) })
					n.RunFor(time.Duration(phase) * 210 * time.Millisecond)
					if _, err := o.Reload(); (err != nil) != refused {
						n.T.Errorf("at phase %d: %v", phase, err)
					}
				}
			})
		})
	}
}
