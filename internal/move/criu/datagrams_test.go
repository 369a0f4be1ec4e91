package criu

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/move/part/datagrams"
)

// shared returns a process that has a descriptor too, until the test ends.
func shared(t *testing.T, fd int) (pid int) {
	file := os.NewFile(uintptr(fd), "shared")
	t.Cleanup(func() { _ = file.Close() })
	return holder(t, file)
}

func socket(family, kind int) int { return must(unix.Socket(family, kind|unix.SOCK_CLOEXEC, 0)) }

var localhost = [4]byte{127, 0, 0, 1}

func TestUnreadDatagramsAreCopiedAndStay(t *testing.T) {
	fd := socket(unix.AF_INET, unix.SOCK_DGRAM)
	pid := shared(t, fd)
	must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: localhost}))
	must(0, unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1))
	must(0, unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2))
	must(0, unix.Sendto(fd, []byte("abc"), 0, must(unix.Getsockname(fd))))
	await(fd, unix.POLLIN)
	found := must(inspect(t.Context(), Tree{Root: pid}, ""))
	if must(0, found.completeSockets(must(Tree{Root: pid}.ids(false)))); len(found.Queues) != 1 {
		t.Fatalf("found %+v", found)
	}
	for _, want := range []string{"abc", "ab", "c"} {
		await(fd, unix.POLLIN)
		got := make([]byte, 9)
		n, control, _, _, err := unix.Recvmsg(fd, got, make([]byte, 99), 0)
		if err != nil || string(got[:n]) != want || control > unix.CmsgSpace(4) {
			t.Errorf("read %q with %d bytes of control, want %q: %v", got[:n], control, want, err)
		}
	}
	if offset := must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF)); offset != -1 {
		t.Errorf("peeks begin at %d", offset)
	}
}

// receiver returns a UDP socket with room for many datagrams, and a process that has it too.
func receiver(t *testing.T) (fd, pid int) {
	fd = socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK)
	pid = shared(t, fd)
	must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: localhost}))
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20); err != nil {
		t.Skip(err)
	}
	return fd, pid
}

func TestAQueueIsCopiedWholeOrRefused(t *testing.T) {
	for size, want := range map[int]int{8: mostDatagrams, 32 << 10: 256} {
		fd, pid := receiver(t)
		own := sockets.AddressOf(must(unix.Getsockname(fd)))
		d := datagrams.Datagram{From: own, To: own, Data: make([]byte, size)}
		for range want {
			must(0, d.Deliver(fd))
		}
		if got := len(must(inspect(t.Context(), Tree{Root: pid}, "")).Queues[0].Datagrams); got != want {
			t.Errorf("copied %d datagrams of %d bytes, want %d", got, size, want)
		}
		must(0, d.Deliver(fd))
		refuses(t, pid, "", "beyond")
	}
}

func TestALookAtDatagramsLeavesAnError(t *testing.T) {
	fd, pid := receiver(t)
	must(0, unix.Sendto(fd, []byte("x"), 0, must(unix.Getsockname(fd))))
	await(fd, unix.POLLIN)
	peer := socket(unix.AF_INET, unix.SOCK_DGRAM)
	defer func() { _ = unix.Close(peer) }()
	must(0, unix.Bind(peer, &unix.SockaddrInet4{Addr: localhost}))
	must(0, unix.Connect(peer, must(unix.Getsockname(peer)))) // so it refuses all others
	must(0, unix.Connect(fd, must(unix.Getsockname(peer))))
	must(unix.Write(fd, []byte("y")))
	await(fd, 0)
	refuses(t, pid, "", "behind an error")
	if got := unix.Errno(must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR))); got != unix.ECONNREFUSED {
		t.Errorf("the socket's error is %d", got)
	}
}

func TestAWatchThatSeesTheDumpIsCheckedBeforeIt(t *testing.T) {
	watch, dir := must(unix.InotifyInit1(unix.IN_CLOEXEC)), t.TempDir()
	pid := shared(t, watch)
	must(unix.InotifyAddWatch(watch, dir, unix.IN_ALL_EVENTS))
	must(0, checkWatchesBeforeDump(Tree{Root: pid}))
	must(0, must(os.Open(dir)).Close())
	must(inspect(t.Context(), Tree{Root: pid}, ""))
	if checkWatchesBeforeDump(Tree{Root: pid}) == nil {
		t.Error("an unread event was not refused")
	}
}

func TestAHalfWrittenDatagramIsRefused(t *testing.T) {
	fd := socket(unix.AF_INET, unix.SOCK_DGRAM)
	pid := shared(t, fd)
	must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: localhost}))
	must(0, unix.Sendto(fd, []byte("ab"), unix.MSG_MORE, must(unix.Getsockname(fd))))
	refuses(t, pid, "", "has begun")
	must(unix.Write(fd, []byte("cd")))
	must(inspect(t.Context(), Tree{Root: pid}, ""))
}

func TestAUnixDatagramIsRefusedIfItsSenderHasAName(t *testing.T) {
	server, client, dir := socket(unix.AF_UNIX, unix.SOCK_DGRAM), socket(unix.AF_UNIX, unix.SOCK_DGRAM), t.TempDir()
	files := []*os.File{os.NewFile(uintptr(server), "server"), os.NewFile(uintptr(client), "client")}
	defer func() { _, _ = files[0].Close(), files[1].Close() }()
	pid, at := holder(t, files...), &unix.SockaddrUnix{Name: filepath.Join(dir, "s")}
	must(0, unix.Bind(server, at))
	must(0, unix.Sendto(client, []byte("log"), 0, at))
	must(inspect(t.Context(), Tree{Root: pid}, ""))
	must(0, unix.Bind(client, &unix.SockaddrUnix{Name: filepath.Join(dir, "c")}))
	must(0, unix.Sendto(client, []byte("ask"), 0, at))
	refuses(t, pid, "", "sender's name")
}

func TestUnreadEventsOfFilesAreRefused(t *testing.T) {
	watch, dir := must(unix.InotifyInit1(unix.IN_CLOEXEC)), t.TempDir()
	pid := shared(t, watch)
	must(unix.InotifyAddWatch(watch, dir, unix.IN_CREATE))
	must(0, os.WriteFile(filepath.Join(dir, "job"), nil, 0o600))
	refuses(t, pid, "", "watches")
	must(unix.Read(watch, make([]byte, 1024)))
	must(inspect(t.Context(), Tree{Root: pid}, ""))
}

func TestASocketThatSignsIsRefused(t *testing.T) {
	fd := socket(unix.AF_INET, unix.SOCK_STREAM)
	pid := shared(t, fd)
	must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: localhost}))
	must(0, unix.Listen(fd, 1))
	key := unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: unix.AF_INET}, Keylen: 3}
	if err := unix.SetsockoptTCPMD5Sig(fd, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &key); err != nil {
		t.Skip(err)
	}
	refuses(t, pid, "", "sign")
}

func TestAnEmptyDatagramIsNotLostAfterAnAbortedMove(t *testing.T) {
	fd, pid := receiver(t)
	must(0, unix.Sendto(fd, nil, 0, must(unix.Getsockname(fd))))
	await(fd, unix.POLLIN)
	if found := must(inspect(t.Context(), Tree{Root: pid}, "")); len(found.Queues) != 1 || len(found.Options) > 0 {
		t.Errorf("found %+v", found)
	}
	refuses(t, pid, "", "an empty one")
	must(unix.Read(fd, make([]byte, 1)))
	must(inspect(t.Context(), Tree{Root: pid}, ""))
	if offset := must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF)); offset != -1 {
		t.Errorf("peeks begin at %d", offset)
	}
}

func TestUnreadMessagesWithCredentialsAreRefused(t *testing.T) {
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer func() { _ = unix.Close(pair[1]) }()
	pid := shared(t, pair[0])
	must(0, unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_PASSCRED, 1))
	must(inspect(t.Context(), Tree{Root: pid}, ""))
	must(unix.Write(pair[1], []byte("one")))
	refuses(t, pid, "", "credentials")
}
