package criu

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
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
	must(splice.Fill(int(to.Fd()), data))
	has := must(unix.FcntlInt(to.Fd(), unix.F_GETPIPE_SZ, 0)) // which is more if memory is fragmented
	tree := Tree{Root: holder(t, from), brake: new(brake)}
	facts := must(readInventory(tree, &hiddenView{tree: tree}))

	must(io.ReadFull(from, make([]byte, len(data))))
	must(to.Write(data[:min(has, len(data))])) // as CRIU would restore it
	must(0, to.Close())
	must(0, facts.impose(tree, must(tree.ids(false))))
	if got := must(io.ReadAll(from)); !bytes.Equal(got, data) {
		t.Errorf("the pipe has %d bytes, and not its %d", len(got), len(data))
	}
}

// No buffers are large enough for nine times a pipe's size, as none are for less when memory is fragmented.
func TestAPipeIsEnlargedIfItsContentsDoNotFit(t *testing.T) {
	const size = 64 << 10
	data := make([]byte, 9*size)
	must(rand.Read(data))
	from, to, err := os.Pipe()
	must(0, err)
	defer from.Close()
	must(unix.FcntlInt(to.Fd(), unix.F_SETPIPE_SZ, size))
	must(to.Write(data[:size]))
	must(0, to.Close())
	tree := Tree{Root: holder(t, from, from)}
	own, value := must(readStatus(tree.Root)).ownID, must(json.Marshal(data))
	facts := inventory{{overfullPipeTrait().name, own, 3, value}, {overfullPipeTrait().name, own, 4, value}}
	must(0, facts.impose(tree, must(tree.ids(false))))
	if got := must(io.ReadAll(from)); !bytes.Equal(got, data) {
		t.Errorf("the pipe has %d bytes, and not its %d", len(got), len(data))
	}
}
