package netns

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestANewNamespaceHasItsOwnTableAndTheUsualLimit(t *testing.T) {
	namespace, err := Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer namespace.Close()
	var backlog []byte
	if err := onThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			backlog, err = os.ReadFile("/proc/sys/net/ipv4/tcp_max_syn_backlog")
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"ehash_entries": tableEntries, "max_tw_buckets": timeWaits, "max_syn_backlog": strings.TrimSpace(string(backlog))} {
		var got []byte
		err := Inside(namespace, func() (err error) {
			got, err = os.ReadFile("/proc/sys/net/ipv4/tcp_" + name)
			return err
		})
		if os.IsNotExist(err) {
			t.Skip("this kernel has one table for all namespaces")
		} else if err != nil || string(got) != want+"\n" {
			t.Errorf("%s is %q, want %s: %v", name, got, want, err)
		}
	}
}

func TestANewNamespaceHasNoMultipathTCP(t *testing.T) {
	namespace, err := Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer namespace.Close()
	err = Inside(namespace, func() error {
		fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, unix.IPPROTO_MPTCP)
		if err == nil {
			_ = unix.Close(fd)
		}
		return err
	})
	if !errors.Is(err, unix.ENOPROTOOPT) && !errors.Is(err, unix.EPROTONOSUPPORT) && !errors.Is(err, unix.EINVAL) { // the last two where the kernel lacks it
		t.Errorf("asking for such a socket gave %v", err)
	}
}

func TestTwoDevicesOfANamespaceMayHaveOneAddress(t *testing.T) {
	namespace, err := Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer namespace.Close()
	for _, device := range []string{"old", "new"} {
		made, err := (&Attachment{ID: 1, Namespace: PathOf(namespace), Device: device, Token: device}).CreateDevice()
		if _ = made.Close(); err != nil {
			t.Errorf("%s: %v", device, err)
		}
	}
}

// A path under /proc/PID/fd outlives its namespace, and may then name anything.
func TestPathOfASocketLeadsToNoNamespace(t *testing.T) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	socket := os.NewFile(uintptr(fd), "socket")
	defer socket.Close()
	a := Attachment{Namespace: PathOf(socket), Identity: Identity{Cookie: 1, Index: 2}}
	if found, err := a.OpenNamespace(); found != nil || err != nil || a.Exists() {
		t.Errorf("looking gave %v, and the device exists: %v", err, a.Exists())
	}
}

// A kernel before 5.14 gives no identity.
func TestRenamedDeviceIsFoundWithoutAnIdentity(t *testing.T) {
	namespace, err := Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer namespace.Close()
	a := Attachment{ID: 1, Namespace: PathOf(namespace), Device: "old", Token: "token"}
	made, err := a.CreateDevice()
	if err != nil {
		t.Fatal(err)
	}
	a.Identity = Identity{}
	if err := errors.Join(made.Close(), a.withLink(func(link netlink.Link) error {
		return errors.Join(netlink.LinkSetDown(link), netlink.LinkSetName(link, "new"))
	})); err != nil {
		t.Fatal(err)
	}
	fd, err := a.OpenDevice()
	if err != nil {
		t.Fatal(err)
	}
	_ = unix.Close(fd)
	if a.Token = "another"; a.Exists() {
		t.Error("another attachment has the device too")
	}
}
