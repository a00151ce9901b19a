package tpm

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"
)

// Machine is where a TPM is looked for.
type Machine struct {
	Root   fs.FS // has proc and sys
	Device string
}

// ThisMachine returns the machine on which we run.
func ThisMachine() Machine { return Machine{Root: os.DirFS("/"), Device: Device} }

// ErrVirtual says that a machine's TPM cannot be trusted to go only forwards.
var ErrVirtual = errors.New("this is a virtual machine, whose TPM a backup or a snapshot can put back")

// hypervisorSigns are the files that give a hypervisor away. Only x86 has a flag for it.
var hypervisorSigns = map[string]string{
	"proc/cpuinfo":                           `(?m)^flags\s*:.*\bhypervisor\b`,
	"sys/hypervisor/type":                    `\w`,
	"proc/device-tree/hypervisor/compatible": `\w`,
	"proc/device-tree/compatible":            `dummy-virt`,
	"sys/class/dmi/id/sys_vendor":            `QEMU|VMware|Xen|innotek|Parallels|Amazon EC2|OpenStack|Hetzner|DigitalOcean`,
	"sys/class/dmi/id/product_name":          `Virtual|KVM|VMware|Google Compute Engine`,
}

// CheckUsable returns why no cell should or can be made in the machine's TPM. It changes nothing.
func (m Machine) CheckUsable() error {
	for name, sign := range hypervisorSigns {
		if text, err := fs.ReadFile(m.Root, name); err == nil && regexp.MustCompile(sign).Match(text) {
			return ErrVirtual
		}
	}
	err := withDevice(m.Device, checkOwner)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("there is no TPM 2.0 at %s", m.Device)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("this user may not open %s: add it to that device's group, which as a rule is tss", m.Device)
	case err != nil:
		return err
	}
	if _, err := fs.Stat(m.Root, "proc/cpuinfo"); err != nil {
		return fmt.Errorf("nothing shows that this is no virtual machine: %w", err)
	}
	return nil
}

func checkOwner(device transport.TPM) error {
	answer, err := tpm2.GetCapability{
		Capability: tpm2.TPMCapTPMProperties, Property: uint32(tpm2.TPMPTPermanent), PropertyCount: 1,
	}.Execute(device)
	if err != nil {
		return err
	}
	properties, err := answer.CapabilityData.Data.TPMProperties()
	if err != nil {
		return err
	}
	const ownerAuthSet = 1
	if len(properties.TPMProperty) == 0 || properties.TPMProperty[0].Value&ownerAuthSet != 0 {
		return errors.New("its owner has set a password, so we cannot take room in it")
	}
	return nil
}
