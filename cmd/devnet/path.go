package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/lab/pathcheck"
)

func pathCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "path HOST:PORT",
		Short: "Several machines, before a large run: measure how many small packets get from one to another and back",
		Long: `Sends UDP packets of 250 bytes at doubling rates, for a second each, until over 1% are lost or they queue for 50 ms.
It exits 1 unless the path bears --need. With --listen it is the other end, and answers anybody: keep it on a closed network.`,
		Example: `  alpha$ devnet path --listen :8998 &
  beta$  devnet path alpha:8998 --need 20`,
		Args: cobra.ExactArgs(1),
	}
	listen := cmd.Flags().Bool("listen", false, "return the packets that come to this address")
	lasts := cmd.Flags().Duration("for", 5*time.Minute, "how long to listen")
	need := cmd.Flags().Int("need", 2, "the Mbit/s that the path must bear, each way")
	most := cmd.Flags().Int("most", 256, "the Mbit/s at which to stop")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := net.ResolveUDPAddr("udp", args[0])
		switch {
		case err != nil:
			return err
		case *listen:
			return echo(cmd.Context(), address, *lasts)
		case *need < 0 || *most < max(*need, 2):
			return errors.New("--most must be at least 2 and at least --need, which cannot be negative")
		}
		conn, err := net.DialUDP("udp", nil, address)
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close() }()
		borne := 0.0
		err = pathcheck.Measure(cmd.Context(), conn, *most*1e6/8/pathcheck.PacketSize, func(s pathcheck.Step) {
			_, _ = fmt.Fprintf(cmd.OutOrStdout(), "%7d packets a second, %5.1f Mbit/s: %5.1f%% lost; round trip %v, p99 %v\n",
				s.Sent, s.Mbit(), 100*s.Loss(), s.Median.Round(100*time.Microsecond), s.P99.Round(100*time.Microsecond))
			if s.Borne {
				borne = s.Mbit()
			}
		})
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The path bears %.0f Mbit/s of small packets.\n", borne)
		}
		return verdict(borne >= 0.98*float64(*need), err) // a step's last packets may miss its second
	}
	return cmd
}

func echo(ctx context.Context, address *net.UDPAddr, lasts time.Duration) error {
	socket, err := net.ListenUDP("udp", address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	if err := pathcheck.Echo(ctx, socket); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}
