package udpports

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// inTrial gives f a group whose program has this machine's keys.
func inTrial(t *testing.T, f func(*trial, hidden.Thread)) {
	if os.Getuid() != 0 {
		t.Skip("it needs root")
	}
	keys := must(machineKeys())
	if keys == nil {
		t.Fatal("this kernel's keys were not found")
	}
	probe := must(hidden.NewProbe(0))
	defer probe.Close()
	own := must(probe.Threads())[os.Getpid()]
	must(0, withTrial(own, func(group *trial) error {
		must(0, group.program.setKeys(keys.in(group.mix)))
		f(group, own)
		return nil
	}))
}

// choosesAsTheKernel ends by detaching the program.
func choosesAsTheKernel(t *testing.T, group *trial) {
	steered := slices.Concat(must(group.arrivals(&group.four)), must(group.arrivals(&group.six)))
	must(0, unix.SetsockoptInt(int(group.sockets[0].Fd), unix.SOL_SOCKET, unix.SO_DETACH_REUSEPORT_BPF, 0))
	if own := slices.Concat(must(group.arrivals(&group.four)), must(group.arrivals(&group.six))); !slices.Equal(steered, own) {
		t.Errorf("the program chose %v, and the kernel %v", steered, own)
	}
}

func TestTheProgramFollowsItsGroup(t *testing.T) {
	join := func(count int) func(*trial) {
		return func(group *trial) {
			for range count {
				must(0, group.join())
			}
		}
	}
	for name, change := range map[string]func(*trial){
		"as it was": join(0),
		"grown":     join(5),
		"outgrown":  join(200),
		"shrunk": func(group *trial) {
			must(0, unix.Close(int(group.sockets[3].Fd)))
			group.sockets = slices.Delete(group.sockets, 3, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inTrial(t, func(group *trial, _ hidden.Thread) {
				change(group)
				choosesAsTheKernel(t, group)
			})
		})
	}
}

func TestAGroupInAnotherNamespaceRepeatsTheChoices(t *testing.T) {
	inTrial(t, func(source *trial, own hidden.Thread) {
		must(0, unix.SetsockoptInt(int(source.sockets[0].Fd), unix.SOL_SOCKET, unix.SO_DETACH_REUSEPORT_BPF, 0))
		place := must(new(Survey).Place(own.File(int(source.sockets[2].Fd)), true))
		if place.Order != inGroups+2 || place.Sockets != trialSockets || place.Keys == nil {
			t.Errorf("the third socket has the order %d among %d", place.Order, place.Sockets)
			return
		}
		must(0, withTrial(own, func(target *trial) error {
			for _, sender := range slices.Concat(target.four.senders, target.six.senders) { // They may have the source's ports.
				must(0, unix.Close(sender))
			}
			target.four.senders, target.six.senders = nil, nil
			first := int(target.sockets[0].Fd)
			must(0, Steer(first, own.File(first), *place.Keys))
			if next := must(new(Survey).Place(own.File(first), true)); next.Keys == nil || *next.Keys != *place.Keys {
				t.Error("a second move would not pass the first source's keys on")
			}
			for _, f := range []*flows{&source.four, &source.six} {
				same := flows{to: f.to}
				for _, sender := range f.senders {
					fd := must(newSocket())
					target.four.senders = append(target.four.senders, fd) // so that it is closed
					must(0, unix.Bind(fd, must(unix.Getsockname(sender))))
					same.senders = append(same.senders, fd)
				}
				if got := must(target.arrivals(&same)); !slices.Equal(got, f.chosen) {
					t.Errorf("the flows to %v reach %v, and not %v", f.to, got, f.chosen)
				}
			}
			return nil
		}))
	})
}
