package criu

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

func TestAStreamThatChangesOnItsWayIsNotTaken(t *testing.T) {
	const name, block = carrierPrefix + "pages", 512
	var sent bytes.Buffer
	out := newSender(&sent)
	var ends []int // of its pieces
	var contents []byte
	for fill := range byte(2) {
		piece := bytes.Repeat([]byte{fill + 1}, block)
		if err := out.flushable(name, func(to *stream) error {
			_, _ = to.Write(piece) // The flush has any error.
			_, err := to.flush()
			return err
		}); err != nil {
			t.Fatal(err)
		}
		ends, contents = append(ends, sent.Len()), append(contents, piece...)
	}
	if err := out.close(); err != nil {
		t.Fatal(err)
	}
	receive := func(archive []byte) ([]byte, error) {
		var got bytes.Buffer
		in := sorter{carriers: map[string]func(io.Reader) error{name: keepIn(&got)}}
		err := in.receive(bytes.NewReader(archive))
		return got.Bytes(), err
	}
	whole := sent.Bytes()
	if got, err := receive(whole); err != nil || !bytes.Equal(got, contents) {
		t.Fatalf("the whole stream gave %d bytes, and %v", len(got), err)
	}
	wrong := map[string][]byte{
		"without a piece":    slices.Concat(whole[:ends[0]], whole[ends[1]:]),
		"with a piece twice": slices.Concat(whole[:ends[1]], whole[ends[0]:]),
		"with another bit":   slices.Clone(whole),
	}
	wrong["with another bit"][ends[1]-1] ^= 4
	for how, archive := range wrong {
		if _, err := receive(archive); err == nil {
			t.Errorf("a stream %s was taken", how)
		}
	}
}

func TestAStreamThatIsKeptCannotWriteIntoAnother(t *testing.T) {
	out := newSender(io.Discard)
	var kept io.Writer
	if err := out.stream("first", func(to io.Writer) error { kept = to; return nil }); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{1, pieceSize} {
		err := out.stream("second", func(io.Writer) error {
			_, err := kept.Write(make([]byte, size))
			return err
		})
		if !errors.Is(err, errStreamEnded) {
			t.Errorf("a late write of %d bytes gave %v", size, err)
		}
	}
}
