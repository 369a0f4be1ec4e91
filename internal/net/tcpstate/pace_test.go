package tcpstate

import (
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/segment"
)

func TestResendsAreClockedByTheirAnswers(t *testing.T) {
	const connections = 8000
	for name, c := range map[string]struct {
		roundTrip, least, most time.Duration
	}{
		"near":       {tendSoon, 0, 300 * time.Millisecond},
		"distant":    {5 * tendSoon, 0, time.Second},
		"overloaded": {20 * tendSoon, 2 * time.Second, time.Minute},
		"silent":     {time.Hour, (connections/tendBatch - 1) * tendEvery, time.Minute},
	} {
		var p pace
		began, answers := time.Unix(2e9, 0), map[time.Duration]int{}
		var took time.Duration
		for left := connections; left > 0; took += tendSoon {
			p.earn(answers[took], c.roundTrip)
			sent := min(p.allowance(began.Add(took)), left)
			left -= sent
			p.spend(began.Add(took), sent, sent, left > 0)
			answers[took+c.roundTrip] = sent
		}
		if took < c.least || took > c.most {
			t.Errorf("%s: all had been resent after %v", name, took)
		}
	}
}

func TestDeadPeersProbesLeaveRoomForALiveOnes(t *testing.T) {
	const peers, ofEach = 3 * tendBatch, 2
	w, settled := NewWatch(1), map[netip.Addr]time.Time{}
	w.Attach(new(stack))
	w.tending = new(time.Timer)
	for peer := range addr.ID(peers) {
		for local := range uint16(ofEach) {
			f := flow{(2 + peer).Addr(), port + local, port}
			w.TakeOver(f.from(1, segment.ACK, 0, 1).Build(1).Packet, time.Now(), time.Hour)
			settled[f.peer] = time.Time{}
		}
	}
	chosen, _, _ := w.chooseStalled(time.Now(), settled, tendBatch)
	for f := range chosen {
		delete(settled, f.peer)
	}
	if len(settled) > 0 || len(chosen) > peers+tendBatch {
		t.Errorf("%d connections were chosen, and %d peers have no probe", len(chosen), len(settled))
	}
}

// The path still has later packets for the peer, and the Watch had no copy of its own.
func TestWhatThePathHandsBackIsResentOnlyForASocketThatAwaitsIt(t *testing.T) {
	t.Parallel()
	for _, row := range []struct{ ended, translated bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		ended := row.ended
		client, server := newTasks(t, 1)
		client.stopTimers()
		if row.translated {
			client.translatePorts()
		}
		c, s := connection(client, server)
		client.pathWaits.Store(true)
		must(unix.Write(*c, noise[:100]))
		var lost []byte
		eventually(t, "the data has left", func() bool {
			must(0, client.Drain(0, func(p []byte) bool {
				if sent, ok := segment.Parse(p); ok && len(sent.Data()) > 0 {
					lost = sent.Clone().Packet
				}
				return true
			}))
			return lost != nil
		})
		if ended { // without a word, as after a timeout
			must(0, unix.SetsockoptInt(*c, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
			client.close(c)
		}
		if !client.watch.TakeOver(lost, time.Now(), 0) {
			t.Fatal("the Watch did not take it")
		}
		eventually(t, "the Watch has done with it", func() bool {
			client.relayResent(server)
			client.watch.mu.Lock()
			defer client.watch.mu.Unlock()
			return len(client.watch.kept) == 0 || unread(s) == 100
		})
		if arrived := unread(s) > 0; arrived == ended {
			t.Errorf("with %+v, it arrived %v", row, arrived)
		}
	}
}

// translatePorts has the task's firewall give the connections that it opens another port.
func (k *task) translatePorts() {
	if _, err := exec.LookPath("nft"); err != nil {
		k.t.Skip(err)
	}
	const rules = "add table ip6 t; add chain ip6 t c { type nat hook postrouting priority srcnat; }; add rule ip6 t c meta l4proto tcp masquerade to :1234"
	must(0, k.Inside(exec.Command("nft", rules).Run))
}
