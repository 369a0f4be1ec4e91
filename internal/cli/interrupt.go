package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stuckFor is how long an interrupted command waits for its reader.
	stuckFor = time.Second
	// pipeBuf bytes fit in any pipe that is writable.
	pipeBuf = 4096
)

var errStuck = errors.New("interrupted while nothing read the output")

// yieldOutput keeps a reader that has stopped from holding the command up once ctx has ended.
func (a *app) yieldOutput(ctx context.Context) {
	for _, w := range []*io.Writer{&a.stdout, &a.stderr} {
		if f, ok := (*w).(*os.File); ok {
			*w = &yielding{ctx: ctx, file: f}
		}
	}
}

// A yielding file waits for room before it writes. Making it non-blocking instead would change it for every process
// that shares it.
type yielding struct {
	ctx   context.Context
	file  *os.File
	stuck atomic.Bool // or a command that goes on printing would wait again for each line
}

func (y *yielding) Fd() uintptr { return y.file.Fd() }

func (y *yielding) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		if y.stuck.Load() {
			return n, errStuck
		}
		interrupted := y.ctx.Err() != nil
		var ready, wrote int
		ready, err = unix.Poll([]unix.PollFd{{Fd: int32(y.Fd()), Events: unix.POLLOUT}}, int(stuckFor.Milliseconds()))
		switch {
		case errors.Is(err, unix.EINTR):
			err = nil
		case ready > 0:
			wrote, err = y.file.Write(b[n:min(len(b), n+pipeBuf)])
			n += wrote
		case interrupted:
			y.stuck.Store(true)
		}
	}
	return n, err
}
