package poollog

import (
	"fmt"
	"strings"
)

// Summary says in one line what a well-formed order does.
func (o *Order) Summary() string {
	switch {
	case o.Create != nil:
		return fmt.Sprintf("create %d validators", len(o.Create.Moves))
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
	case o.Vouch != nil:
		return fmt.Sprintf("vouch for every member that started before epoch %d", o.Vouch.Epoch)
	case len(o.Witnesses) > 0:
		return fmt.Sprintf("make operators %v the witnesses", o.Witnesses)
	case len(o.Retire) > 0:
		return fmt.Sprintf("retire operators %v", o.Retire)
	case o.Placement != nil:
		return o.Placement.summary()
	case o.Rule != nil && len(o.Rule.Spares) == 0:
		return "withdraw the standing rule"
	case o.Rule != nil:
		return fmt.Sprintf("let the hot key give operators %v the seats of a member that has been dead or a proved "+
			"cheat for %v, one such member in %v", o.Rule.Spares, o.Rule.After, o.Rule.Pause)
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
	case o.HotKey != nil:
		return fmt.Sprintf("make %v the hot key", o.HotKey.Key)
	case len(o.Cancel) > 0:
		return fmt.Sprintf("cancel %d waiting mandates", len(o.Cancel))
	case o.Takeover != nil:
		return fmt.Sprintf("take the log over after entry %d, with witnesses %v and hot key %v",
			o.Takeover.KeptHeight, o.Takeover.Witnesses, o.Takeover.HotKey)
	}
	return fmt.Sprintf("exit %d validators", len(o.Exit))
}

// Summary says in one line what a well-formed change does.
func (c *Change) Summary() string {
	switch {
	case c.Mandate != nil:
		return "a mandate to " + c.Mandate.Summary()
	case c.Confirm != nil:
		return fmt.Sprintf("the second entry of mandate %x", c.Confirm[:6])
	case c.Mending != nil && len(c.Mending.Seats) == 0:
		return "the end of the standing rule's open moves"
	case c.Mending != nil:
		return fmt.Sprintf("the standing rule's moves for %d seats of operator %d",
			len(c.Mending.Seats), c.Mending.Leaver)
	case len(c.Sharings) > 0:
		return fmt.Sprintf("the sharings of %d validators", len(c.Sharings))
	}
	return fmt.Sprintf("later watermarks for %d validators", len(c.Watermarks))
}
