package actor

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/mover"
	"perch.example/perch/tests/audit/lab"
	"perch.example/perch/tests/audit/record"
)

// Program is a probe that knows nothing of moves, for CRIU to carry. It tells where it is by [lab.NameLink], and
// needs dir on every machine. It starts at the end of its input, which a first move also brings.
func Program(dir string, epoch uint32) error {
	id, err := addr.ParseID(os.Getenv("PERCH_ADDRESS"))
	if err != nil {
		return err
	}
	fmt.Println("attached")
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	record.FollowWallClock() // CRIU stops the other one in each freeze
	out, err := record.NewWriter(dir, fmt.Sprint("probe", uint64(id)))
	if err != nil {
		return err
	}
	var last record.Event
	p := newProgramProbe(id, func(e record.Event) {
		e.At = record.Now()
		e.Node, _ = os.Readlink(lab.NameLink) // the checks fail on a wrong one
		if last.Node != "" && e.Node != last.Node {
			out.Write(record.Event{Kind: record.Stopped, Node: last.Node, At: last.At, Task: id, Epoch: epoch, What: record.Moved})
			out.Write(record.Event{Kind: record.Resumed, Node: e.Node, At: e.At, Task: id, Epoch: epoch})
		}
		out.Write(e)
		last = e
	})
	if err := p.listen(); err != nil {
		return err
	}
	go func() {
		out.Write(record.Event{Kind: record.Trouble, What: fmt.Sprintf("task %v does not have its own files: %v", id, keepDiary())})
	}()
	p.begin(epoch)
	<-p.halted
	return nil
}

// newProgramProbe returns a probe in the process's own namespace, which nothing halts.
func newProgramProbe(id addr.ID, write func(record.Event)) *socketProbe {
	return &socketProbe{id: id, write: write, enter: func(f func() error) error { return f() }, wake: -1, buffer: make([]byte, 1<<16)}
}

// programs starts probes with `perch run`.
type programs struct {
	api  *client.Client
	dir  string
	run  func(client.Task) *exec.Cmd
	busy sync.Map // the tasks that a `perch run` is starting
}

func (ps *programs) start(ctx context.Context, task client.Task) {
	attached, err := mover.Tasks(ps.dir)
	if err != nil || slices.ContainsFunc(attached, func(t mover.Task) bool { return t.ID == task.ID }) {
		return
	}
	if now, err := ps.api.GetTask(ctx, task.ID); err != nil || now.Version != task.Version || now.Move != nil {
		return // it has only just left
	}
	if _, busy := ps.busy.LoadOrStore(task.ID, true); !busy {
		go func() {
			defer ps.busy.Delete(task.ID)
			if err := ps.launch(task); err != nil {
				fmt.Fprintf(os.Stderr, "starting %v: %v\n", task.ID, err)
			}
		}()
	}
}

// launch lets a program begin once it is certain that the task did not leave before it had a namespace.
func (ps *programs) launch(task client.Task) error {
	cmd := ps.run(task)
	cmd.Stderr = os.Stderr
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	defer func() { go func() { _ = cmd.Wait() }() }() // the record shows a probe that ends
	if !bufio.NewScanner(output).Scan() {
		return io.ErrUnexpectedEOF
	}
	for ; ; time.Sleep(50 * time.Millisecond) {
		switch now, err := ps.api.GetTask(context.Background(), task.ID); {
		case err != nil || now.Move != nil:
		case now.Host == task.Host && now.Epoch == task.Epoch:
			return input.Close()
		default:
			return cmd.Process.Signal(syscall.SIGTERM)
		}
	}
}
