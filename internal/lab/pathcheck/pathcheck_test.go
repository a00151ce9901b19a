package pathcheck

import (
	"net"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAPathThatLosesHalfOfItsPacketsBearsNoRate(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	far, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = far.Close() }()
	go func() {
		for count, buffer := 0, make([]byte, PacketSize); ; count++ {
			size, from, err := far.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if count%2 == 0 {
				_, _ = far.WriteToUDPAddrPort(buffer[:size], from)
			}
		}
	}()
	near, err := net.DialUDP("udp", nil, far.LocalAddr().(*net.UDPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = near.Close() }()
	var steps []Step
	err = Measure(t.Context(), near, 4*FirstRate, func(s Step) { steps = append(steps, s) })
	if err != nil || len(steps) != 1 || steps[0].Borne || steps[0].Loss() < 0.49 {
		t.Errorf("got %+v, %v", steps, err)
	}
}
