package wire

import (
	"encoding/binary"
	"testing"
)

func TestOnlyWhatStartsWithinAnEarlierPacketRepeatsIt(t *testing.T) {
	const fin, syn, rst, ack = 0x01, 0x02, 0x04, 0x10
	tcp := func(port uint16, seq uint32, flags byte, data string) []byte {
		payload := []byte{4: 6, 6 + 12: 5 << 4, 6 + 13: flags, 6 + 19: 0}
		binary.BigEndian.PutUint16(payload[6:], port)
		binary.BigEndian.PutUint32(payload[6+4:], seq)
		return append(payload, data...)
	}
	stream := func(flags, number, ack, seq byte) []byte {
		return []byte{flags, number, 1, ack, 0, 0, 1, 0xff, seq, 'x'}
	}
	for name, c := range map[string]struct {
		payload, earlier []byte
		repeats          bool
	}{
		"the same data":          {tcp(1, 10, ack, "ab"), tcp(1, 10, ack, "ab"), true},
		"its end, past the wrap": {tcp(1, 0, ack, "b"), tcp(1, 1<<32-1, ack, "ab"), true},
		"a SYN":                  {tcp(1, 10, syn, ""), tcp(1, 10, syn, ""), true},
		"a FIN":                  {tcp(1, 12, fin|ack, ""), tcp(1, 10, fin|ack, "ab"), true},
		"the next data":          {tcp(1, 12, ack, "c"), tcp(1, 10, ack, "ab"), false},
		"earlier data":           {tcp(1, 9, ack, "za"), tcp(1, 10, ack, "ab"), false},
		"another connection's":   {tcp(2, 10, ack, "ab"), tcp(1, 10, ack, "ab"), false},
		"an acknowledgement":     {tcp(1, 10, ack, ""), tcp(1, 10, ack, "ab"), false},
		"a reset":                {tcp(1, 10, rst, ""), tcp(1, 10, ack, "ab"), false},
		"a stream's segment":     {stream(0x2a, 1, 9, 5), stream(0x0a, 1, 8, 5), true},
		"its next":               {stream(0x2a, 1, 8, 6), stream(0x0a, 1, 8, 5), false},
		"another stream's":       {stream(0x2a, 2, 8, 5), stream(0x0a, 1, 8, 5), false},
		"the other dialer's":     {stream(0xaa, 1, 8, 5), stream(0x0a, 1, 8, 5), false},
		"one that is cut short":  {[]byte{0x2a, 1}, []byte{0x0a, 1}, false},
		"nothing":                {nil, nil, false},
	} {
		if Repeats(c.payload, c.earlier) != c.repeats {
			t.Errorf("%s: want %v", name, c.repeats)
		}
	}
}

func TestAReceiptNamesItsHighestNumber(t *testing.T) {
	for _, number := range []uint64{5, 1<<38 - 1, 1 << 38, 1<<60 + 77} {
		var r DataReceipt
		r.Add(number)
		r.Add(number - number%ReceiptSpan)
		if got := r.Highest(number + 1e9); got != number {
			t.Errorf("got %d, want %d", got, number)
		}
	}
}
