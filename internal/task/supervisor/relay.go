package supervisor

import (
	"io"
	"os"
	"sync"
)

// A relay joins a workload's pipes to the supervisor's own input and output.
type relay struct{ output sync.WaitGroup }

// Pipes implements criu.Stdio.
func (r *relay) Pipes() (theirs [3]*os.File, err error) {
	var input *os.File
	if theirs[0], input, err = os.Pipe(); err != nil {
		return theirs, err
	}
	go pass(input, os.Stdin, input)
	for i, to := range []*os.File{os.Stdout, os.Stderr} {
		var from *os.File
		if from, theirs[i+1], err = os.Pipe(); err != nil {
			return theirs, err
		}
		r.output.Go(func() { pass(to, from, from) })
	}
	return theirs, nil
}

// pass copies until either side ends. Closing the pipe then shows the workload the same end.
func pass(to io.Writer, from io.Reader, pipe *os.File) {
	_, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from})
	_ = pipe.Close()
}

// wait returns once the workload's last output has been passed on.
func (r *relay) wait() { r.output.Wait() }
