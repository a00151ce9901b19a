package main

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
)

func TestReferenceOfDevnet(t *testing.T) {
	p := reference.NewPage(t, "Commands of devnet")
	p.Text("`devnet` runs simulated chains and fault scenarios. No operator or pool needs it.")
	p.Commands(newCommand())
	p.Check("devnet.md")
}
