package keeper

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Process is a running worker as Linux shows it to another program. The next worker gets the same flags and environment.
type Process struct {
	Args []string // less the program's name

	dir         string
	environment map[string]string
}

// FindWorker fails if there is no /proc, or the worker is another user's or runs in another container.
func FindWorker(runDir string) (*Process, error) {
	pid, err := os.ReadFile(filepath.Join(runDir, PIDFile))
	if err != nil {
		return nil, err
	}
	return workerWith(strings.TrimSpace(string(pid)))
}

// AskingWorker returns the worker whose CheckSuccessor has started this process, or nil.
func AskingWorker() *Process {
	if !IsWorker() { // we have that worker's environment
		return nil
	}
	parent, _ := workerWith(strconv.Itoa(os.Getppid())) // with no /proc, nothing can be known of it
	return parent
}

func workerWith(pid string) (*Process, error) {
	p := &Process{dir: filepath.Join("/proc", pid), environment: map[string]string{}}
	args, noArgs := p.list("cmdline")
	variables, noVariables := p.list("environ")
	if err := errors.Join(noArgs, noVariables); err != nil {
		return nil, err
	}
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		p.environment[name] = value
	}
	if p.Args = args[1:]; p.Getenv(protocolVariable) == "" {
		return nil, fmt.Errorf("%s is no worker", p.dir)
	}
	return p, nil
}

func (p *Process) list(name string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(p.dir, name))
	return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00"), err
}

// Getenv is typed.Getenv in the worker.
func (p *Process) Getenv(name string) string { return strings.TrimRight(p.environment[name], "\r\n") }

// Path returns our way to the file that the worker finds at a path.
func (p *Process) Path(path string) string {
	if filepath.IsAbs(path) {
		return p.dir + "/root" + path
	}
	return p.dir + "/cwd/" + path // Join would let a leading .. undo the link
}

// RunsThisProgram reports whether the worker was started from the very file that we were.
func (p *Process) RunsThisProgram() bool {
	theirs, noTheirs := os.Stat(filepath.Join(p.dir, "exe"))
	ours, noOurs := os.Stat("/proc/self/exe")
	return noTheirs == nil && noOurs == nil && os.SameFile(theirs, ours)
}

// Ports returns those on which the worker listens for TCP, each as ":PORT".
func (p *Process) Ports() (ports []string) {
	own, _ := p.sockets("tcp")
	for _, address := range own {
		ports = append(ports, fmt.Sprint(":", address.Port()))
	}
	return ports
}

// OthersSockets returns where other programs listen in the worker's network.
func (p *Process) OthersSockets() (tcp, udp []netip.AddrPort) {
	_, tcp = p.sockets("tcp")
	_, udp = p.sockets("udp")
	return tcp, udp
}

func (p *Process) sockets(protocol string) (own, others []netip.AddrPort) {
	open := map[string]bool{}
	files, _ := filepath.Glob(filepath.Join(p.dir, "fd", "*")) // the pattern is sound
	for _, file := range files {
		target, _ := os.Readlink(file) // it may just have been closed
		open[target] = true
	}
	const address, state, inode, listening = 1, 3, 9, "0A" // see proc_net(5)
	for _, name := range []string{protocol, protocol + "6"} {
		table, _ := os.ReadFile(filepath.Join(p.dir, "net", name)) // a kernel may lack IPv6
		for line := range strings.Lines(string(table)) {
			f := strings.Fields(line)
			if len(f) <= inode || protocol == "tcp" && f[state] != listening {
				continue
			}
			if bound := parseSocket(f[address]); open["socket:["+f[inode]+"]"] {
				own = append(own, bound)
			} else if bound.IsValid() { // the table has a heading
				others = append(others, bound)
			}
		}
	}
	return own, others
}

// parseSocket reads an address that the kernel has printed as words of the machine, such as 0100007F:1D6F.
func parseSocket(text string) netip.AddrPort {
	host, digits, _ := strings.Cut(text, ":")
	words, _ := hex.DecodeString(host) // what is no address gives none
	for i := 0; i+4 <= len(words); i += 4 {
		binary.NativeEndian.PutUint32(words[i:], binary.BigEndian.Uint32(words[i:]))
	}
	ip, _ := netip.AddrFromSlice(words)
	port, _ := strconv.ParseUint(digits, 16, 16)
	return netip.AddrPortFrom(ip.Unmap(), uint16(port))
}
