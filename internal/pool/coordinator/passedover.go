package coordinator

import "context"

// CancelPassedOver ends a command that gives orders. An earlier command's transaction that blocks have passed over could
// undo those, or do what this command has found no need to forbid. It returns how many it has cancelled.
func (p *Pool) CancelPassedOver(ctx context.Context) (int, error) {
	if p.last == nil || !p.folder.MayHavePaid() || p.log.CheckHead() != nil { // Unread names a log that is behind
		return 0, nil
	}
	return p.last.sender.CancelPassedOver(ctx)
}
