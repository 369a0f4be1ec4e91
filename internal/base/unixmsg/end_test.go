package unixmsg

import (
	"errors"
	"io"
	"net"
	"testing"
)

// A replay gives its messages in turn. An empty one is the socket's end, as is every read after the last.
type replay []string

func (r *replay) ReadMsgUnix(body, _ []byte) (n, controlLen, flags int, from *net.UnixAddr, err error) {
	if len(*r) > 0 {
		n, *r = copy(body, (*r)[0]), (*r)[1:]
	}
	if n == 0 {
		err = io.EOF
	}
	return n, 0, 0, nil, err
}

func TestALastMessageIsReadThoughTheSocketsEndOvertakesIt(t *testing.T) {
	conn := &replay{"", "7"}
	var got int
	if _, err := Receive(conn, &got); err != nil || got != 7 {
		t.Errorf("got %d and %v, want the message", got, err)
	}
	if _, err := Receive(conn, &got); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, want the end", err)
	}
}
