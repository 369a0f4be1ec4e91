package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/host"
)

// A collector has closed its own direction, and takes a second for each message.
type collector struct {
	got    int
	closed chan struct{}
	end    error // of Receive, after CloseSend
}

func (c *collector) Send(context.Context, []byte) error { time.Sleep(time.Second); c.got++; return nil }
func (c *collector) CloseSend() error                   { close(c.closed); return nil }
func (c *collector) Receive(context.Context) ([]byte, error) {
	select {
	case <-c.closed:
		return nil, c.end
	default:
		return nil, io.EOF
	}
}

func TestStreamSendsEverythingToATaskThatClosedFirst(t *testing.T) {
	for end, want := range map[error]error{io.EOF: nil, host.ErrReset: host.ErrReset} {
		synctest.Test(t, func(t *testing.T) {
			a, _, _ := newApp("1\n2\n3\n")
			c := &collector{closed: make(chan struct{}), end: end}
			if err := a.converse(t.Context(), c, time.Second, false); !errors.Is(err, want) || c.got != 3 {
				t.Errorf("it returned %v after %d of 3 lines, want %v", err, c.got, want)
			}
			<-c.closed
		})
	}
}

func TestInterruptedStreamFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _, _ := newApp("unanswered\n")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := a.converse(ctx, muteConn{}, time.Hour, false); !errors.Is(err, errInterrupted) {
			t.Errorf("it returned %v", err)
		}
	})
}
