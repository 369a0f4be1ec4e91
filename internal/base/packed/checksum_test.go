package packed

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestChecksumIsBigEndianCRC32C(t *testing.T) {
	if got := AppendChecksum([]byte("123456789")); string(got) != "123456789\xe3\x06\x92\x83" {
		t.Fatalf("got %q", got)
	}
}

func TestOpenSnapshotTellsDamageFromAnotherFormat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := rapid.SliceOf(rapid.Byte()).Draw(t, "body")
		file := AppendChecksum(append([]byte("magic\x01"), body...))
		if got, err := OpenSnapshot(file, "magic", 1); err != nil || !bytes.Equal(got, body) {
			t.Fatalf("read %x, %v", got, err)
		}
		if _, err := OpenSnapshot(file, "magic", 2); err == nil || errors.Is(err, ErrCorrupt) {
			t.Fatalf("another format: %v", err)
		}
		if _, err := OpenSnapshot(file[:rapid.IntRange(0, 9).Draw(t, "length")], "magic", 1); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("cut short: %v", err)
		}
		file[rapid.IntRange(0, len(file)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "bits")
		if _, err := OpenSnapshot(file, "magic", 1); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damaged: %v", err)
		}
	})
}
