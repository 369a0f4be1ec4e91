package bench

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/harness/bench/containers"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
)

func keyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "key FILE",
		Short: "Make the secret key that a coordinator and its workers share",
		Args:  cobra.ExactArgs(1),
		RunE:  runE(func(_ *cobra.Command, args []string) error { return machine.WriteKey(args[0]) }),
	}
}

func packCommand() *cobra.Command {
	var releases []string
	cmd := &cobra.Command{
		Use:   "pack DIRECTORY",
		Short: "Gather all that a worker needs to run containers",
		Long: `Fills a new directory with this program, CRIU, containerd, runc, iproute2, their
libraries, and the servers' images. Copy it to the same path on every machine, and
run its bin/perch there.`,
		Example: "  perch bench pack /opt/perch-bench --node-binary ./perch-0.7",
		Args:    cobra.ExactArgs(1),
		RunE: runE(func(cmd *cobra.Command, args []string) error {
			return containers.Pack(cmd.Context(), args[0], releases)
		}),
	}
	cmd.Flags().StringSliceVar(&releases, "node-binary", nil, "add these other perch `files`, which a run's --node-binary can then name")
	return cmd
}

func workerCommand() *cobra.Command {
	var listen, ports, keyFile, keep string
	cmd := &cobra.Command{
		Use:   "worker --listen IP:PORT --key FILE",
		Short: "Lend this machine to runs of perch bench --workers",
		Long: `Serves one run at a time until it is stopped. A coordinator that holds the key can
start replicas, routers, hosts and the benchmark's own containers here, and kill, pause
or cut those. It cannot run anything else. The nodes listen on the worker's own IP
address, one port each. Containers need root, and the programs of perch bench pack.`,
		Example: "  perch bench worker --listen 192.0.2.7:7399 --key bench.key",
		Args:    cobra.NoArgs,
		RunE: runE(func(cmd *cobra.Command, _ []string) error {
			at, err := addr.ParseLocator(listen)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			w := machine.Worker{Keep: keep, Guest: containers.NewGuest, Logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
			if w.Ports, err = parsePorts(at.AddrPort(), ports); err != nil {
				return fmt.Errorf("--ports: %w", err)
			}
			if w.Key, err = machine.LoadKey(keyFile); err != nil {
				return err
			}
			l, err := net.Listen("tcp4", at.String())
			if err != nil {
				return err
			}
			w.Logger.Info("waiting for a coordinator", "address", at, "ports", ports)
			return w.Serve(cmd.Context(), l)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", "", "this machine's IPv4 `address` and a port for the coordinator")
	flags.StringVar(&ports, "ports", "10000-16383", "the `range` of ports for nodes, both UDP and TCP")
	flags.StringVar(&keyFile, "key", "", "the key `file`, from perch bench key")
	flags.StringVar(&keep, "keep", "", "keep each run's logs and disks under this `directory`")
	_, _ = cmd.MarkFlagRequired("listen"), cmd.MarkFlagRequired("key") // both exist
	return cmd
}

// parsePorts reads a range such as 10000-16383 on the address of listen, which it must leave out.
func parsePorts(listen netip.AddrPort, text string) (layout.Ports, error) {
	from, to, _ := strings.Cut(text, "-")
	first, err1 := strconv.ParseUint(from, 10, 16)
	last, err2 := strconv.ParseUint(to, 10, 16)
	if err1 != nil || err2 != nil || first == 0 || last < first {
		return layout.Ports{}, fmt.Errorf("%q is not a range of ports such as 10000-16383", text)
	}
	if own := uint64(listen.Port()); own >= first && own <= last {
		return layout.Ports{}, fmt.Errorf("the range includes the worker's own port, %d", own)
	}
	at, err := addr.LocatorFrom(netip.AddrPortFrom(listen.Addr(), uint16(first)))
	return layout.Ports{First: at, Count: int(last-first) + 1}, err
}
