package mandate

import (
	"fmt"
	"strings"
)

// Summary says in one line what a well-formed order does.
func (o *Order) Summary() string {
	switch {
	case o.Create != nil:
		return fmt.Sprintf("create %d validators", len(o.Create.Keys))
	case o.Import != nil:
		return fmt.Sprintf("import %d validators", len(o.Import.Moves))
	case len(o.Reshare) > 0:
		return fmt.Sprintf("reshare %d validators", len(o.Reshare))
	case len(o.Stop) > 0:
		return fmt.Sprintf("stop %d imported validators for good", len(o.Stop))
	case len(o.Free) > 0:
		return fmt.Sprintf("free the seats, and erase the shares, of %d validators", len(o.Free))
	case len(o.TopUp) > 0:
		return fmt.Sprintf("sign further deposits for %d validators", len(o.TopUp))
	case o.WithdrawalAddress != nil:
		return fmt.Sprintf("let new validators pay their stake out to %v", *o.WithdrawalAddress)
	case len(o.Withdraw) > 0:
		return fmt.Sprintf("withdraw the open mandates of %d validators", len(o.Withdraw))
	case len(o.GiveUp) > 0:
		return fmt.Sprintf("give up %d new keys", len(o.GiveUp))
	case o.Policy != nil:
		return fmt.Sprintf("change the pool's policy from epoch %d", o.Policy.From)
	case o.OwnPolicy != nil:
		change := o.OwnPolicy
		return fmt.Sprintf("change the policy of %d validators from epoch %d", len(change.Validators), change.From)
	case len(o.OwnPolicies) > 0:
		return fmt.Sprintf("make %d changes to validators' own policies, from epoch %d", len(o.named()), o.OwnPolicies[0].From)
	case o.Vouch != nil:
		return fmt.Sprintf("vouch for every member that started before epoch %d", o.Vouch.Epoch)
	case len(o.Retire) > 0:
		return fmt.Sprintf("retire operators %v", o.Retire)
	case o.Placement != nil:
		return o.Placement.summary()
	case o.Rule != nil && len(o.Rule.Spares) == 0:
		return "withdraw the auto-replace policy"
	case o.Rule != nil:
		return fmt.Sprintf("let the hot key give operators %v the seats of a member that has been dead or a proved "+
			"cheat for %v, one such member in %v", o.Rule.Spares, o.Rule.After, o.Rule.Pause)
	case o.OpenLane != nil:
		return o.OpenLane.summary()
	case len(o.Admit) > 0:
		var names []string
		for _, record := range o.Admit {
			names = append(names, record.Name)
		}
		return "admit " + strings.Join(names, ", ")
	case o.Guardian != nil:
		return fmt.Sprintf("make %d of the keys %v the guardian", o.Guardian.Threshold, o.Guardian.Keys)
	case o.Delay != nil:
		return fmt.Sprintf("make the delay %v", *o.Delay)
	case o.Version != nil:
		return fmt.Sprintf("raise the log to version %d, past which earlier builds cannot read", *o.Version)
	case o.HotKey != nil:
		return fmt.Sprintf("make %v the hot key", o.HotKey.Key)
	case len(o.Cancel) > 0:
		return fmt.Sprintf("cancel %d waiting mandates, or dropped creations", len(o.Cancel))
	case o.Delegate != nil:
		return o.Delegate.summary()
	case len(o.Revoke) > 0:
		return fmt.Sprintf("revoke the delegated keys %v for good", o.Revoke)
	case o.Ceremony != nil:
		return fmt.Sprintf("make leanXMSS keys of %d leaves for %d validators", o.Ceremony.Leaves, len(o.named()))
	}
	return fmt.Sprintf("exit %d validators", len(o.named()))
}

func (c *PlacementChange) summary() string {
	var parts []string
	if c.Hard != nil {
		parts = append(parts, fmt.Sprintf("make only the labels %v hard", c.Hard.Keys))
	}
	for _, correction := range c.Corrections {
		part := fmt.Sprintf("give operator %d the label %s=%s", correction.Operator, correction.Key, correction.Value)
		if correction.Value == "" {
			part = fmt.Sprintf("take operator %d at its word on the label %s", correction.Operator, correction.Key)
		}
		parts = append(parts, part)
	}
	if len(c.Lift) > 0 {
		parts = append(parts, fmt.Sprintf("lift the bar on operators %v", c.Lift))
	}
	if len(c.Bar) > 0 {
		parts = append(parts, fmt.Sprintf("bar operators %v from new seats", c.Bar))
	}
	if len(parts) == 0 {
		return "leave the placement as it is"
	}
	return strings.Join(parts, ", and ")
}

func (o *OpenLane) summary() string {
	text := fmt.Sprintf("move the pool's log to the chain after the witnesses' entry %v, with the hot key %v", o.End, o.HotKey.Ed25519)
	if len(o.Unfinished) > 0 {
		text += fmt.Sprintf(", and finish %d of its moves and stops", len(o.Unfinished))
	}
	if len(o.Halted) > 0 {
		text += fmt.Sprintf(", and HALT for good the validators at the positions %v", o.Halted)
	}
	if len(o.Overruled) > 0 {
		text += fmt.Sprintf(", and DROP the unproved histories of the validator ids %v", o.Overruled)
	}
	return text
}
