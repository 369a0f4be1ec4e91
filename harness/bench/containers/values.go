package containers

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
)

const (
	valueSize = 1000
	// firstKey makes all keys ten digits long.
	firstKey = 1_000_000_000
)

// A dialect has the forms of a server's requests and answers, in which %k stands for a key and %v for a value.
type dialect struct{ get, got, put, stored string }

var (
	resp     = dialect{"*2\r\n$3\r\nGET\r\n$10\r\n%k\r\n", "$1000\r\n%v\r\n", "*3\r\n$3\r\nSET\r\n$10\r\n%k\r\n$1000\r\n%v\r\n", "+OK\r\n"}
	memcache = dialect{"get %k\r\n", "VALUE %k 0 1000\r\n%v\r\nEND\r\n", "set %k 0 0 1000\r\n%v\r\n", "STORED\r\n"}
	plain    = dialect{"G%k", "%v", "P%k%v", "+"} // of our own servers
)

// A value is what a container's key holds after so many writes. No two have the same bytes, and none can be compressed.
type value struct {
	seed    uint64
	key     int
	version uint32
}

// next returns what the next write puts in its place.
func (v value) next() value { return value{v.seed, v.key, v.version + 1} }

// in appends a form of a dialect.
func (v value) in(b []byte, form string) []byte {
	for {
		text, rest, found := strings.Cut(form, "%")
		if b = append(b, text...); !found {
			return b
		} else if form = rest[1:]; rest[0] == 'k' {
			b = fmt.Append(b, firstKey+v.key)
		} else {
			b = appendNoise(b, v.seed, uint64(v.key)<<32|uint64(v.version), valueSize)
		}
	}
}

func appendNoise(b []byte, seed, n uint64, size int) []byte {
	end, source := len(b)+size, rand.NewPCG(seed, n)
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, source.Uint64())
	}
	return b[:end]
}

var errWrong = errors.New("a wrong answer")

// expect reads one of some answers, which are equally long. It compares the bytes as they come, since a wrong answer
// may be shorter.
func expect(from *bufio.Reader, answers ...[]byte) error {
	for read, size := 0, len(answers[0]); read < size; {
		if _, err := from.Peek(1); err != nil {
			return err
		}
		got, _ := from.Peek(min(from.Buffered(), size-read))
		var matching [][]byte
		for i, answer := range answers {
			if !bytes.HasPrefix(answer[read:], got) {
				continue
			}
			if matching == nil {
				matching = answers[i : i+1 : i+1] // One answer is the usual case, and allocates nothing.
			} else {
				matching = append(matching, answer)
			}
		}
		if matching == nil {
			return fmt.Errorf("%w: %.40q in place of %.40q", errWrong, got, answers[0][read:])
		}
		answers = matching
		read += len(got)
		_, _ = from.Discard(len(got))
	}
	return nil
}
