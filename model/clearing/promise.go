package clearing

// promising is a rule that the product does not have. A cleared member promises on its disk to hand nothing over for
// some epochs, and a start in that time needs nobody. An image may lack the promise, so no member hands over for as
// long after any start.
type promising struct {
	promiseLength uint8 // in epochs, with the present one. Zero leaves the rule out
	startIsFree   bool  // a start holds no handover up
	resumes       bool  // a member may go back to a snapshot of a moment before its promise, which no clock shows
}

type promises struct {
	quietUntil uint8 // in memory: the last epoch in which it hands nothing over, for its start
	promised   uint8 // on the disk: the last epoch of its promise, or 0
	everMade   set   // by any image
}

func (p promising) lastOf(epoch uint8) uint8 { return epoch + p.promiseLength - 1 }

func (p promises) forbid(epoch uint8) bool { return epoch <= max(p.quietUntil, p.promised) }

func (c committee) promise(s committeeState, m member, change func(label, func(*member))) {
	last := c.lastOf(s.epoch)
	if c.promiseLength > 0 && m.cleared && m.limit == 0 && m.promised < last {
		change(label{format: "%s promises to hand nothing over up to epoch %d", a: last}, func(m *member) {
			m.promised = last
			m.everMade |= one(last)
		})
	}
	if c.resumes && m.cleared && m.start == 0 && m.promised == last {
		change(label{format: "%s goes back to a snapshot from just before that promise"}, func(m *member) { m.promised = 0 })
	}
}

// withAnyPromise turns each start into one for each promise that the disk may have.
func (c committee) withAnyPromise(
	s committeeState, m member, change func(label, func(*member)),
) func(label, func(*member)) {
	if c.promiseLength == 0 {
		return change
	}
	return func(l label, start func(*member)) {
		for promised := range (m.everMade | 1).all {
			l := l
			if promised != m.promised {
				l.format += ", with another promise or none"
			}
			change(l, func(m *member) {
				start(m)
				m.promised, m.cleared = promised, promised >= s.epoch
				if !c.startIsFree {
					m.quietUntil = c.lastOf(s.epoch)
				}
			})
		}
	}
}
