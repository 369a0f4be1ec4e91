package actor

import (
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/mover"
	"perch.example/perch/mover/tcprepair"
	"perch.example/perch/tests/audit/record"
)

const probePort = 7

// socketState is a socketProbe's checkpoint.
type socketState struct {
	Epoch uint32
	Step  uint64
	Flows []flow
	Conns []*conn
	// Questions are the last few that were put to DNS.
	Questions []question
}

// A conn is a TCP connection. Each message on it follows its length.
type conn struct {
	Peer    addr.ID
	Stream  uint64
	Opened  int64
	In, Out []byte
	Dialed  bool
	// Brief connections carry one message. Their dialer shuts its side down at once, and so does the acceptor in turn.
	Brief, Shut bool
	Awaited     int // replies
	Socket      []byte
	fd          int
}

// A socketProbe is a probe on the kernel's TCP and UDP. Only its own goroutine touches it while it runs.
type socketProbe struct {
	socketState
	id                  addr.ID
	write               func(record.Event)
	enter               func(func() error) error // the task's namespace
	namespace           *mover.Namespace         // nil in a Program
	listener, udp, wake int
	buffer              []byte
	halted              chan struct{} // nil unless it runs
	checkpointed        bool
}

func newSocketProbe(dir string, id addr.ID, out *record.Writer) (*socketProbe, error) {
	namespace, err := mover.NewNamespace(dir, id)
	if err != nil {
		return nil, err
	}
	p := &socketProbe{id: id, write: out.Write, enter: namespace.Do, namespace: namespace, listener: -1, udp: -1, buffer: make([]byte, 1<<16)}
	if p.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

// listen runs in the task's namespace.
func (p *socketProbe) listen() (err error) {
	if p.udp, err = socket(unix.SOCK_DGRAM); err != nil {
		return err
	}
	if p.listener, err = socket(unix.SOCK_STREAM); err != nil {
		return err
	}
	local := p.local(probePort)
	return errors.Join(unix.SetsockoptInt(p.listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), tune(p.listener),
		unix.Bind(p.udp, local), unix.Bind(p.listener, local), unix.Listen(p.listener, 1024))
}

// local is any address for a task. Outsiders share a machine, so each binds its own.
func (p *socketProbe) local(port int) *unix.SockaddrInet6 {
	local := &unix.SockaddrInet6{Port: port}
	if record.IsOutsider(p.id) {
		local.Addr = record.AddressOf(p.id).As16()
	}
	return local
}

func socket(kind int) (int, error) {
	return unix.Socket(unix.AF_INET6, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
}

func tune(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1) }

func sockaddr(id addr.ID) unix.Sockaddr {
	return &unix.SockaddrInet6{Addr: record.AddressOf(id).As16(), Port: probePort}
}

func addrOf(a unix.Sockaddr) netip.Addr { return netip.AddrFrom16(a.(*unix.SockaddrInet6).Addr) }

func idOf(a unix.Sockaddr) addr.ID { return record.ProbeAt(addrOf(a)) }

// begin starts a new life. Beside a probe's usual streams it has one connection for each message, and datagrams.
func (p *socketProbe) begin(epoch uint32) {
	r := rand.New(rand.NewPCG(uint64(p.id), uint64(epoch)))
	p.Epoch, p.Flows = epoch, append(streamFlows(p.id, r),
		flow{Peer: peerOf(p.id, r), Every: 300 * time.Millisecond, Brief: true},
		flow{Peer: peerOf(p.id, r), Every: 50 * time.Millisecond, Datagrams: true})
	if p.id == record.Stranger {
		p.Flows = p.Flows[len(p.Flows)-1:]
	} else if record.TenantOf(p.id) != addr.DefaultTenant {
		p.Flows = append(p.Flows, knockFlows(p.id)...)
	} else if !record.IsOutsider(p.id) {
		p.Flows = append(p.Flows, flow{Every: 200 * time.Millisecond, Lookups: true})
	}
	p.resume()
}

// callBack makes a task the client of an outsider, once a datagram from it has shown that the gateways are up.
func (p *socketProbe) callBack(outsider addr.ID) {
	if outsider != record.Stranger && !slices.ContainsFunc(p.Flows, func(f flow) bool { return f.Peer == outsider }) {
		p.Flows = append(p.Flows, flow{Peer: outsider, Every: 100 * time.Millisecond}, flow{Peer: outsider, Every: 300 * time.Millisecond, Brief: true},
			flow{Peer: outsider, Every: 50 * time.Millisecond, Datagrams: true}, flow{Peer: record.Stranger, Every: time.Second, Datagrams: true})
	}
}

func (p *socketProbe) ask() {
	q := drawQuestion(rand.New(rand.NewPCG(uint64(p.id), p.Step)))
	q.ID, q.Asked = uint16(p.Step), record.Now()
	p.step(record.Event{Kind: record.Asked})
	p.Questions = append(p.Questions[max(0, len(p.Questions)-31):], q)
	data, _ := q.message().Pack() // its names are valid
	_ = unix.Sendto(p.udp, data, 0, &unix.SockaddrInet6{Addr: resolver.Addr().As16(), Port: int(resolver.Port())})
}

func (p *socketProbe) hear(data []byte) {
	var reply dns.Msg
	if err := reply.Unpack(data); err != nil {
		p.step(record.Event{Kind: record.Answered, What: record.Damaged})
	} else if i := slices.IndexFunc(p.Questions, func(q question) bool { return q.ID == reply.Id }); i >= 0 {
		if e, ok := p.Questions[i].answered(&reply); ok {
			p.step(e)
		}
	}
}

func (p *socketProbe) step(e record.Event) {
	p.Step++
	e.Task, e.Epoch, e.Step = p.id, p.Epoch, p.Step
	p.write(e)
}

func (p *socketProbe) resume() {
	if p.halted != nil {
		return
	}
	p.step(record.Event{Kind: record.Resumed})
	p.halted, p.checkpointed = make(chan struct{}), false
	go p.run(p.halted)
}

func (p *socketProbe) halt() {
	if p.halted != nil {
		_, _ = unix.Write(p.wake, binary.NativeEndian.AppendUint64(nil, 1))
		<-p.halted
		p.halted = nil
	}
}

func (p *socketProbe) run(halted chan struct{}) {
	defer close(halted)
	for {
		wait := p.tick()
		fds := []unix.PollFd{{Fd: int32(p.wake), Events: unix.POLLIN}, {Fd: int32(p.udp), Events: unix.POLLIN}, {Fd: int32(p.listener), Events: unix.POLLIN}}
		for _, c := range p.Conns {
			fd := unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN}
			if len(c.Out) > 0 {
				fd.Events |= unix.POLLOUT
			}
			fds = append(fds, fd)
		}
		_, _ = unix.Poll(fds, int(wait/time.Millisecond)+1) // a signal only makes the round come early
		if fds[0].Revents != 0 {
			_, _ = unix.Read(p.wake, p.buffer[:8])
			return
		}
		for i, c := range slices.Clone(p.Conns) {
			if fds[3+i].Revents != 0 {
				p.serve(c)
			}
		}
		p.catch()
		p.accept()
	}
}

// tick sends what is due, and returns the time until more is.
func (p *socketProbe) tick() time.Duration {
	now, next := record.Now(), record.Now()+int64(time.Minute)
	for i := range p.Flows {
		f := &p.Flows[i]
		if f.Due <= now {
			p.originate(f, f.schedule(now))
		}
		next = min(next, f.Due)
	}
	return time.Duration(next - now)
}

func (p *socketProbe) originate(f *flow, due int64) {
	if f.Lookups {
		p.ask()
		return
	}
	if f.Knocks {
		p.step(record.Event{Kind: record.Knocked, Peer: f.Peer})
		_ = unix.Sendto(p.udp, knock(p.id, f.Peer), 0, sockaddr(f.Peer))
		return
	}
	if f.Datagrams {
		f.Stream = cmp.Or(f.Stream, rand.Uint64()|1)
		m := f.next(p.id, p.Epoch)
		p.step(record.Event{Kind: record.Cast, Message: m})
		_ = unix.Sendto(p.udp, encode(m), 0, sockaddr(f.Peer)) // a datagram may be lost
		return
	}
	var c *conn
	if i := slices.IndexFunc(p.Conns, func(c *conn) bool { return c.Dialed && c.Stream == f.Stream }); i >= 0 && !f.Brief {
		c = p.Conns[i]
	} else {
		f.Stream, f.Next = rand.Uint64()|1, 0
		c = &conn{Peer: f.Peer, Stream: f.Stream, Opened: record.Now(), Dialed: true, Brief: f.Brief}
		if err := p.enter(func() error { return c.connect(p.local(0)) }); err != nil {
			p.step(record.Event{Kind: record.Broken, Start: c.Opened, Peer: c.Peer, What: err.Error()})
			return
		}
		p.Conns = append(p.Conns, c)
	}
	if f.Bulk && c.Awaited > 0 {
		return
	}
	c.Awaited++
	p.send(c, f.next(p.id, p.Epoch), due)
}

func (c *conn) connect(from *unix.SockaddrInet6) (err error) {
	if c.fd, err = socket(unix.SOCK_STREAM); err != nil {
		return err
	}
	if err = tune(c.fd); err == nil && from.Addr != [16]byte{} {
		err = unix.Bind(c.fd, from)
	}
	if err == nil {
		err = unix.Connect(c.fd, sockaddr(c.Peer))
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return errors.Join(err, unix.Close(c.fd))
	}
	return nil
}

// send leaves the writing to serve.
func (p *socketProbe) send(c *conn, m record.Message, due int64) {
	p.step(record.Event{Kind: record.Sent, Start: due, Message: m})
	data := encode(m)
	c.Out = append(binary.BigEndian.AppendUint32(c.Out, uint32(len(data))), data...)
}

func (p *socketProbe) accept() {
	for {
		fd, from, err := unix.Accept4(p.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if err != nil {
			return
		}
		if err := tune(fd); err != nil {
			p.write(record.Event{Kind: record.Trouble, What: "cannot set up a connection: " + err.Error()})
		}
		p.Conns = append(p.Conns, &conn{Peer: idOf(from), Opened: record.Now(), fd: fd})
	}
}

func (p *socketProbe) catch() {
	for {
		n, from, err := unix.Recvfrom(p.udp, p.buffer, 0)
		if err != nil {
			return
		}
		if addrOf(from) == resolver.Addr() {
			p.hear(p.buffer[:n])
			continue
		}
		if record.Trespasses(idOf(from), p.id) {
			p.step(entered(idOf(from), p.buffer[:n]))
			continue
		}
		p.step(arrival(record.Caught, idOf(from), p.buffer[:n]))
		if record.IsOutsider(idOf(from)) {
			p.callBack(idOf(from))
		}
	}
}

// serve reads and writes what it can, and ends a connection that is over.
func (p *socketProbe) serve(c *conn) {
	err := errors.Join(p.read(c), c.write())
	if err == nil {
		return
	}
	if orderly := err.Error() == io.EOF.Error() && len(c.In)+len(c.Out)+c.Awaited == 0 && c.Brief; !orderly {
		p.step(record.Event{Kind: record.Broken, Start: c.Opened, Peer: c.Peer, What: err.Error(), Message: record.Message{From: p.id, To: c.Peer, Stream: c.Stream}})
	}
	_ = unix.Close(c.fd) // the kernel may still have the reply to send
	p.Conns = slices.DeleteFunc(p.Conns, func(other *conn) bool { return other == c })
}

func (p *socketProbe) read(c *conn) error {
	for {
		n, err := unix.Read(c.fd, p.buffer)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return nil
		case err != nil:
			return err
		case n == 0:
			return io.EOF
		}
		c.In = append(c.In, p.buffer[:n]...)
		for len(c.In) >= 4 && len(c.In)-4 >= int(binary.BigEndian.Uint32(c.In)) {
			end := 4 + binary.BigEndian.Uint32(c.In)
			e := arrival(record.Got, c.Peer, c.In[4:end])
			c.In = c.In[end:]
			p.step(e)
			if m := e.Message; m.Reply {
				c.Awaited--
			} else if e.What != record.Damaged {
				c.Stream, c.Brief = m.Stream, m.Brief
				p.send(c, record.Message{From: p.id, To: c.Peer, Epoch: p.Epoch, Stream: m.Stream, Reply: true, Seq: m.Seq}, 0)
			}
		}
	}
}

func (c *conn) write() error {
	for len(c.Out) > 0 {
		n, err := unix.SendmsgN(c.fd, c.Out, nil, nil, unix.MSG_NOSIGNAL)
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
		c.Out = c.Out[n:]
	}
	if c.Brief && c.Dialed && !c.Shut {
		c.Shut = true
		return unix.Shutdown(c.fd, unix.SHUT_WR)
	}
	return nil
}

// checkpoint leaves to the agents the connections that it has not accepted, and those that it has closed.
func (p *socketProbe) checkpoint(w io.Writer) error {
	p.halt()
	p.catch()
	p.checkpointed = true
	for _, c := range p.Conns {
		s, err := tcprepair.Dump(c.fd)
		if err != nil {
			return err
		}
		c.Socket = s.Append(nil)
	}
	return gob.NewEncoder(w).Encode(p.socketState)
}

func (p *socketProbe) restore(r io.Reader) error {
	var state socketState
	if err := gob.NewDecoder(r).Decode(&state); err != nil {
		return err
	}
	p.socketState, p.Conns = state, nil
	p.write(record.Event{Kind: record.Restored, Task: p.id, Epoch: p.Epoch})
	return p.enter(func() error {
		if err := p.listen(); err != nil {
			return err
		}
		for _, c := range state.Conns {
			s, _, err := tcprepair.Parse(c.Socket)
			if err != nil {
				return err
			}
			if c.fd, err = s.Restore(); err != nil {
				return err
			}
			p.Conns = append(p.Conns, c)
			if err := tune(c.fd); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *socketProbe) close() error {
	p.halt()
	if p.Epoch != 0 {
		what := "discarded"
		if p.checkpointed {
			what = record.Moved
		}
		p.write(record.Event{Kind: record.Stopped, Task: p.id, Epoch: p.Epoch, What: what})
	}
	err := p.namespace.Close()
	for _, c := range p.Conns {
		_ = tcprepair.Drop(c.fd) // it is cut off, whatever it sends
	}
	for _, fd := range []int{p.listener, p.udp, p.wake} {
		_ = unix.Close(fd)
	}
	return err
}
