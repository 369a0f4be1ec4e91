package transport_test

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testnet"
	"perch.example/perch/transport"
)

// However a batch is joined and split, receivers of both kinds get the datagrams that were sent.
func TestBulkKeepsDatagramsApart(t *testing.T) {
	at := testnet.Locators(3)
	arrived := map[addr.Locator]chan []byte{}
	var sender transport.PacketConn
	for i, network := range []transport.Network{transport.Bulk, transport.OS, transport.Bulk} {
		conn, err := network.ListenPacket(at[i])
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		datagrams := make(chan []byte, 1024)
		arrived[at[i]], sender = datagrams, conn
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
