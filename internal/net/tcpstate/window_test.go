package tcpstate

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// None of the kernel's own probes arrives after the window opens, as if the next were minutes away.
func TestSenderLearnsOfAWindowWhoseOpeningWasLost(t *testing.T) {
	t.Parallel()
	const checksumAt = 40 + 16
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	eventually(t, "the sender has backed off at a closed window", func() bool {
		_, _ = unix.Write(*c, noise[:10_000])
		exchange(client, server)
		return info(c).Snd_wnd == 0 && info(c).Backoff >= 1
	})
	backoff := info(c).Backoff
	eventually(t, "it probes again", func() bool {
		must(0, client.Drain(0, func(p []byte) bool {
			p[checksumAt]++ // as from a device with offloads
			client.watch.Sent(p)
			return true
		}))
		return info(c).Backoff > backoff+1
	})
	for buf := make([]byte, 1<<16); unread(s) > 0; {
		must(unix.Read(*s, buf))
	}
	server.lose()
	eventually(t, "the sender knows that the window is open", func() bool {
		client.relayResent(server)
		server.emit()
		server.deliver(client, len(server.wire))
		return info(c).Snd_wnd > 0
	})
	client.watch.mu.Lock()
	defer client.watch.mu.Unlock()
	if len(client.watch.shut) > 0 {
		t.Error("the window is still taken for closed")
	}
}

// The target sees no packet that says that the window is shut, and none of the socket's own probes arrives.
func TestTargetProbesAWindowThatShutBeforeTheMove(t *testing.T) {
	t.Parallel()
	for _, closed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", closed), func(t *testing.T) {
			t.Parallel()
			client, server := newTasks(t, 1)
			client.stopTimers()
			c, s := connection(client, server)
			fillWindow(t, client, server, c)
			if closed {
				client.close(c)
			}
			for buf := make([]byte, 1<<16); unread(s) > 0; {
				must(unix.Read(*s, buf))
			}
			server.lose()
			must(0, client.watch.Prepare(t.Context()))
			if client.move(); client.moved != 1 {
				t.Fatal("the move aborted")
			}
			heard := false
			eventually(t, "the rest arrives", func() bool {
				client.relayResent(server)
				if server.emit(); len(server.wire) > 0 {
					server.deliver(client, len(server.wire))
					heard = true
				}
				must(0, client.Drain(0, func(p []byte) bool {
					if client.watch.Sent(p); heard {
						must(0, server.Inject(p))
					}
					return true
				}))
				return unread(s) > 0
			})
		})
	}
}

func TestNewAgentProbesAWindowThatOpenedWhileItWasDown(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.stopTimers()
	c, s := connection(client, server)
	fillWindow(t, client, server, c)
	for buf := make([]byte, 1<<16); unread(s) > 0; {
		must(unix.Read(*s, buf))
	}
	server.lose()
	client.watch.Attach(client.stack)
	must(0, client.watch.Rouse())
	client.lose()
	eventually(t, "the sender knows that the window is open", func() bool {
		client.relayResent(server)
		server.emit()
		server.deliver(client, len(server.wire))
		return info(c).Snd_wnd > 0
	})
}

func fillWindow(t *testing.T, client, server *task, c *int) {
	t.Helper()
	eventually(t, "the window has closed", func() bool {
		// Never more than fits: Linux fills a window that is under a segment only on a timer.
		if now := info(c); now.Unacked == 0 && now.Notsent_bytes == 0 {
			must(unix.Write(*c, noise[:min(max(now.Snd_wnd, 1), 10_000)]))
		}
		exchange(client, server)
		return info(c).Snd_wnd == 0 && info(c).Unacked == 0 && info(c).Notsent_bytes > 0
	})
}

// A slowKernel lets a socket probe its peer's window between Gather's first read of the device and its questions.
type slowKernel struct {
	*stack
	waited bool
}

func (k *slowKernel) Inject(packet []byte) error {
	for !k.waited {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(k.tun), Events: unix.POLLIN}}, -1)
		k.waited = n > 0
	}
	return k.stack.Inject(packet)
}

func TestAWindowProbeIsNotTakenForASocketsState(t *testing.T) {
	client, server := newTasks(t, 1)
	c, _ := connection(client, server)
	for info := new(unix.TCPInfo); info.Notsent_bytes == 0 || info.Snd_wnd > 0 || info.Unacked > 0; {
		_, _ = unix.Write(*c, noise)
		exchange(client, server)
		info = must(unix.GetsockoptTCPInfo(*c, unix.SOL_TCP, unix.TCP_INFO))
	}
	client.close(c)
	client.watch.Attach(&slowKernel{stack: client.stack})
	if _, err := client.watch.Gather(new(journal)); err != nil {
		t.Error(err)
	}
}
