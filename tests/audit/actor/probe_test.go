package actor

import (
	"testing"

	"perch.example/perch/tests/audit/record"
)

func TestAnyChangeToAMessageShows(t *testing.T) {
	for seq := range uint64(40) {
		m := record.Message{From: 1, To: 2, Stream: 3, Seq: seq}
		data := encode(m)
		if got, whole := decode(data); got != m || !whole {
			t.Fatalf("decoded %+v as %+v, whole: %v", m, got, whole)
		}
		if _, whole := decode(data[:len(data)-1]); whole {
			t.Fatalf("%+v was cut short unnoticed", m)
		}
		for i := 0; i < len(data); i += 1 + i/64 {
			data[i] ^= 1
			if got, whole := decode(data); got == m && whole {
				t.Fatalf("byte %d of %+v changed unnoticed", i, m)
			}
			data[i] ^= 1
		}
	}
}
