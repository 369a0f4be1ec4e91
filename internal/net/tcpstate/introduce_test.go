package tcpstate

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/mover/tcprepair"
)

func timeout(fd *int) time.Duration { return time.Duration(info(fd).Rto) * time.Microsecond }

// Without an introduction it is 3 s.
const soonerThanInitial = time.Second

func TestRestoredSocketsHaveAShortTimeout(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		client, server := newTasks(t, 1)
		prepare := func() {
			must(0, client.watch.Prepare(t.Context()))
			must(0, server.watch.Prepare(t.Context()))
		}
		if late {
			prepare()
		}
		c, s := connection(client, server)
		if !late {
			prepare()
		}
		client.move()
		server.move()
		if timeout(c) >= soonerThanInitial || timeout(s) >= soonerThanInitial {
			t.Errorf("opened after Prepare: %v. The timeouts are %v and %v", late, timeout(c), timeout(s))
		}
	}
}

// The agent has no copy of what was sent while it was down, and can wake only a socket that has timed out.
func TestRestoredSocketIsRousedAfterAnOutage(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	c, s := connection(client, server)
	must(0, client.watch.Prepare(t.Context()))
	client.move()
	must(unix.Write(*c, noise[:100]))
	eventually(t, "it has timed out", func() bool { return info(c).Backoff > 0 })
	if timeout(c) >= 6*time.Second {
		t.Fatal("its first timeout was 3 s")
	}
	must(0, client.Drain(0, func([]byte) bool { return true }))
	client.watch.Attach(client.stack)
	must(0, client.watch.Rouse())
	eventually(t, "the data arrives", func() bool {
		exchange(client, server)
		return unread(s) == 100
	})
}

func TestIntroductionsLeaveOnlyRoundTrips(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.dial(server) // as a mover's process might
	var peers Peers
	for i := range addr.ID(10*introBatch + 1) {
		peers = append(peers, (100 + i).Addr())
	}
	began := time.Now()
	must(0, client.watch.Introduce(peers))
	t.Log(time.Since(began)/time.Duration(len(peers)), "each")
	must(0, withTable(client.stack, client.id, func(table *table) error {
		if left := must(table.list(0xfff, func(s socket) bool { return s.remote == introPort })); len(left) > 0 {
			t.Errorf("%d sockets are left", len(left))
		}
		return nil
	}))
	client.thaw(must(client.watch.Unpack(new(State))))
	if len(client.wire) == 0 || len(client.wire) > introBatch {
		t.Errorf("it sends %d packets, and only its own connection has any", len(client.wire))
	}
	for _, peer := range peers {
		h := flow{peer, port, port}.toward(client.id, 0, 0, 0)
		must(0, client.Inside(func() error {
			fd := must((&tcprepair.Socket{Local: h.To, Remote: h.From, MSS: 1000}).Restore())
			if timeout(&fd) >= soonerThanInitial {
				t.Errorf("a socket to %v has a timeout of %v", peer, timeout(&fd))
			}
			return tcprepair.Drop(fd)
		}))
	}
}

func FuzzReadPeers(f *testing.F) {
	f.Add(Peers{addr.ID(1).Addr(), addr.ID(1 << 40).Addr()}.Append(nil))
	f.Add(Peers{}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := bytes.NewReader(b)
		if peers, err := ReadPeers(r); err == nil && !slices.Equal(peers.Append(nil), b[:len(b)-r.Len()]) {
			t.Errorf("%x reads as %v", b, peers)
		}
	})
}

// queueLength returns how many packets the task's device holds.
func (k *task) queueLength() (length int) {
	must(0, k.Inside(func() error {
		length = must(netlink.LinkByName(k.Device)).Attrs().TxQLen
		return nil
	}))
	return length
}

func TestATaskWithManyPeersArrivesOnALongQueue(t *testing.T) {
	t.Parallel()
	k, _ := newTasks(t, 1)
	queueAfter := func(peers int) int {
		var all Peers
		for id := range addr.ID(peers) {
			all = append(all, (100 + id).Addr())
		}
		_ = k.watch.Introduce(all) // on a stalled machine it gives up, but only after the change
		return k.queueLength()
	}
	if usual, long := queueAfter(2), queueAfter(manyPeers); long <= usual {
		t.Errorf("the queue takes %d packets with few peers, and %d with many", usual, long)
	}
}
