package ceremony

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/lab/uplink"
)

var (
	benchLeaves = flag.Uint("leaves", 4096, "the size of BenchmarkCeremony's key")
	benchMbit   = flag.Float64("mbit", 1000, "each member's uplink")
	benchTrip   = flag.Duration("round-trip", 35*time.Millisecond, "between any two members")
)

// BenchmarkCeremony times a whole meeting, from the handshakes to the certificate, and then checks every chain.
// The members use TLS with ML-KEM over the loopback's TCP, and each writes through an uplink of its own.
func BenchmarkCeremony(b *testing.B) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close() //nolint:errcheck // nothing was written
	public, private, _ := ed25519.GenerateKey(nil)
	config := &tls.Config{
		Certificates: []tls.Certificate{{
			Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private))},
			PrivateKey:  private,
		}},
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768},
	}
	for range b.N {
		c := newCommittee(b, uint32(*benchLeaves))
		var uplinks [4]*uplink.Uplink
		for seat := range uplinks {
			uplinks[seat] = &uplink.Uplink{Mbit: *benchMbit, Delay: *benchTrip / 2}
		}
		c.link = func(lower, higher txmss.Seat) (net.Conn, net.Conn) {
			caller := must(net.Dial("tcp", listener.Addr().String()))
			return tls.Client(uplinks[lower].Carry(caller), config), tls.Server(uplinks[higher].Carry(must(listener.Accept())), config)
		}
		began, cpuBefore, samples := time.Now(), cpuTime(), uplinks[0].Watch()
		certificates, errs := c.meet(nil)
		took, cpu, queue, leaves := time.Since(began), cpuTime()-cpuBefore, samples(), float64(*benchLeaves)
		if err := errors.Join(errs[:]...); err != nil {
			b.Fatal(err)
		}
		c.checkKey(certificates[0])
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(leaves/took.Seconds(), "leaves/s")
		b.ReportMetric(float64(uplinks[0].Sent())/leaves, "B/leaf/member")
		b.ReportMetric(cpu.Seconds()*1000/leaves/4, "CPU-ms/leaf/member")
		b.ReportMetric(queue[len(queue)/2].Seconds()*1000, "queue-p50-ms")
		b.ReportMetric(queue[len(queue)*99/100].Seconds()*1000, "queue-p99-ms")
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
