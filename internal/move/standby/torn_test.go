//go:build amd64

package standby

import (
	"io"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
)

func TestOnlyAnObstacleThatLastsRefusesARunningTask(t *testing.T) {
	obstacleAt := func(fd int) []kernelstate.Difference {
		entry := kernelstate.Key{Class: kernelstate.Descriptor, Number: uint64(fd)}
		return []kernelstate.Difference{{Kind: kernelstate.Unsupported, Entry: entry, Detail: "no table describes a descriptor of type "}}
	}
	// tornFor gives the same rubbish in so many looks, and then none.
	tornFor := func(looks int) func(int) []kernelstate.Difference {
		return func(look int) []kernelstate.Difference {
			if look > looks {
				return nil
			}
			return obstacleAt(6)
		}
	}
	for _, row := range []struct {
		name              string
		frozen, isRefused bool
		found             func(look int) []kernelstate.Difference
	}{
		{name: "torn in the same way twenty times", found: tornFor(20)},
		{name: "always torn, but elsewhere", found: obstacleAt},
		{name: "lasting", isRefused: true, found: func(look int) []kernelstate.Difference { return append(obstacleAt(0), obstacleAt(look)...) }},
		{name: "frozen", frozen: true, isRefused: true, found: tornFor(1)},
	} {
		var looks int
		err := refuseLasting(row.frozen, func() ([]kernelstate.Difference, error) {
			looks++
			return row.found(looks), nil
		})
		if (err != nil) != row.isRefused {
			t.Errorf("%s: it gave %v after %d looks", row.name, err, looks)
		}
	}
}

// tearRounds has each of a move's first rounds call change once it has its areas and its snapshot, and undo at its end.
func (k *task) tearRounds(rounds int, change, undo func()) {
	k.Helper()
	var due bool
	k.link = func(to io.Writer) io.Writer {
		return writerFunc(func(b []byte) (int, error) {
			if due {
				due = false
				<-k.tree.root.observation.done
				change()
			}
			return to.Write(b)
		})
	}
	k.beforeRounds = func() error {
		for range rounds {
			due = true
			k.tree.observer.rounds = 0 // So the round has an observation.
			if _, err := k.tree.Round(); err != nil {
				return err
			}
			undo()
		}
		return nil
	}
}

func TestAnOptionThatIsSetOnlyBetweenSnapshotsIsNotKept(t *testing.T) {
	const listener, connection = 3, 4
	k := start(t, compile(t, "kinds"), "plain")
	k.ask()
	set := func(value int) func() {
		return func() {
			for _, fd := range []int{listener, connection} {
				check(borrow(k.tree.root.pidfd, fd, func(own int) error { return unix.SetsockoptInt(own, unix.SOL_TCP, unix.TCP_NODELAY, value) }))
			}
		}
	}
	k.tearRounds(2, set(1), set(0))
	k.beforeFreeze = func() { k.ask() }
	k.mustMove()
	k.ask()
}

func TestAFileThatIsMappedInAnothersPlaceIsNotTakenForIt(t *testing.T) {
	k := start(t, compile(t, "kinds"), "two-files")
	k.ask()
	swap := func() { k.ask() }
	k.tearRounds(1, swap, swap)
	k.mustMove()
	k.ask()
}

// Here the test has the port. In a move it is a listener that the task has closed while a round read it.
func TestAListenerWhosePortIsTakenInARoundListensLater(t *testing.T) {
	k := start(t, compile(t, "kinds"), "plain")
	k.ask()
	taken := make(chan int, 1)
	k.prepare = func() error {
		family, address := sockaddrOf(netip.AddrPortFrom(netip.IPv6Unspecified(), 7000))
		fd := must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		check(unix.Bind(fd, address))
		taken <- fd
		return unix.Listen(fd, 1)
	}
	k.beforeFreeze = func() {
		fd := <-taken
		check(unix.Shutdown(fd, unix.SHUT_RD)) // A fork of the tests' may have it for a moment after its close.
		closeDescriptor(fd)
	}
	k.mustMove()
	k.closeClients()
	check(k.dial())
	k.ask()
}

// These are torn by chance, so `-moves 1000` makes it a search.
func TestARestlessTaskIsNeverRefused(t *testing.T) {
	program := compile(t, "restless")
	for _, kind := range []string{"listeners", "types", "options", "mappings"} {
		t.Run(kind, func(t *testing.T) {
			k := start(t, program, kind)
			k.ask()
			for range *randomMoves / 5 {
				k.mustMove()
				k.ask()
			}
		})
	}
}
