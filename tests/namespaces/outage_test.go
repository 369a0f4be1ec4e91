package namespaces

import (
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

func tcpInfo(conn net.Conn) (info *unix.TCPInfo) {
	must(0, must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		info = must(unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO))
	}))
	return info
}

// The sender's next try is over 6 s away when the agent returns, and its data must arrive before that.
func TestOutageOfAnAgentOutlastsNoBackoff(t *testing.T) {
	for name, victim := range map[string]int{"the receiver's": 0, "the sender's": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need(t)
			s := newSite(t, "", 0, 1)
			server := s.run(0)
			server.echo(7)
			conn := s.run(1).dial(server.at(7))
			s.Hosts[victim].Kill()
			must(conn.Write([]byte{1}))
			s.eventually("the sender has backed off", func() bool { return tcpInfo(conn).Rto > 6e6 })
			next := time.Now().Add(time.Duration(tcpInfo(conn).Rto) * time.Microsecond)
			s.startHost(victim)
			s.check(conn.SetDeadline(next.Add(-time.Second)))
			if _, err := conn.Read([]byte{0}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Fast moves of a busy server would fill the machine's quota of closed connections, and the kernel then resets live ones.
func TestCopyThatHasMovedLeavesNoSocketsBehind(t *testing.T) {
	t.Parallel()
	s, _, server, flows := carried(t)
	old := must(os.Open(server.namespace))
	defer old.Close()
	peer := s.run(2)
	peer.echo(7)
	orphan := server.dial(peer.at(7)) // which the mover knows nothing of
	s.move(server.id, 1)
	flows()
	must(orphan.Write([]byte{1}))
	s.check(orphan.Close())
	s.eventually("the old namespace has no closed connection that is still sending", func() bool {
		var table []byte
		s.check(netns.Inside(old, func() (err error) {
			table, err = os.ReadFile("/proc/thread-self/net/tcp6")
			return err
		}))
		return !strings.Contains(string(table), " 04 ") // FIN_WAIT1
	})
}

// The move program attaches the new namespace only inside the freeze.
func TestIdleSocketKeepsItsTimeoutThroughAMove(t *testing.T) {
	t.Parallel()
	s, _, server, _ := carried(t)
	s.move(server.id, 1)
	if timeout := longestTimeout(must(s.machines[1].Find(server.id)).Namespace); timeout == 0 || timeout >= 3*time.Second {
		t.Errorf("a restored socket's timeout is %v", timeout)
	}
}

// longestTimeout returns that of the established sockets in a namespace.
func longestTimeout(namespace string) (longest time.Duration) {
	const stateField, timeoutField, tick = 3, 12, 10 * time.Millisecond
	must(0, netns.InsidePath(namespace, func() error {
		table, err := os.ReadFile("/proc/thread-self/net/tcp6")
		for line := range strings.Lines(string(table)) {
			if fields := strings.Fields(line); fields[stateField] == "01" {
				longest = max(longest, time.Duration(must(strconv.Atoi(fields[timeoutField])))*tick)
			}
		}
		return err
	}))
	return longest
}

func TestMoveWithinAMachineKeepsABackedOffSenderAwake(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0, 1, 1)
	server, sender := s.run(0), s.run(1)
	server.echo(7)
	conn := sender.dial(server.at(7))
	s.Hosts[0].Kill()
	must(conn.Write([]byte{1}))
	s.eventually("the sender has backed off", func() bool { return tcpInfo(conn).Rto > 12e6 })
	next := time.Now().Add(time.Duration(tcpInfo(conn).Rto) * time.Microsecond)
	s.move(sender.id, 2)
	time.Sleep(4 * time.Second) // until the host has given up its own retries of the last packet
	s.startHost(0)
	s.check(conn.SetDeadline(next.Add(-time.Second)))
	if _, err := conn.Read([]byte{0}); err != nil {
		t.Fatal(err)
	}
}
