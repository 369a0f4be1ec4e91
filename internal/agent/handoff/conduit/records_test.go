package conduit

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"perch.example/perch/internal/agent/handoff/transfer"
)

// connect returns the two ends of a line between endpoints that know some protocols.
func connect(t *testing.T, atSource, atTarget []string) (source, target *line) {
	network := pipes{calls: make(chan net.Conn)}
	cfg := Config{Network: network, Logger: slog.New(slog.DiscardHandler)}
	from := &Endpoint{cfg: cfg, protocols: atSource}
	to := &Endpoint{cfg: cfg, protocols: atTarget, life: t.Context(), identity: sync.OnceValue(newIdentity)}
	greeted := make(chan *line)
	go func() {
		l := &line{Conn: <-network.calls}
		to.greet(l)
		greeted <- l
	}()
	source, err := from.open(t.Context(), 0, secret{}, to.identity().PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey))
	if err != nil {
		t.Fatal(err)
	}
	return source, <-greeted
}

func TestPiecesArriveWhicheverEndKnowsRecords(t *testing.T) {
	known := []string{recordsProtocol}
	for _, ends := range [][2][]string{{known, known}, {known, nil}, {nil, known}} {
		synctest.Test(t, func(t *testing.T) {
			source, target := connect(t, ends[0], ends[1])
			if uses := source.records != nil; uses != slices.Equal(ends[0], ends[1]) {
				t.Errorf("%q: records are used: %v", ends, uses)
			}
			for _, size := range []int{transfer.MaxPiece, 0, 1} {
				sent := transfer.Piece{State: true, Offset: 1, Total: 2, Trailer: 3, Data: bytes.Repeat([]byte{7}, size)}
				go func() { _ = source.writePiece(sent) }()
				if got, err := target.readPiece(transfer.NewBuffer()); err != nil || !reflect.DeepEqual(got, sent) {
					t.Errorf("%q: a piece of %d bytes has changed: %v", ends, size, err)
				}
				synctest.Wait()
			}
		})
	}
}

func TestARecordCannotBeReadChangedRepeatedOrSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := connect(t, []string{recordsProtocol}, []string{recordsProtocol})
		text := []byte("a task's memory")
		var sent [2]bytes.Buffer
		for i := range sent {
			source.records.conn = &sent[i]
			if err := source.writePiece(transfer.Piece{Data: text}); err != nil || bytes.Contains(sent[i].Bytes(), text) {
				t.Fatalf("it is not sealed: %v", err)
			}
		}
		first, second := sent[0].Bytes(), sent[1].Bytes()
		taken := func(stream ...[]byte) (count int) {
			fresh := *target.records
			fresh.conn = bytes.NewBuffer(slices.Concat(stream...))
			for ; ; count++ {
				if _, err := fresh.read(transfer.NewBuffer()); err != nil {
					return count
				}
			}
		}
		if taken(first, second) != 2 || taken(first, first) != 1 || taken(second) != 0 {
			t.Error("records are taken out of their order, or not in it")
		}
		for i := range first {
			changed := slices.Clone(first)
			changed[i] ^= 1
			if taken(changed, second) != 0 {
				t.Errorf("a change to byte %d passes", i)
			}
		}
	})
}
