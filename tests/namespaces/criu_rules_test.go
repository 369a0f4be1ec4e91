package namespaces

import (
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

// guarded has a firewall that admits only connections which it has seen begin. It dials one, and accepts another only
// once the first has spoken. It closes that with data unsent.
const guarded = `
ip route add unreachable 2001:db8::/32
nft -f - <<END
table inet own {
	chain in {
		type filter hook input priority 0; policy drop;
		iif lo accept
		ct state established,related accept
		tcp dport 7 tcp flags == syn accept
		tcp dport 8 reject with tcp reset
	}
}
END
exec python3 -u -c '
import socket, subprocess, sys
servers = [socket.create_server(("::", port), family=socket.AF_INET6) for port in (7, 8)]
dialed = socket.create_connection((sys.argv[1], 9))
print("ready")
while dialed.recv(1):
    with servers[0].accept()[0] as accepted:
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        accepted.sendall(accepted.recv(5) + subprocess.check_output(["ip", "-6", "route"]) + bytes(250000) + b"end")
    dialed.sendall(b"!")
' "$1"`

func TestCRIUMovesATasksOwnFirewallAndRoutes(t *testing.T) {
	need(t, "nft", "ip", "python3")
	s := newCRIUSite(t, 0, 1)
	peer := s.run(0)
	listener := peer.listen(9)
	service := s.run(0, "sh", "-ec", guarded, "sh", peer.id.String())
	s.prints(service.process, "ready")
	dialed := must(listener.Accept())
	defer dialed.Close()
	var unread []net.Conn
	for _, host := range []int{1, 0} {
		unaccepted := peer.dial(service.at(7))
		must(unaccepted.Write([]byte("hello")))
		s.move(service.id, host)
		for _, conn := range []net.Conn{dialed, unaccepted} {
			s.check(conn.SetDeadline(time.Now().Add(hung)))
		}
		must(dialed.Write([]byte("?")))
		must(dialed.Read(make([]byte, 1)))
		unread = append(unread, unaccepted)
		peer.dials(service.at(8), syscall.ECONNREFUSED)
	}
	for i, conn := range unread {
		s.check(conn.SetDeadline(time.Now().Add(hung)))
		reply, whole := strings.CutSuffix(string(must(io.ReadAll(conn))), strings.Repeat("\x00", 250000)+"end")
		if !whole || !strings.HasPrefix(reply, "hello") || !strings.Contains(reply, "unreachable 2001:db8::/32") {
			t.Errorf("after move %d the task says %d bytes: %.500q", i+1, len(reply), reply)
		}
	}
}
