package tpm_test

import (
	"errors"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/lab/softtpm"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestACellOpensOnlyInItsTPMAndWithItsSecret(t *testing.T) {
	t.Parallel()
	socket, index, secret := softtpm.Start(t), tpm.NewIndex(), [32]byte{1} // a TPM drops the zeros at a secret's end
	cell := tpm.NewCell(socket, index, secret)
	if err := cell.Define(); err != nil {
		t.Fatal(err)
	}
	if got, err := cell.Read(); err != nil || got != (tpm.Contents{}) {
		t.Fatalf("a new cell holds %x, %v", got, err)
	}
	want := tpm.Contents{0: 1, 47: 2}
	if err := errors.Join(cell.Put(47, want[47:]), cell.Put(0, want[:47])); err != nil {
		t.Fatal(err)
	}
	for name, other := range map[string]*tpm.Cell{
		"another secret": tpm.NewCell(socket, index, [32]byte{2}),
		"another TPM":    tpm.NewCell(softtpm.Start(t), index, secret),
	} {
		for range 5 { // more often than the TPM would bear before its lock-out
			if _, err := other.Read(); !errors.Is(err, tpm.ErrNoCell) || !errors.Is(other.Put(0, []byte{0}), tpm.ErrNoCell) {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
	if cell.Define() == nil {
		t.Error("the cell was made twice")
	}
	if got, err := tpm.NewCell(socket, index, secret).Read(); err != nil || got != want {
		t.Errorf("the cell holds %x, %v", got, err)
	}
	if err := cell.Remove(); err != nil || !errors.Is(cell.Put(0, want[:]), tpm.ErrNoCell) {
		t.Errorf("the cell was not removed: %v", err)
	}
}

func TestATPMThatHangsIsGivenUpOn(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	if _, err := tpm.NewCell(socket, tpm.NewIndex(), [32]byte{}).Read(); err == nil || !strings.Contains(err.Error(), "has not answered") {
		t.Error(err)
	}
}

func TestOnlyTheTPMOfARealMachineIsUsable(t *testing.T) {
	t.Parallel()
	socket := softtpm.Start(t)
	const metal = "flags\t\t: fpu vmx\n"
	for want, c := range map[string]struct{ device, cpu, vendor string }{
		"":                  {socket, metal, "Supermicro"},
		"a virtual machine": {socket, "flags\t\t: fpu hypervisor lahf_lm\n", ""},
		"can put back":      {socket, "Features\t: fp asimd\n", "QEMU"},
		"there is no TPM":   {filepath.Join(t.TempDir(), "none"), metal, ""},
		"nothing shows":     {socket, "", ""},
	} {
		root := fstest.MapFS{"sys/class/dmi/id/sys_vendor": {Data: []byte(c.vendor)}}
		if c.cpu != "" {
			root["proc/cpuinfo"] = &fstest.MapFile{Data: []byte(c.cpu)}
		}
		err := tpm.Machine{Root: root, Device: c.device}.CheckUsable()
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
