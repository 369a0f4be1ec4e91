package mover

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"perch.example/perch/internal/move/bypass"
)

// echoAgent gives a pipe for a socket, and allows what it has been told of.
type echoAgent struct {
	socket  *os.File
	counted atomic.Uint64
}

func (a *echoAgent) Connect(context.Context) (*os.File, []byte, error) {
	return a.socket, []byte("key"), nil
}
func (a *echoAgent) Count(sent, arrived uint64)            { a.counted.Store(10*sent + arrived) }
func (a *echoAgent) Allow(context.Context) (uint64, error) { return a.counted.Load(), nil }

func TestAResidentMoverReachesItsAgentsBypass(t *testing.T) {
	t.Chdir(t.TempDir()) // A socket's path must be short.
	const path = "mover"
	listener, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go Serve(t.Context(), listener, stepper(func(ctx context.Context, _ step, _ Task, _ io.Reader, _ io.Writer) error {
		agent := bypass.AgentOf(ctx)
		socket, key, err := agent.Connect(ctx)
		if err != nil {
			return err
		}
		defer socket.Close()
		agent.Count(4, 2)
		limit, err := agent.Allow(ctx)
		fmt.Fprintf(socket, "%s %d", key, limit)
		return err
	}))
	from, to, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	ctx := bypass.WithAgent(t.Context(), &echoAgent{socket: to})
	if err := Socket(path).PrepareCheckpoint(ctx, Task{}, io.Discard); err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(from); string(got) != "key 42" { // Its end shows that nobody has kept the socket.
		t.Errorf("the mover wrote %q, and then came %v", got, err)
	}
}
