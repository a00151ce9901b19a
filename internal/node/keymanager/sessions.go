package keymanager

import "github.com/splitkey/splitkey/internal/keys/keyapi"

// sessionRoom is how many sessions all of a pool's connections hold together. One open move allows any number of them.
const sessionRoom = keyapi.MaxQuestions

// takeSessionRoom counts one more session, or reports that there is no room. The caller holds the lock.
// In a full room, the other connection with the most sessions ends: it may be a thief's, or a dead machine's.
// Its sessions stay until its last request is over, so there is as much room again for those.
func (pc *poolConnection) takeSessionRoom() bool {
	if pc.sessions[pc.pool] >= 2*sessionRoom {
		return false
	}
	var fullest *poolConnection
	total := 0
	for _, other := range pc.connections {
		if other.asked.caller.pool != pc.pool {
			continue
		}
		total += len(other.open)
		if other != pc && (fullest == nil || len(other.open) > len(fullest.open)) {
			fullest = other
		}
	}
	if total >= sessionRoom && fullest != nil {
		pc.evict(fullest)
	}
	pc.sessions[pc.pool]++
	return true
}
