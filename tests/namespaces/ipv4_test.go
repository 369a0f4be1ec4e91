package namespaces

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
)

// onlyIPv4 echoes on port 7, and dials a task by name. When that speaks, it answers one waiting connection and one waiting
// datagram at port 8. It closes that connection with data unsent.
const onlyIPv4 = `
import socket, threading
echoes, waiting = (socket.create_server(("0.0.0.0", port)) for port in (7, 8))
datagrams = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
datagrams.bind(("0.0.0.0", 8))
def echo(conn):
    with conn:
        while data := conn.recv(65536):
            conn.sendall(data)
def serve():
    while True:
        threading.Thread(target=echo, args=echoes.accept()[:1], daemon=True).start()
threading.Thread(target=serve, daemon=True).start()
dialed = socket.socket()
dialed.connect(("caller.ipv4", 9))
print("ready")
while dialed.recv(1):
    with waiting.accept()[0] as conn:
        conn.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        conn.sendall(conn.recv(5) * 50000)
    datagrams.sendto(*datagrams.recvfrom(65536))
    dialed.sendall(b"!")
`

func (t *task) dialAs(network string, to netip.AddrPort) (net.Conn, error) {
	conn, err := inside(t, func() (net.Conn, error) { return net.DialTimeout(network, to.String(), hung) })
	if err == nil {
		t.site.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func (t *task) aliasAt(port uint16) netip.AddrPort { return netip.AddrPortFrom(ipv4.Own(t.id), port) }

// echoOnIPv4 serves TCP and UDP at port 7.
func (t *task) echoOnIPv4() {
	l := must(inside(t, func() (net.Listener, error) { return net.Listen("tcp4", ":7") }))
	udp := must(inside(t, func() (net.PacketConn, error) { return net.ListenPacket("udp4", ":7") }))
	t.site.Cleanup(func() { l.Close(); udp.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() { _, _ = io.Copy(conn, conn); conn.Close() }()
		}
	}()
	go func() {
		b := make([]byte, 1<<16)
		for n, from, err := udp.ReadFrom(b); err == nil; n, from, err = udp.ReadFrom(b) {
			_, _ = udp.WriteTo(b[:n], from)
		}
	}()
}

// comesBack sends random bytes. It repeats a datagram that is lost.
func (s *site) comesBack(conn net.Conn, size int) {
	s.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	must(rand.Read(sent))
	if _, lossy := conn.(net.PacketConn); lossy {
		s.eventually("a datagram comes back", func() bool {
			s.check(conn.SetDeadline(time.Now().Add(time.Second)))
			_, _ = conn.Write(sent)
			n, _ := conn.Read(got)
			return bytes.Equal(got[:n], sent)
		})
		return
	}
	s.check(conn.SetDeadline(time.Now().Add(hung)))
	go func() { _, _ = conn.Write(sent) }()
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		s.Fatalf("%d bytes did not come back from %v: %v", size, conn.RemoteAddr(), err)
	}
}

func TestCRIUDrainsATenantsIPv4ServerWhileAnotherIsKeptOut(t *testing.T) {
	need(t, "dig", "ip", "python3")
	s := newCRIUSite(t, 0, 0, 1, 2)
	o, caller, other := s.outside(), s.ofTenant(0, "red", "--name", "caller"), s.ofTenant(1, "blue")
	o.gateway(0, "--tenant", "red")
	listener := caller.listen(9)
	s.eventually("the name resolves", func() bool {
		out, _ := caller.command("dig", "+short", "@"+addr.Resolver.String(), "caller.ipv4.perch.internal").Output()
		return string(out) == ipv4.Own(caller.id).String()+"\n"
	})
	server := s.runWith(2, []string{"--tenant", "red"}, "python3", "-u", "-c", onlyIPv4)
	s.prints(server.process, "ready")
	dialed := must(listener.Accept())
	defer dialed.Close()
	s.eventually("the gateway passes packets", func() bool { return o.tryDial(outsider, server.at(7)) == nil })
	busy, idle, udp := s.flow(caller.dial(server.at(7)), 5000), o.dial(server.at(7)), must(caller.dialAs("udp6", server.at(8)))
	var unread []net.Conn
	for _, hosts := range [][2]int{{2, 3}, {3, 0}} {
		unaccepted, datagram := caller.dial(server.at(8)), bytes.Repeat([]byte{byte(hosts[0])}, 4000)
		must(unaccepted.Write([]byte("hello")))
		must(udp.Write(datagram))
		s.operate(0, "drain", s.Hosts[hosts[0]].Name, "--to", s.Hosts[hosts[1]].Name)
		s.Hosts[hosts[1]].Stop()
		s.startHost(hosts[1])

		other.dials(server.at(7), syscall.ECONNREFUSED)
		if _, err := other.dialAs("tcp4", server.aliasAt(7)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("another tenant's dial of the alias gave %v", err)
		}
		busy.flows()
		s.comesBack(idle, 100_000)
		for _, conn := range []net.Conn{dialed, udp} {
			s.check(conn.SetDeadline(time.Now().Add(hung)))
		}
		must(dialed.Write([]byte("?")))
		must(dialed.Read(make([]byte, 1)))
		if got := make([]byte, 5000); !bytes.Equal(got[:must(udp.Read(got))], datagram) {
			t.Error("the waiting datagram came back changed")
		}
		unread = append(unread, unaccepted)
	}
	for _, conn := range unread {
		s.check(conn.SetDeadline(time.Now().Add(hung)))
		if got := must(io.ReadAll(conn)); string(got) != strings.Repeat("hello", 50000) {
			t.Errorf("a connection that waited got %d bytes", len(got))
		}
	}
}

func TestIPv4BetweenTasks(t *testing.T) {
	need(t, "ping")
	s := newSite(t, "", 0, 0)
	caller, four, six := s.run(0), s.run(1), s.run(1)
	four.echoOnIPv4()
	six.echoAt(six.at(7))
	conns := map[net.Conn]int{
		must(caller.dialAs("tcp6", four.at(7))): 4 << 20, must(caller.dialAs("tcp4", four.aliasAt(7))): 4 << 20, must(caller.dialAs("tcp4", six.aliasAt(7))): 4 << 20,
		must(caller.dialAs("udp6", four.at(7))): 9000, must(caller.dialAs("udp4", four.aliasAt(7))): 9000, must(four.dialAs("tcp4", four.aliasAt(7))): 100,
	}
	for _, host := range []int{0, 1} {
		for conn, size := range conns {
			s.comesBack(conn, 1)
			s.comesBack(conn, 1340)
			s.comesBack(conn, size)
		}
		s.move(four.id, host)
	}
	s.eventually("a ping is answered", func() bool { return caller.command("ping", "-c1", "-W1", ipv4.Own(six.id).String()).Run() == nil })
	nowhere := netip.MustParseAddrPort("198.51.100.7:9")
	for to, want := range map[netip.AddrPort]error{
		six.aliasAt(9): syscall.ECONNREFUSED, nowhere: syscall.ENETUNREACH, netip.MustParseAddrPort("249.1.2.3:9"): syscall.ENETUNREACH,
	} {
		if _, err := caller.dialAs("tcp4", to); !errors.Is(err, want) {
			t.Errorf("a dial of %v gave %v, want %v", to, err, want)
		}
		udp := must(caller.dialAs("udp4", to))
		s.eventually("a datagram for "+to.String()+" is refused", func() bool {
			_, err := udp.Write([]byte("?"))
			return errors.Is(err, want)
		})
	}
}

func TestAGatewayTranslatesIPv4(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0, 0)
	o, caller := s.outside(), s.run(0)
	o.router.sh("sh", "-ec", "echo 1 >/proc/sys/net/ipv4/ip_forward; ip address add 198.51.100.1/24 dev lan")
	o.sh("sh", "-ec", "ip address add 198.51.100.7/24 dev lan; ip address add 198.51.100.200/24 dev lan; ip route add 240.0.0.0/4 via 198.51.100.1")
	o.echoOnIPv4()
	caller.echoOnIPv4()
	o.gateway(0, "--prefix", "198.51.100.0/25")
	server := netip.MustParseAddrPort("198.51.100.7:7")
	s.eventually("the gateway is known", func() bool {
		_, err := caller.dialAs("tcp4", server)
		return err == nil
	})
	conns := map[net.Conn]int{
		must(caller.dialAs("tcp4", server)): 2 << 20, must(caller.dialAs("udp4", server)): 5000,
		caller.dial(netip.MustParseAddrPort("[64:ff9b::198.51.100.7]:7")): 2 << 20, must(o.dialAs("tcp4", caller.aliasAt(7))): 2 << 20,
	}
	for _, host := range []int{1, 0} {
		for conn, size := range conns {
			s.comesBack(conn, 1)
			s.comesBack(conn, size)
		}
		s.move(caller.id, host)
	}
	if _, err := caller.dialAs("tcp4", netip.MustParseAddrPort("198.51.100.200:7")); !errors.Is(err, syscall.ENETUNREACH) {
		t.Errorf("a dial beyond the gateway's prefixes gave %v", err)
	}
}
