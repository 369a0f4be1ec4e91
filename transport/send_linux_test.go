package transport_test

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// However a batch is joined and split, receivers of both kinds get the datagrams that were sent.
func TestRunsKeepDatagramsApart(t *testing.T) {
	t.Run("as runs", func(t *testing.T) { keepsDatagramsApart(t, 0) })
	t.Run("where runs are refused", func(t *testing.T) { keepsDatagramsApart(t, 1) })
}

// The kernel refuses every run from a socket that has turned checksums off.
func keepsDatagramsApart(t *testing.T, noChecksums int) {
	at := testnet.Locators(3)
	sender, err := transport.OpenSocket(at[2])
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	if err := unix.SetsockoptInt(sender.Fd(), unix.SOL_SOCKET, unix.SO_NO_CHECK, noChecksums); err != nil {
		t.Fatal(err)
	}
	arrived := map[addr.Locator]chan []byte{}
	for i := range 2 {
		conn, err := transport.OS.ListenPacket(at[i])
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		datagrams := make(chan []byte, 1024)
		arrived[at[i]] = datagrams
		go func() {
			_ = conn.Serve(func(batch [][]byte) {
				for _, d := range batch {
					datagrams <- bytes.Clone(d)
				}
			})
		}()
	}
	rapid.Check(t, func(t *rapid.T) {
		var batch []transport.Datagram
		buf := make([]byte, 0, 1<<20)
		for len(batch) < 70 && (len(batch) == 0 || rapid.IntRange(0, 5).Draw(t, "more") > 0) {
			to := at[rapid.IntRange(0, 1).Draw(t, "to")]
			size := rapid.SampledFrom([]int{0, 1, 100, 1371, 1372}).Draw(t, "size")
			buf = buf[:len(buf)+rapid.IntRange(0, 1).Draw(t, "gap")]
			for range min(rapid.IntRange(1, 70).Draw(t, "count"), 70-len(batch)) {
				buf = append(buf, bytes.Repeat([]byte{byte(1 + len(batch))}, size)...)
				batch = append(batch, transport.Datagram{To: to, Data: buf[len(buf)-size:]})
			}
		}
		if dropped := sender.Send(batch); dropped > 0 {
			t.Fatalf("%d were dropped", dropped)
		}
		for i, want := range batch {
			select {
			case got := <-arrived[want.To]:
				if !bytes.Equal(got, want.Data) {
					t.Fatalf("datagram %d has %d bytes from %.1x, want %d", i, len(got), got, len(want.Data))
				}
			case <-time.After(time.Minute):
				t.Fatalf("datagram %d never came", i)
			}
		}
	})
}
