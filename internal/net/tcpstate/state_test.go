package tcpstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

var seeds = flag.Uint64("seeds", 4, "how many random histories to play")

var noise = func() []byte {
	b := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// An end of a connection writes one message and reads another. A request starts with both sizes.
type end struct {
	task       *task
	fd         *int
	server     bool
	halfCloses bool
	out, in    []byte
	want       []byte // nil until a server has read the sizes
}

func request(up, down int) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(up)), uint32(down)), noise[:up]...)
}

// step does what it can without waiting, and reports whether the end has closed.
func (e *end) step(random *rand.Rand) (closed bool, err error) {
	if len(e.out) > 0 && (!e.server || len(e.in) == len(e.want)) {
		n, err := unix.SendmsgN(*e.fd, e.out, nil, nil, unix.MSG_NOSIGNAL)
		if e.out = e.out[max(n, 0):]; err != nil && !errors.Is(err, unix.EAGAIN) {
			return false, err
		}
		if len(e.out) == 0 && e.server {
			return true, nil
		} else if len(e.out) == 0 && e.halfCloses {
			return false, unix.Shutdown(*e.fd, unix.SHUT_WR)
		}
		return false, nil
	}
	buf := make([]byte, 1+random.IntN(200_000))
	n, err := unix.Read(*e.fd, buf)
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if e.in = append(e.in, buf[:n]...); e.want == nil && len(e.in) >= 8 {
		up, down := int(binary.BigEndian.Uint32(e.in)), int(binary.BigEndian.Uint32(e.in[4:]))
		e.want, e.out = request(up, down), noise[len(noise)-down:]
	}
	if e.want != nil && !bytes.HasPrefix(e.want, e.in) || n == 0 && (e.want == nil || len(e.in) != len(e.want)) {
		return false, fmt.Errorf("it read %d bytes of %d, or wrong ones", len(e.in), len(e.want))
	}
	return n == 0, nil
}

// Both tasks move and abort at random points of many short connections, with packets on the wire.
func TestNoConnectionBreaks(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a, b := newTasks(t, 64)
			random, sizes := rand.New(rand.NewPCG(seed, 1)), []int{1, 100, 3000, 40_000, 300_000}
			var ends []*end
			step := func(i, at int, random *rand.Rand) {
				if closed, err := ends[at].step(random); err != nil {
					t.Fatalf("at step %d, with the server's end %v: %v", i, ends[at].server, err)
				} else if closed {
					ends[at].task.close(ends[at].fd)
					ends = slices.Delete(ends, at, at+1)
				}
			}
			// An agent prepares before it tries again, and traffic flows meanwhile. What aborted the move may last until a
			// kernel's timer fires, so without that wait the count of aborts would only measure how fast the steps run.
			prepare := func(i int) {
				prepared, other := make(chan error, 1), rand.New(rand.NewPCG(seed, 2))
				go func(w *Watch) { prepared <- w.Prepare(t.Context()) }(a.watch)
				for ; len(prepared) == 0; time.Sleep(100 * time.Microsecond) {
					if exchange(a, b); len(ends) > 0 {
						step(i, other.IntN(len(ends)), other)
					}
					for _, k := range []*task{a, b} {
						if fd := k.accept(); fd != nil {
							ends = append(ends, &end{task: k, fd: fd, server: true})
						}
					}
				}
				must(0, <-prepared)
			}
			const steps = 1500
			for i, deadline := 0, (time.Time{}); i < steps || len(ends) > 0; i++ {
				if a, b = b, a; random.IntN(2) == 0 {
					a, b = b, a
				}
				switch n := random.IntN(100); {
				case i == steps:
					deadline = time.Now().Add(time.Minute)
				case i > steps && time.Now().After(deadline):
					t.Fatalf("%d connections hang, such as %d with %d of %d bytes", len(ends), *ends[0].fd, len(ends[0].in), len(ends[0].want))
				case n < 2 && i < steps:
					for !a.move() && a.aborted <= steps/50 { // which fails below
						prepare(i)
					}
				case n < 3 && i < steps:
					a.abort()
				case n < 8 && i < steps:
					up, down := sizes[random.IntN(len(sizes))], sizes[random.IntN(len(sizes))]
					ends = append(ends, &end{task: a, fd: a.dial(b), halfCloses: n%2 == 0, out: request(up, down), want: noise[len(noise)-down:]})
				case n < 14:
					if fd := a.accept(); fd != nil {
						ends = append(ends, &end{task: a, fd: fd, server: true})
					}
				case n < 30:
					a.emit()
				case n < 50:
					a.deliver(b, 1<<random.IntN(10))
				case len(ends) > 0:
					step(i, random.IntN(len(ends)), random)
				}
			}
			if moved, aborted := a.moved+b.moved, a.aborted+b.aborted; 4*aborted > moved {
				t.Errorf("%d moves aborted, and %d did not", aborted, moved)
			} else {
				t.Log(aborted, "of", moved+aborted, "moves aborted")
			}
		})
	}
}

// connection returns both ends of one.
func connection(client, server *task) (c, s *int) {
	for c = client.dial(server); s == nil; s = server.accept() {
		exchange(client, server)
	}
	return c, s
}

// No time passes in which a timer could help.
func TestWhatThePeerLacksIsSentAtTheThaw(t *testing.T) {
	for _, lost := range []bool{false, true} {
		client, server := newTasks(t, 1)
		c, s := connection(client, server)
		must(0, server.watch.Prepare(t.Context()))
		must(unix.Write(*s, noise[:2000]))
		for range 3 {
			if lost {
				server.emit()
				server.wire = nil
			}
			server.move()
		}
		server.deliver(client, len(server.wire))
		if n, err := unix.Read(*c, make([]byte, 9000)); n != 2000 {
			t.Errorf("with the packets lost (%v) the peer has %d bytes of 2000: %v", lost, n, err)
		}
	}
}

// Without it, a peer that uses Nagle's algorithm would wait for its timer.
func TestDelayedAcknowledgementIsSentAtTheThaw(t *testing.T) {
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	must(0, unix.SetsockoptInt(*s, unix.SOL_TCP, unix.TCP_QUICKACK, 0))
	must(unix.Write(*c, noise[:10]))
	client.emit()
	client.deliver(server, len(client.wire))
	server.move()
	server.emit()
	server.deliver(client, len(server.wire))
	if n := must(unix.IoctlGetUint32(*c, unix.SIOCOUTQ)); n > 0 {
		t.Errorf("the peer still waits for %d bytes to be acknowledged", n)
	}
}

func TestClosedConnectionOutlivesACrashInTheGather(t *testing.T) {
	for _, atWrite := range []int{1, 2, 3, 4, 1000} {
		t.Run(fmt.Sprint(atWrite), func(t *testing.T) {
			t.Parallel()
			client, server := newTasks(t, 1)
			c, s := connection(client, server)
			must(0, unix.SetsockoptInt(*s, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, len(noise)))
			e := &end{fd: c, want: noise[:must(unix.Write(*s, noise))]}
			server.close(s)
			server.crash(atWrite)
			random := rand.New(rand.NewPCG(1, 1))
			for closed, deadline := false, time.Now().Add(time.Minute); !closed; time.Sleep(100 * time.Microsecond) {
				if exchange(client, server); time.Now().After(deadline) {
					t.Fatalf("the connection hangs after %d bytes of %d", len(e.in), len(e.want))
				}
				closed = must(e.step(random))
			}
		})
	}
}

func TestThawDoesNotOverflowAListener(t *testing.T) {
	const backlog, count = 8, 200
	client, server := newTasks(t, backlog)
	server.move()
	for range count {
		client.dial(server)
	}
	client.emit()
	server.watch.Thaw() // however long that took
	for accepted := 0; accepted < count; {
		if exchange(client, server); server.accept() != nil {
			accepted++
		}
		if dropped := server.counter("ListenDrops") + server.counter("TCPReqQFullDoCookies"); dropped > 0 {
			t.Fatalf("the listener overflowed %d times in %d connections", dropped, accepted)
		}
	}
}

func (k *task) counter(name string) (n int) {
	must(0, k.Inside(func() error {
		lines := strings.Split(string(must(os.ReadFile("/proc/thread-self/net/netstat"))), "\n")
		_, err := fmt.Sscan(strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), name)], &n)
		return err
	}))
	return n
}

func TestConnectionThatCannotBeCarriedIsAnError(t *testing.T) {
	client, server := newTasks(t, 1)
	client.dial(server)
	exchange(client, server)
	server.watch.Attach(server.stack) // as an agent that has restarted
	if _, err := server.watch.Gather(new(journal)); err == nil {
		t.Error("a connection that the watch never saw was left behind in silence")
	}
}

func TestQuietWatchAllocatesNothing(t *testing.T) {
	client, server := newTasks(t, 1)
	connection(client, server) // which the server never answers
	for deadline := time.Now().Add(time.Minute); server.watch.busy.Load(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the watch still follows a connection that was accepted")
		}
	}
	packet := flow{client.id.Addr(), port, 1}.toward(server.id, segment.ACK, 1, 1).Build(noise[:1000]...).Packet
	if n := testing.AllocsPerRun(100, func() { server.watch.Sent(packet); server.watch.Received(packet) }); n > 0 {
		t.Errorf("a packet costs %v allocations", n)
	}
}

func FuzzParse(f *testing.F) {
	syn := segment.Header{From: netip.MustParseAddrPort("[fd70:6572:6368::1]:1"), To: netip.MustParseAddrPort("[fd70:6572:6368::2]:2"), Flags: segment.SYN}.Build()
	f.Add((&State{tail: [][]byte{syn.Packet}, connecting: []flow{{addr.ID(1).Addr(), 2, 3}}, opening: []*opening{{received: []segment.Segment{syn}}}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, err := Parse(b); err == nil && !bytes.Equal(must(Parse(l.Append(nil))).Append(nil), l.Append(nil)) {
			t.Errorf("%x changes each time that it is read", b)
		}
	})
}

// The hottest task of a drain has many connections, and a few of them are busy.
func BenchmarkFreeze(b *testing.B) {
	const idle, busy = 1000, 20
	client, server := newTasks(b, 1)
	for range idle {
		connection(client, server)
	}
	var marks [4]time.Duration
	for range b.N {
		must(0, server.watch.Prepare(b.Context()))
		for _, fd := range server.sockets[:busy] {
			must(unix.Write(*fd, noise[:200]))
		}
		var (
			sockets []tcprepair.Socket
			l       *State
		)
		for i, step := range []func(){
			func() { sockets = server.dump() },
			func() { l = must(server.watch.Gather(new(journal))) },
			func() { server.restore(sockets) },
			func() { server.thaw(must(server.watch.Unpack(l))) },
		} {
			if i == 2 {
				server.end()
				server.start()
			}
			began := time.Now()
			step()
			marks[i] += time.Since(began)
		}
		exchange(server, client)
	}
	for i, name := range []string{"dump", "gather", "restore", "unpack"} {
		b.ReportMetric(float64(marks[i].Microseconds())/float64(b.N), "µs/"+name)
	}
}

// vanishing is a device that is taken from its Watch at the first read, as when a move is cancelled.
type vanishing struct {
	Kernel
	watch *Watch
}

func (v vanishing) Drain(patience time.Duration, take func([]byte) bool) error {
	v.watch.Attach(nil)
	return v.Kernel.Drain(patience, take)
}

func TestAWatchKeepsNothingOfADeviceThatWentDuringAStep(t *testing.T) {
	a, b := newTasks(t, 1)
	a.dial(b)
	_, l, _ := a.freeze()
	a.watch.Attach(vanishing{a.stack, a.watch})
	if _, err := a.watch.Unpack(l); len(l.connecting) != 1 || !errors.Is(err, errNoDevice) {
		t.Errorf("unpacking %d handshakes gave %v", len(l.connecting), err)
	}
	a.watch.stretch(a.stack)
	if len(a.watch.connecting) > 0 || a.watch.stretched {
		t.Error("a timer will look for the device")
	}
}
