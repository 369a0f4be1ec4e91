package criu

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAHandoverEndsAsItsStreamDoes(t *testing.T) {
	errCut, errReader := errors.New("cut"), errors.New("the reader has failed")
	for name, c := range map[string]struct {
		second      io.Reader // a piece of four bytes
		readerStops error
		want        string
		read, lent  error
	}{
		"whole":           {second: iotest.DataErrReader(strings.NewReader("defg")), want: "abcdefg"},
		"cut in a piece":  {second: strings.NewReader("de"), want: "abcde", read: io.ErrUnexpectedEOF, lent: io.ErrUnexpectedEOF},
		"a failed piece":  {second: iotest.ErrReader(errCut), want: "abc", read: errCut, lent: errCut},
		"a failed reader": {second: strings.NewReader("defg"), readerStops: errReader, want: "abcd", read: errReader, lent: errReader},
	} {
		t.Run(name, func(t *testing.T) {
			h, read := newHandover(), make(chan error)
			var got strings.Builder
			go func() {
				read <- h.serve(func(from io.Reader) error {
					if c.readerStops != nil {
						from = io.MultiReader(io.LimitReader(from, 4), iotest.ErrReader(c.readerStops))
					}
					_, err := io.Copy(&got, iotest.OneByteReader(from))
					return err
				})
			}()
			lent := errors.Join(h.lend(strings.NewReader("abc and the next header"), 3), h.lend(nil, 0), h.lend(c.second, 4))
			h.close(lent)
			if err := <-read; !errors.Is(err, c.read) || !errors.Is(lent, c.lent) || got.String() != c.want {
				t.Errorf("the reader got %q and %v, and the lender %v", got.String(), err, lent)
			}
		})
	}
}
