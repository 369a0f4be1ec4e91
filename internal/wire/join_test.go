package wire

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
)

// plain returns an unsummed segment between tasks, whose timestamp and window follow its acknowledgement.
func plain(seq, ack uint32, data string) []byte {
	b := []byte{0x08, 0, 0, 0, 6, 64, 0x80, 0, 0, 7}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, seq), ack)
	b = append(b, 8<<4, 0x10, 0, byte(ack), 0, 0, 0, 0, 1, 1, 8, 10, 0, 0, 0, byte(ack), 0, 0, 0, 0)
	return append(b, data...)
}

// viaGateway turns such a segment into one to or from an outsider.
func viaGateway(way Way, outsider byte, payload []byte) []byte {
	return slices.Concat(payload[:4], []byte{OutsideMark, 64, 6, byte(way), 19: outsider}, payload[6:])
}

func TestJoinTCP(t *testing.T) {
	const class, port, flags, option = 1, 7, 6 + 13, 6 + 22
	with := func(at int, value byte, payload []byte) []byte {
		payload[at] = value
		return payload
	}
	long := strings.Repeat("x", 300)
	for _, c := range []struct {
		name                 string
		earlier, later, want []byte
	}{
		{"consecutive", plain(10, 1, "ab"), plain(12, 2, "cd"), plain(10, 2, "abcd")},
		{"across the wrap", plain(1<<32-1, 1<<32-1, "ab"), plain(1, 2, "cd"), plain(1<<32-1, 2, "abcd")},
		{"a repeat of the start", plain(10, 1, "abcd"), plain(10, 1, "ab"), plain(10, 1, "abcd")},
		{"an overlap", plain(10, 1, "abc"), plain(12, 1, "cde"), plain(10, 1, "abcde")},
		{"a newer acknowledgement", plain(10, 1, "ab"), plain(12, 2, ""), plain(10, 2, "ab")},
		{"two acknowledgements", plain(10, 1, ""), plain(10, 2, ""), plain(10, 2, "")},
		{"a push", with(flags, 0x18, plain(10, 1, "ab")), plain(12, 2, ""), with(flags, 0x18, plain(10, 2, "ab"))},
		{"inward", viaGateway(Inward, 1, plain(0, 1, long)), viaGateway(Inward, 1, plain(300, 1, long)), viaGateway(Inward, 1, plain(0, 1, long+long))},
		{"outward", viaGateway(Outward, 1, plain(0, 1, "ab")), viaGateway(Outward, 1, plain(2, 1, "cd")), viaGateway(Outward, 1, plain(0, 1, "abcd"))},

		{"too long for the outside", viaGateway(Outward, 1, plain(0, 1, long)), viaGateway(Outward, 1, plain(300, 1, long)), nil},
		{"another outsider", viaGateway(Inward, 1, plain(0, 1, "ab")), viaGateway(Inward, 2, plain(2, 1, "cd")), nil},
		{"another port", plain(10, 1, "ab"), with(port, 1, plain(12, 1, "cd")), nil},
		{"too long for the room", plain(0, 1, long+long), plain(600, 1, long+long), nil},
		{"a gap", plain(10, 1, "ab"), plain(13, 1, "cd"), nil},
		{"older data", plain(10, 1, "ab"), plain(8, 1, "cd"), nil},
		{"an older acknowledgement", plain(10, 2, "ab"), plain(12, 1, "cd"), nil},
		{"a duplicate acknowledgement", plain(10, 1, ""), plain(10, 1, ""), nil},
		{"a FIN", plain(10, 1, "ab"), with(flags, 0x11, plain(12, 2, "")), nil},
		{"urgent data", with(flags, 0x30, plain(10, 1, "ab")), plain(12, 1, "cd"), nil},
		{"a selective acknowledgement", with(option, 5, plain(10, 1, "ab")), plain(12, 1, "cd"), nil},
		{"a mark of congestion", with(class, 3, plain(10, 1, "ab")), plain(12, 1, "cd"), nil},
		{"a checksum", with(0, 0, plain(10, 1, "ab")), plain(12, 1, "cd"), nil},
		{"a short header", plain(10, 1, "")[:30], plain(10, 2, "cd"), nil},
	} {
		if got, ok := JoinTCP(c.earlier, c.later, 1000); !bytes.Equal(got, c.want) || ok != (c.want != nil) {
			t.Errorf("%s: got %x, want %x", c.name, got, c.want)
		}
	}
}
