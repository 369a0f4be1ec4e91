package criu

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/splice"
)

func TestAPipeThatHoldsMoreThanItsSizeIsCarried(t *testing.T) {
	const size = 64 << 10
	data := make([]byte, size+size/2)
	must(rand.Read(data))
	from, to, err := os.Pipe()
	must(0, err)
	defer from.Close()
	must(unix.FcntlInt(to.Fd(), unix.F_SETPIPE_SZ, size))
	must(0, splice.Fill(int(to.Fd()), data))
	tree := Tree{Root: holder(t, from), brake: new(brake)}
	facts := must(readInventory(tree, &hiddenView{tree: tree}))

	must(io.ReadFull(from, make([]byte, len(data))))
	must(to.Write(data[:size])) // as CRIU would restore it
	must(0, to.Close())
	must(0, facts.impose(tree, must(tree.ids(false))))
	if got := must(io.ReadAll(from)); !bytes.Equal(got, data) {
		t.Errorf("the pipe has %d bytes, and not its %d", len(got), len(data))
	}
}
