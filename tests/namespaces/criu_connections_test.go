package namespaces

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// manyConnections gives each of its connections some peculiarity. After the moves it compares all that it can see of its
// descriptors, and answers each client with what it was sent, as its epoll sets tell it to.
const manyConnections = `
S, T, V6 = socket.SOL_SOCKET, socket.IPPROTO_TCP, socket.IPPROTO_IPV6
options = [(S, socket.SO_KEEPALIVE, 1), (T, socket.TCP_KEEPIDLE, 777), (T, socket.TCP_KEEPCNT, 4), (T, socket.TCP_NODELAY, 1), (T, socket.TCP_CORK, 1),
    (T, socket.TCP_USER_TIMEOUT, 999000), (T, socket.TCP_NOTSENT_LOWAT, 9999), (T, socket.TCP_CONGESTION, b"reno"), (V6, socket.IPV6_TCLASS, 32),
    (S, socket.SO_LINGER, struct.pack("ii", 1, 60)), (S, socket.SO_RCVTIMEO, struct.pack("qq", 500, 0)), (S, socket.SO_SNDTIMEO, struct.pack("qq", 600, 0)),
    (S, socket.SO_RCVLOWAT, 2), (S, socket.SO_PRIORITY, 3), (S, socket.SO_MARK, 5), (S, socket.SO_OOBINLINE, 1),
    (S, socket.SO_REUSEADDR, 0), (V6, socket.IPV6_RECVPKTINFO, 1)]
listener, level, edge = socket.create_server(("::", 7), family=socket.AF_INET6, backlog=1000), select.epoll(), select.epoll()
old = socket.create_server(("0.0.0.0", 8), backlog=1000)
everything = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0xffffffff))
signal.signal(signal.SIGIO, signal.SIG_IGN)
reach("listening")
clients, sized, gaps, twins, wake = {}, [], [], [], os.pipe()
limited = listener.accept()[0]; limited.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
for i in range(300):
    c = (old if i % 4 == 2 else listener).accept()[0]; fd = c.fileno(); clients[fd] = [c, b""]
    if i % 2: c.setsockopt(*options[i % len(options)])
    c.setblocking(i % 3 == 0); os.set_inheritable(fd, i % 5 == 0)
    edge.register(fd, select.EPOLLIN | select.EPOLLET) if i % 4 == 0 else level.register(fd, select.EPOLLIN)
    if i % 7 == 0: gaps.append(os.dup(wake[0]))
    if i == 10: twins.append(os.dup(fd))
    if i == 20: c.setsockopt(S, 26, struct.pack("HP", 1, ctypes.addressof(everything))) # SO_ATTACH_FILTER
    if i == 30: fcntl.fcntl(fd, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(fd, fcntl.F_SETFL, os.O_ASYNC)
    if i == 40: c.setsockopt(S, socket.SO_RCVBUF, 50000); sized.append(c)
    if i == 50: c.setsockopt(S, 32, 1 << 20); c.sendall(b"x" * 1000000); sized.append(c) # SO_SNDBUFFORCE
    select.select([c], [], [])
for fd in gaps: os.close(fd)
level.register(listener); level.register(wake[0]); edge.register(listener, select.EPOLLIN | select.EPOLLEXCLUSIVE)
once, spent, armed = select.epoll(), os.pipe(), os.pipe(); os.write(spent[1], b"x")
for fd in spent[0], *list(clients)[::10]: once.register(fd, select.EPOLLIN | select.EPOLLONESHOT)
once.poll(); os.read(spent[0], 1); once.register(armed[1], select.EPOLLOUT | select.EPOLLONESHOT)
def filters(fd):
    libc.getsockopt(fd, S, 26, None, ctypes.byref(size := ctypes.c_int(0)))
    return size.value
def look():
    seen = {("buffers", c.fileno(), c.getsockopt(S, name)) for c, name in zip(sized, (socket.SO_RCVBUF, socket.SO_SNDBUF))}
    for fd in range(3, 500):
        if libc.fcntl(fd, fcntl.F_GETFD) >= 0: seen.add((fd, *(fcntl.fcntl(fd, what) for what in (fcntl.F_GETFD, fcntl.F_GETFL, fcntl.F_GETOWN))))
    for fd, (c, _) in clients.items():
        seen.add((fd, c.getpeername(), c.getsockname(), filters(fd), c.family == socket.AF_INET or c.getsockopt(V6, socket.IPV6_V6ONLY), os.path.sameopenfile(fd, twins[0])))
        seen |= {(fd, at, name, c.getsockopt(at, name, 16)) for at, name, _ in options if (at, c.family) != (V6, socket.AF_INET)}
    for e in level, edge, once:
        seen |= {(e.fileno(), *line.split()[:6]) for line in open(f"/proc/self/fdinfo/{e.fileno()}") if line.startswith("tfd")}
    return seen | {("readable", *select.select(spent[:1], [], [], 0)[0])}
before = look()
watch = libc.inotify_init(); libc.inotify_rm_watch(watch, libc.inotify_add_watch(watch, b"/", 0x400))
reach("unread"); os.close(watch); reach("ready")
print("changed:", list(look() ^ before)[:20])
limited.recv(1); limited.shutdown(socket.SHUT_WR)
while limited.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != 7: time.sleep(.001) # The size shows once it has closed.
print("segment size:", limited.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG))
print("few by CRIU:", sum(c.getsockopt(S, socket.SO_REUSEPORT) for c, _ in clients.values()) < 10) # which leaves that set
while clients:
    for fd, _ in level.poll(.01) + edge.poll(.01):
        c = clients[fd]; c[1] += c[0].recv(100)
        if c[1].endswith(b"after"): c[0].setblocking(True); c[0].sendall(c[1]); c[0].shutdown(socket.SHUT_WR); sized.append(clients.pop(fd))
time.sleep(3600)
`

func TestCRIUCarriesManyConnectionsAsTheyWere(t *testing.T) {
	s := newStage(t)
	p, peer := s.stage(manyConnections), s.run(1)
	p.at("listening", func() {})
	limited := peer.dial(p.task.at(7))
	clients := make([]net.Conn, 300)
	for i := range clients {
		port := uint16(7)
		if i%4 == 2 { // which has only IPv4
			port = 8
		}
		clients[i] = peer.dial(p.task.at(port))
		must(fmt.Fprint(clients[i], "before ", i))
	}
	p.at("unread", func() { s.aborts(s.tryMove(p.id, 1), "watches") }) // which is found only after the dump
	p.at("ready", func() {
		s.move(p.id, 1)
		s.move(p.id, 0)
	})
	if got := p.said("changed:"); got != "[]" {
		t.Error("these changed:", got)
	}
	must(0, limited.Close())
	if got := p.said("segment size:"); got != "1000" {
		t.Error("a TCP_MAXSEG of 1000 is now", got)
	}
	if p.said("few by CRIU:") != "True" {
		t.Error("CRIU carried the plain connections too")
	}
	for i, c := range clients {
		want := fmt.Sprint("before ", i, " after")
		if i == 50 {
			want = strings.Repeat("x", 1_000_000) + want
		}
		_ = c.SetDeadline(time.Now().Add(hung))
		must(fmt.Fprint(c, " after"))
		if got, err := io.ReadAll(c); string(got) != want || err != nil {
			t.Fatalf("client %d got %d bytes, %.50q: %v", i, len(got), got, err)
		}
	}
}
