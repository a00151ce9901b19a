package main

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/softtpm"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestInitBindsAnOperatorToTheTPMOfARealMachine(t *testing.T) {
	socket, s := softtpm.Start(t), newShell(t)
	cpu := &fstest.MapFile{Data: []byte("flags : fpu hypervisor\n")}
	testMachine = tpm.Machine{Root: fstest.MapFS{"proc/cpuinfo": cpu}, Device: socket}
	defer func() { testMachine = tpm.ThisMachine() }()

	s.fails(initOperator("a")+" --tpm", "this is a virtual machine")
	if _, err := os.Stat("a"); err == nil {
		t.Error("the refused init has made a folder")
	}
	s.newOperator("plain")
	s.ok("doctor --quick --listen 127.0.0.1:0 --dir plain", "None can be used here: this is a virtual machine")
	cpu.Data = []byte("flags : fpu\n")
	s.ok("doctor --quick --listen 127.0.0.1:0 --dir plain", "A new operator can use this machine's")

	s.ok(initOperator("a")+" --tpm", "bound to this machine's TPM")
	s.ok("record --dir a --capacity 9", "")
	db, err := operator.OpenShareDB("a", vault.PasswordOf("password"+secret))
	s.must(err)
	_, err = keeper.CellOf(socket, db.Contents().Record.TPMIndex, db.Contents().Identity).Read()
	s.must(err)
}
