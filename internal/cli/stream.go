package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

// transientRack holds the hosts of `perch stream`, which take no other tasks.
const transientRack = "transient"

var errInterrupted = errors.New("interrupted; the task may not have had every line")

func (a *app) streamCommand() *cobra.Command {
	var (
		refs   []client.TaskRef
		listen addr.Locator
		raw    bool
		wait   time.Duration
	)
	cmd := &cobra.Command{
		Use:   "stream TASK",
		Short: "Send lines to a task and print its replies",
		Long: "Open a stream to a task, send each line of the input as a message, and print each reply\n" +
			"as a line. The stream stays open while the task moves. It exits 0 only once the task has\n" +
			"acknowledged every line, and closed the stream. The command joins the cluster as a\n" +
			"short-lived host, so it needs keys.yaml and host.pem.",
		Example: "  echo hello | perch stream fd70:6572:6368::1",
		Args:    tasks(cobra.ExactArgs(1), &refs),
	}
	locatorFlag(cmd, &listen, "listen", "the `IP:PORT` that hosts reply to (default: a free port on the route to the task)")
	cmd.Flags().BoolVar(&raw, "raw", false, "print replies as they are, control characters included")
	cmd.Flags().DurationVar(&wait, "wait", 10*time.Second, "how long to wait for the task to answer at first, and for each reply once the input has ended")
	return a.asHost(cmd, func(ctx context.Context, s session, _ []string) (err error) {
		if wait <= 0 {
			return usagef("--wait must be more than zero")
		}
		ctx, stop := outliveTerminal(ctx)
		defer stop()
		a.yieldOutput(ctx)
		defer a.followKeys(s.cluster, cluster.Host)()
		task, err := s.FindTask(ctx, refText(refs[0]))
		if err != nil {
			return err
		}
		if task.Locator == 0 {
			return &client.Error{Outcome: client.Refused, Reason: client.WrongState, Detail: fmt.Sprintf("task %v is %s", task.ID, task.State)}
		}
		if listen == 0 {
			if listen, err = freeLocator(task.Locator); err != nil {
				return err
			}
		}
		opening, cancel := context.WithTimeoutCause(ctx, wait, fmt.Errorf("no answer in %v", wait))
		defer cancel()
		agent, err := host.Start(opening, host.Config{
			Cluster: s.cluster, Name: "stream-" + listen.String(), Rack: transientRack, Listen: listen, Transient: true, Tenant: task.Tenant,
		})
		if err != nil {
			return err
		}
		defer func() {
			if err := agent.Close(); err != nil { // the replies are complete all the same
				fmt.Fprintln(a.stderr, "perch: warning:", plain(err.Error()))
			}
		}()
		conn, err := agent.Dial(opening, task.ID)
		if err != nil {
			return fmt.Errorf("open a stream to %v: %w", task.ID, err)
		}
		return a.converse(ctx, conn, wait, raw)
	})
}

// outliveTerminal keeps a closed terminal or pipe from ending the process before it has left the cluster. A hangup
// ends the context instead, and a write gets an error.
func outliveTerminal(ctx context.Context) (context.Context, func()) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return ctx, func() {}
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

// freeLocator returns an unused port on the address by which this machine reaches a node.
func freeLocator(toward addr.Locator) (addr.Locator, error) {
	probe, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(toward.AddrPort())) // sends nothing
	if err != nil {
		return 0, err
	}
	defer func() { _ = probe.Close() }()
	return addr.LocatorFrom(probe.LocalAddr().(*net.UDPAddr).AddrPort())
}

// A messageConn is the part of host.Conn that a conversation needs.
type messageConn interface {
	Send(context.Context, []byte) error
	Receive(context.Context) ([]byte, error)
	CloseSend() error
}

// converse sends the input and prints the replies. It returns nil only once the task has acknowledged every line,
// and closed the stream.
func (a *app) converse(interrupt context.Context, conn messageConn, wait time.Duration, raw bool) error {
	sending, inputEnded := context.WithCancel(interrupt)
	defer inputEnded()
	var inputErr error
	go func() { // may outlive the call, blocked on the input
		inputErr = sendLines(sending, a.stdin, conn)
		inputErr = cmp.Or(inputErr, conn.CloseSend())
		inputEnded()
	}()
	for {
		ctx, cancel, ended := sending, func() {}, sending.Err() != nil
		if interrupt.Err() != nil {
			return errInterrupted
		} else if ended {
			ctx, cancel = context.WithTimeoutCause(interrupt, wait, fmt.Errorf("the task neither replied nor closed the stream in %v", wait))
		}
		reply, err := conn.Receive(ctx)
		cancel()
		switch {
		case err == nil:
			if err := a.printReply(reply, raw); errors.Is(err, syscall.EPIPE) {
				return exitStatus(128 + syscall.SIGPIPE) // as a shell reports it
			} else if err != nil {
				return err
			}
		case errors.Is(err, io.EOF) && ended:
			return inputErr
		case errors.Is(err, io.EOF): // the task has no more to say, and may still be reading
			<-sending.Done()
		case interrupt.Err() == nil && (ended || sending.Err() == nil):
			return err
		}
	}
}

func sendLines(ctx context.Context, input io.Reader, conn messageConn) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, host.MaxMessage+len("\r\n"))
	n := 1
	for ; lines.Scan(); n++ {
		if err := conn.Send(ctx, lines.Bytes()); err != nil {
			return fmt.Errorf("send line %d: %w", n, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than the largest message, %d bytes", n, host.MaxMessage)
	}
	return lines.Err()
}

func (a *app) printReply(reply []byte, raw bool) (err error) {
	switch {
	case a.json && utf8.Valid(reply):
		return a.printJSON(map[string]string{"text": string(reply)})
	case a.json:
		return a.printJSON(map[string][]byte{"base64": reply})
	case raw:
		_, err = a.stdout.Write(append(reply, '\n'))
	default:
		cells := strings.Split(string(reply), "\t") // a tab is harmless, and common in text
		for i, cell := range cells {
			cells[i] = plain(cell)
		}
		_, err = fmt.Fprintln(a.stdout, strings.Join(cells, "\t"))
	}
	return err
}
