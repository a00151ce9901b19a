package web

import (
	"fmt"
	"io"
	"strings"
)

// MetricsType is the content type of what Metrics writes.
const MetricsType = "text/plain; version=0.0.4; charset=utf-8"

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// Metrics writes Prometheus's text format.
type Metrics struct{ io.Writer }

// Sample writes one value of a family. labels are names and values in turn.
type Sample func(value any, labels ...string)

// Family begins a metric, whose name says what type it is.
func (m Metrics) Family(name, help string) Sample {
	m.Describe(name, MetricType(name), help)
	return m.Series(name)
}

// MetricType returns the type that Family gives a metric.
func MetricType(name string) string {
	if strings.HasSuffix(name, "_total") {
		return "counter"
	}
	return "gauge"
}

// Describe begins a metric of any type.
func (m Metrics) Describe(name, kind, help string) {
	fmt.Fprintf(m, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
}

// Series returns the writer of values that have one name.
func (m Metrics) Series(name string) Sample {
	return func(value any, labels ...string) {
		var pairs []string
		for i := 0; i < len(labels); i += 2 {
			pairs = append(pairs, labels[i]+`="`+labelEscaper.Replace(labels[i+1])+`"`)
		}
		series := name
		if len(pairs) > 0 {
			series += "{" + strings.Join(pairs, ",") + "}"
		}
		switch value {
		case true:
			value = 1
		case false:
			value = 0
		}
		fmt.Fprintln(m, series, value)
	}
}
