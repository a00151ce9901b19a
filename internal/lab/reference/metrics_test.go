package reference

import "testing"

func TestReferenceOfMetrics(t *testing.T) {
	p := NewPage(t, "Metrics")
	p.Text("Both services serve Prometheus's text format at `/metrics`. A value that is not known has no series.")
	p.Heading(2, "An operator")
	p.Text("See [Monitor](../operator.md#monitor). No label names a validator or a peer.")
	p.Metrics(ReadSource(t, "internal/node/monitor"))
	p.Heading(2, "A pool")
	p.Text("See [Watch the pool](../pool.md#watch-the-pool).")
	p.Metrics(ReadSource(t, "internal/pool/dashboard"))
	p.Check("metrics.md")
}
