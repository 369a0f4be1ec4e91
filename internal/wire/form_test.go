package wire

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"perch.example/perch/addr"
)

var _ = mustFit(
	&Data{Src: addr.Mapping{ID: 1 << 63}, Tenant: 1, Payload: make([]byte, PortablePayload)},
	&Data{Src: addr.Mapping{ID: 1 << 63}, Tenant: 1, Echo: 1, Payload: make([]byte, MaxEchoPayload)},
	&Data{Src: addr.Mapping{ID: 1 << 63}, Tenant: 1, Echo: 1, Receipt: DataReceipt{Bits: 1}, Payload: make([]byte, MaxReceiptPayload)},
)

func TestOptionalFieldsOfDataDoNotOutliveTheirPacket(t *testing.T) {
	var got Data
	for _, sent := range []Data{
		{Src: addr.Mapping{ID: 0xabcd<<48 | 7}, Tenant: 9, Echo: 3, EchoOfRetry: true, Payload: []byte("a")},
		{Registered: true, Receipt: DataReceipt{Block: 4, Bits: 5}, Payload: []byte("c")},
		{Src: addr.Mapping{ID: 7}, Payload: []byte("b")},
	} {
		c := coder{buf: body(&sent), reading: true}
		got.code(&c)
		if diff := cmp.Diff(sent, got); c.bad || diff != "" {
			t.Errorf("malformed: %v\n%s", c.bad, diff)
		}
	}
}

func TestLaterFieldsTakeNoRoomWhileZero(t *testing.T) {
	for sent, size := range map[uint32]int{0: 0, 5: 4} {
		var w coder
		later(&w, func() { u32(&w, &sent) })
		got, r := uint32(1), coder{buf: w.buf, reading: true}
		later(&r, func() { u32(&r, &got) })
		if len(w.buf) != size || r.bad || got != sent {
			t.Errorf("%d is written as %x, and read as %d", sent, w.buf, got)
		}
	}
}
