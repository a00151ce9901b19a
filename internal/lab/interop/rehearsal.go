package interop

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func (o *operators) judgeRehearsal(ctx context.Context, e *evidence) finding {
	if e.slots < 2*slotsPerEpoch {
		return finding{unseen, "rehearsal", "takes two epochs, in which every proposer is ours"}
	}
	return outcome("rehearsal", o.rehearse(ctx), "`splitkey doctor` passes on the real node, and names its wrong default fee recipient")
}

// rehearse runs `splitkey doctor` beside an operator that is on the real node alone. That node's default fee recipient is not
// the pool's, which the doctor must name.
func (o *operators) rehearse(ctx context.Context) error {
	dir := operatorDir(len(o.running) - 1)
	said, err := o.site.output(ctx, "doctor", o.program, onFolder(dir, "doctor")...)
	if err != nil {
		return err
	}
	passes, err := os.ReadFile(o.site.path(dir, operator.PassesFile))
	if err == nil && (!strings.Contains(string(passes), duty.Fulu) && !strings.Contains(string(passes), duty.Gloas) ||
		!strings.Contains(strings.ToLower(said), strings.ToLower(otherFeeRecipient)+", which is no pool's")) {
		err = fmt.Errorf("it has saved %s, or has not named the node's default fee recipient", passes)
	}
	return err
}
