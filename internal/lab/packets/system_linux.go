package packets

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	deviceName      = "lab0"
	threadNamespace = "/proc/thread-self/ns/net"

	// deviceQueue is long, so that the kernel drops no packet while this process waits for a core.
	deviceQueue = 20_000
)

// visit runs arrive and work on one thread, and then puts that thread back in the machine's own namespace.
func visit(arrive, work func() error) error {
	runtime.LockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer func() { _ = home.Close() }()
	if err := arrive(); err != nil {
		runtime.UnlockOSThread()
		return err
	}
	err = work()
	if failed := switchTo(home); failed != nil {
		return errors.Join(err, failed) // the thread stays locked, so no other goroutine runs in the wrong namespace
	}
	runtime.UnlockOSThread()
	return err
}

func switchTo(namespace *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
}

func enter(namespace *os.File, work func() error) error {
	return visit(func() error { return switchTo(namespace) }, work)
}

// newNamespace returns a namespace whose loopback is up, and the TUN device that is the only way out of it.
func newNamespace() (namespace, device *os.File, err error) {
	unshare := func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }
	err = visit(unshare, func() (err error) {
		namespace, err = os.Open(threadNamespace)
		if err != nil {
			return err
		}
		device, err = openDevice()
		if err != nil {
			return err
		}
		up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
		return errors.Join(
			configure(deviceName, unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(MTU) }),
			configure(deviceName, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(deviceQueue) }),
			configure(deviceName, unix.SIOCSIFFLAGS, up),
			configure("lo", unix.SIOCSIFFLAGS, up),
		)
	})
	if err != nil {
		_ = namespace.Close() // a nil file only returns an error
		_ = device.Close()
	}
	return namespace, device, err
}

// openDevice makes a TUN device with no offloads, so that the kernel cuts up and sums each packet itself.
func openDevice() (*os.File, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("making a TUN device: %w", err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), path), nil
}

// setAddress replaces the address of the device in this thread's namespace.
func setAddress(address netip.Addr) error {
	fourBytes := func(value []byte) func(*unix.Ifreq) {
		return func(r *unix.Ifreq) { _ = r.SetInet4Addr(value) } // fails only for another length
	}
	return errors.Join(
		configure(deviceName, unix.SIOCSIFADDR, fourBytes(address.AsSlice())),
		configure(deviceName, unix.SIOCSIFNETMASK, fourBytes(net.CIDRMask(prefixBits, 32))),
	)
}

// configure changes one setting of a device in this thread's namespace.
func configure(device string, setting uint, fill func(*unix.Ifreq)) error {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	fill(request)
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	if err := unix.IoctlIfreq(socket, setting, request); err != nil {
		return fmt.Errorf("configuring %s: %w", device, err)
	}
	return nil
}
