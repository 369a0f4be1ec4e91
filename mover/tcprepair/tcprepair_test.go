package tcprepair

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// inNamespace runs f with a loopback device of its own.
func inNamespace(t testing.TB, f func()) {
	ns, err := netns.Create()
	if err != nil {
		t.Skip("TCP_REPAIR needs root: ", err)
	}
	defer ns.Close()
	must(0, netns.Inside(ns, func() error {
		f()
		return nil
	}))
}

func closeSocket(fd int) { must(0, unix.Close(fd)) }

func pair() (a, b int) {
	l, a := must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM, 0)), must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM, 0))
	defer closeSocket(l)
	must(0, errors.Join(unix.Bind(l, &unix.SockaddrInet6{Addr: [16]byte{15: 1}}), unix.Listen(l, 1)))
	must(0, unix.Connect(a, must(unix.Getsockname(l))))
	b, _, err := unix.Accept4(l, unix.SOCK_NONBLOCK)
	must(0, errors.Join(err, unix.SetNonblock(a, true)))
	// Nothing freezes these, so a probe of b's may find a gone for a moment. b ignores the reset.
	const flags, reset = 13, 4
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: reset, Jf: 1},
		{Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: 1 << 20},
	}
	must(0, unix.SetsockoptSockFprog(b, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
	return a, b
}

// carry replaces a socket once its connection has come to rest.
func carry(fd int) int {
	for deadline := time.Now().Add(30 * time.Second); ; {
		s, err := Dump(fd)
		if time.Sleep(20 * time.Millisecond); err == nil && s.Current(fd) {
			must(0, Drop(fd))
			s, _, err = Parse(s.Append(nil))
			return must(must(&s, err).Restore())
		} else if time.Now().After(deadline) {
			panic(fmt.Sprint("the connection never rests: ", err))
		}
	}
}

func readAll(fd int) ([]byte, error) {
	f := os.NewFile(uintptr(must(unix.Dup(fd))), "tcp")
	defer f.Close()
	_ = f.SetDeadline(time.Now().Add(time.Minute))
	return io.ReadAll(f)
}

func TestEveryStateIsCarried(t *testing.T) {
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for i := range 16 {
		closed, peerClosed, out, in := i&1 != 0, i&2 != 0, data[:max(100, i&4<<21)], data[:max(100, i&8<<20)]
		inNamespace(t, func() {
			a, b := pair()
			out, in = out[:must(unix.Write(a, out))], in[:must(unix.Write(b, in))]
			shutdown := func(ours, theirs bool) {
				for fd, wanted := range map[int]bool{a: ours, b: theirs} {
					if wanted {
						must(0, unix.Shutdown(fd, unix.SHUT_WR))
					}
				}
			}
			shutdown(closed, peerClosed)
			if a = carry(a); !closed || !peerClosed { // or else its own TIME_WAIT is in the way, in this one namespace
				a = carry(a)
			}
			shutdown(!closed, !peerClosed)
			for fd, want := range map[int][]byte{a: in, b: out} {
				if got, err := readAll(fd); err != nil || !bytes.Equal(got, want) {
					t.Errorf("case %d: read %d bytes of %d: %v", i, len(got), len(want), err)
				}
			}
			must(0, errors.Join(unix.Close(a), unix.Close(b)))
		})
	}
}

func TestResetAndOptionsAreCarried(t *testing.T) {
	inNamespace(t, func() {
		a, b := pair()
		c := &calls{fd: a}
		want := &Options{"reno", true, true, 40_000, 50_000, 2, [3]int{7, 8, 9}, 30_000}
		(&Socket{Options: want}).setBuffers(c)
		(&Socket{Options: want}).setOptions(c)
		c.set(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
		must(0, errors.Join(c.err, unix.SetsockoptString(a, unix.SOL_TCP, unix.TCP_CONGESTION, "reno")))
		c.fd = carry(a)
		if got := c.options(); !reflect.DeepEqual(got, want) {
			t.Errorf("the options are %+v, want %+v", got, want)
		}
		must(0, errors.Join(unix.SetsockoptLinger(b, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), unix.Close(b)))
		a = carry(c.fd)
		defer closeSocket(a)
		if _, err := readAll(a); !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("a connection that was reset gave %v", err)
		}
	})
}

func TestARestoreChoosesNoSegmentSize(t *testing.T) {
	inNamespace(t, func() {
		a, b := pair()
		before := must(Dump(a))
		a = carry(a)
		defer closeSocket(a)
		if after := must(Dump(a)); after.MSS != before.MSS {
			t.Errorf("the peer's limit was %d, and is %d", before.MSS, after.MSS)
		}
		must(0, errors.Join(unix.SetsockoptLinger(b, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), unix.Close(b)))
		if _, err := readAll(a); !errors.Is(err, unix.ECONNRESET) {
			t.Fatalf("the connection ended with %v", err)
		}
		// A socket that has closed shows the size that was chosen for it, if there is one.
		shown := must(unix.GetsockoptInt(a, unix.SOL_TCP, unix.TCP_MAXSEG))
		if used := must(unix.GetsockoptTCPInfo(a, unix.SOL_TCP, unix.TCP_INFO)).Snd_mss; shown != int(used) {
			t.Errorf("the socket has a TCP_MAXSEG of %d", shown)
		}
	})
}

// A restore leaves the buffers alone if a new socket's will do. Each of these is a reason why they will not.
func TestBuffersAreCarried(t *testing.T) {
	for name, change := range map[string]func(c *calls, peer int){
		"locked": func(c *calls, _ int) { c.set(unix.SOL_SOCKET, unix.SO_SNDBUF, 20_000) },
		"grown": func(c *calls, _ int) {
			c.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 1<<20)
			c.set(unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
		},
		"with data": func(_ *calls, peer int) { must(unix.Write(peer, []byte("unread"))) },
	} {
		inNamespace(t, func() {
			a, b := pair()
			defer closeSocket(b)
			c := &calls{fd: a}
			change(c, b)
			want := c.options()
			c.fd = carry(a)
			defer closeSocket(c.fd)
			if got := c.options(); c.err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: the options are %+v, want %+v (%v)", name, got, want, c.err)
			}
		})
	}
}

func TestTheHabitOfDelayingAcknowledgementsIsCarried(t *testing.T) {
	for quick := range 2 {
		inNamespace(t, func() {
			a, b := pair()
			defer closeSocket(b)
			must(0, unix.SetsockoptInt(a, unix.SOL_TCP, unix.TCP_QUICKACK, quick))
			a = carry(a)
			defer closeSocket(a)
			if got := must(unix.GetsockoptInt(a, unix.SOL_TCP, unix.TCP_QUICKACK)); got != quick {
				t.Errorf("TCP_QUICKACK was %d, and is %d", quick, got)
			}
		})
	}
}

func TestCurrentSeesEveryChange(t *testing.T) {
	inNamespace(t, func() {
		a, b := pair()
		defer closeSocket(a)
		defer closeSocket(b)
		for i, change := range []func(){
			func() { must(unix.Write(b, []byte("ab"))) },
			func() { must(unix.Read(a, []byte{0})) },
			func() { must(unix.Write(a, []byte("c"))) },
			func() { must(0, unix.Shutdown(a, unix.SHUT_WR)) },
		} {
			s := must(Dump(a))
			if change(); s.Current(a) {
				t.Errorf("change %d went unseen", i)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add((&Socket{Unread: []byte("a"), Options: &Options{Congestion: "bbr"}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, _, err := Parse(b); err == nil {
			if again, rest, err := Parse(s.Append(nil)); err != nil || len(rest) > 0 || !reflect.DeepEqual(s, again) {
				t.Errorf("%+v came back as %+v: %v", s, again, err)
			}
		}
	})
}

func BenchmarkIdleSocket(b *testing.B) {
	inNamespace(b, func() {
		fd, peer := pair()
		defer closeSocket(peer)
		var dump, check, drop, restore time.Duration
		timed := func(total *time.Duration, f func()) {
			began := time.Now()
			f()
			*total += time.Since(began)
		}
		for range b.N {
			var s Socket
			timed(&dump, func() { s = must(Dump(fd)) })
			timed(&check, func() { s.Current(fd) })
			timed(&drop, func() { must(0, Drop(fd)) })
			timed(&restore, func() { fd = must(s.Restore()) })
		}
		for name, total := range map[string]time.Duration{"dump": dump, "current": check, "drop": drop, "restore": restore} {
			b.ReportMetric(float64(total)/float64(b.N), "ns/"+name)
		}
		must(0, Drop(fd))
	})
}

func TestDropSendsNothing(t *testing.T) {
	inNamespace(t, func() {
		a, b := pair()
		defer closeSocket(b)
		must(0, unix.SetsockoptInt(b, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		must(0, Drop(a))
		if n, err := unix.Read(b, []byte{0}); !errors.Is(err, unix.EAGAIN) {
			t.Errorf("the peer read %d bytes: %v", n, err)
		}
	})
}

func TestUrgentDataIsNotCutOut(t *testing.T) {
	inNamespace(t, func() {
		a, b := pair()
		defer closeSocket(a)
		defer closeSocket(b)
		must(unix.Write(b, []byte("before")))
		must(0, errors.Join(unix.Send(b, []byte("!"), unix.MSG_OOB), unix.Send(b, []byte("after"), 0), unix.Shutdown(b, unix.SHUT_WR)))
		for events := []unix.PollFd{{Fd: int32(a), Events: unix.POLLRDHUP}}; events[0].Revents == 0; {
			_, _ = unix.Poll(events, -1)
		}
		if _, err := Dump(a); !errors.Is(err, errUrgent) {
			t.Errorf("the dump gave %v", err)
		}
		if got, err := readAll(a); err != nil || string(got) != "beforeafter" {
			t.Errorf("the socket then gave %q, %v", got, err)
		}
		must(Dump(a))
	})
}

// The kernel probes for a lost tail with its last segment, and a peer that has only a SYN cookie takes only the first.
func TestAShortRequestAndItsFINStayOneSegment(t *testing.T) {
	inNamespace(t, func() {
		client, server := pair()
		defer closeSocket(server)
		state := must(Dump(client))
		must(0, Drop(client))
		state.Unacked, state.Closed = []byte("request"), true
		state.Sent = uint32(len(state.Unacked)) + 1
		client = must(state.Restore())
		defer closeSocket(client)
		if info := must(unix.GetsockoptTCPInfo(client, unix.SOL_TCP, unix.TCP_INFO)); info.Unacked > 1 || info.Notsent_bytes > 0 {
			t.Errorf("it has %d segments in flight, and %d bytes unsent", info.Unacked, info.Notsent_bytes)
		}
	})
}
