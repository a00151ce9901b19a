package ceremony

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/lab/packets"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/uplink"
)

var (
	benchLeaves  = flag.Uint("leaves", 4096, "the size of BenchmarkCeremony's key")
	benchMbit    = flag.Float64("mbit", 1000, "each member's uplink")
	benchTrip    = flag.Duration("round-trip", 35*time.Millisecond, "between any two members")
	benchPackets = flag.Bool("packets", false, "limit IP packets, and not the streams' bytes; needs root, and far more CPU")
	benchLoss    = flag.Float64("loss", 0, "in percent")
)

type linker = func(lower, higher txmss.Seat) (net.Conn, net.Conn)

func overLoopback(b *testing.B) linker {
	var uplinks [4]*uplink.Uplink
	for seat := range uplinks {
		uplinks[seat] = &uplink.Uplink{Mbit: *benchMbit, Delay: *benchTrip / 2, Loss: *benchLoss / 100}
	}
	return func(lower, higher txmss.Seat) (net.Conn, net.Conn) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		b.Cleanup(func() { _ = listener.Close() })
		return uplinks[lower].Carry(must(net.Dial("tcp", listener.Addr().String()))), uplinks[higher].Carry(must(listener.Accept()))
	}
}

func overPackets(b *testing.B) linker {
	text := fmt.Appendf(nil, "{validators: 4, operators: 4, committee_sizes: {4: 1}, network: {rtt_ms: [[%d]], uplink_mbit: %v, loss_percent: %v}}",
		benchTrip.Milliseconds(), *benchMbit, *benchLoss)
	network := must(packets.Open(must(must(scenario.Parse(text)).Plan())))
	b.Cleanup(network.Close)
	network.Start(time.Now())
	return func(lower, higher txmss.Seat) (net.Conn, net.Conn) {
		callee := network.Host(uint32(higher) + 1)
		listener := must(callee.Listen(callee.Address().String() + ":0"))
		b.Cleanup(func() { _ = listener.Close() })
		return must(network.Host(uint32(lower)+1).Dial(b.Context(), listener.Addr().String())), must(listener.Accept())
	}
}

// BenchmarkCeremony times a whole meeting over TLS with ML-KEM, from the handshakes to the certificate, and then checks
// every chain. Meanwhile a vote goes back and forth between two members, on a connection of its own.
func BenchmarkCeremony(b *testing.B) {
	public, private, _ := ed25519.GenerateKey(nil)
	config := &tls.Config{
		Certificates: []tls.Certificate{{
			Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private))},
			PrivateKey:  private,
		}},
		InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768},
	}
	link := map[bool]func(*testing.B) linker{false: overLoopback, true: overPackets}[*benchPackets](b)
	for range b.N {
		c := newCommittee(b, uint32(*benchLeaves))
		c.goDeep = [4]bool{true, true, true, true}
		c.link = func(lower, higher txmss.Seat) (net.Conn, net.Conn) {
			caller, callee := link(lower, higher)
			return tls.Client(caller, config), tls.Server(callee, config)
		}
		began, cpuBefore, endVotes := time.Now(), cpuTime(), timeVotes(link(0, 1))
		certificates, errs := c.meet(nil)
		took, cpu, trips, leaves := time.Since(began), cpuTime()-cpuBefore, endVotes(), float64(*benchLeaves)
		if err := errors.Join(errs[:]...); err != nil {
			b.Fatal(err)
		}
		c.checkKey(certificates[0])
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(leaves/took.Seconds(), "leaves/s")
		b.ReportMetric(cpu.Seconds()*1000/leaves/4, "CPU-ms/leaf/member")
		b.ReportMetric(trips[len(trips)/2].Seconds()*1000, "vote-p50-ms")
		b.ReportMetric(trips[len(trips)*99/100].Seconds()*1000, "vote-p99-ms")
	}
}

// timeVotes measures round trips until the result is called. That returns them, sorted.
func timeVotes(near, far net.Conn) func() []time.Duration {
	result := make(chan []time.Duration)
	go func() { _, _ = io.Copy(far, struct{ io.Reader }{far}) }()
	go func() {
		var trips []time.Duration
		for vote := make([]byte, 100); ; time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			_, _ = near.Write(vote)
			if _, err := io.ReadFull(near, vote); err != nil {
				result <- trips
				return
			}
			trips = append(trips, time.Since(began))
		}
	}()
	return func() []time.Duration {
		_, _ = near.Close(), far.Close()
		return slices.Sorted(slices.Values(<-result))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
