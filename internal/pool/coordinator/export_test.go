package coordinator

// SetMostAtOnce gives a few validators several batches, each with several lanes.
func (p *Pool) SetMostAtOnce(seats int) { p.mostAtOnce = seats }
