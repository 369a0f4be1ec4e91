package tcpstate

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// The path still has later packets for the peer, and the Watch had no copy of its own.
func TestWhatThePathHandsBackIsResentOnlyForASocketThatAwaitsIt(t *testing.T) {
	t.Parallel()
	for _, ended := range []bool{false, true} {
		client, server := newTasks(t, 1)
		client.stopTimers()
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
			t.Errorf("with its socket ended %v, it arrived %v", ended, arrived)
		}
	}
}
