package inodes

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlySocketsAreLeftOut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	socket := os.NewFile(uintptr(must(unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))), "socket")
	defer func() { _ = socket.Close() }()
	path := t.TempDir() + "/socket"
	if err := unix.Bind(int(socket.Fd()), &unix.SockaddrUnix{Name: path}); err != nil {
		t.Fatal(err)
	}
	itsFile := must(os.OpenFile(path, unix.O_PATH, 0))
	defer func() { _ = itsFile.Close() }()
	child := exec.Command("sh", "-c", "echo; read line")
	child.ExtraFiles = []*os.File{socket, socket, itsFile, socket}
	in, out := must(child.StdinPipe()), must(child.StdoutPipe())
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	must(out.Read(make([]byte, 1)))
	isInherited := func(fd int) bool { return fd > 6 } // from whatever started the test
	got := slices.DeleteFunc(must(AllButSockets(child.Process.Pid)), isInherited)
	if want := []int{0, 1, 2, 5}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	_ = in.Close()
	_ = child.Wait()
	if got := must(AllButSockets(child.Process.Pid)); len(got) > 0 {
		t.Errorf("a process that has ended has %v", got)
	}
}
