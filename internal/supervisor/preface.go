package supervisor

import (
	"io"

	"perch.example/perch/internal/linux/splice"
)

// A preface has nearly all of a move's bytes. Only Perch reads the pipe between an agent and this mover, at either host, so
// the writer may lend that its pages.

// lendingTo returns a cheaper way to a pipe, or any other writer as it is.
func lendingTo(to io.Writer) (_ io.Writer, done func()) {
	pipe, is := to.(splice.Pipe)
	if !is {
		return to, func() {}
	}
	w := splice.NewWriter(pipe)
	return w, w.Close
}

// A lentPreface is one that arrives, on its way to the mover's pipe.
type lentPreface struct{ io.Reader }

func (p lentPreface) WriteTo(to io.Writer) (int64, error) {
	to, done := lendingTo(to)
	defer done()
	return io.Copy(to, p.Reader)
}
