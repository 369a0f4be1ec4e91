package trace

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/tests/known"
)

// stopsAround are the ways in which a move stops threads that sleep. Each calls during while the process is stopped.
var stopsAround = map[string]func(pid int, during func()) error{
	"freeze": func(pid int, during func()) error {
		return spare.Thread(func() error {
			frozen, err := Freeze(pid, nil, must(findVDSO(pid)))
			if err == nil {
				during()
				frozen.Thaw()
			}
			return err
		})
	},
	"job control": func(pid int, during func()) error {
		ForgetWakeups(threadsOf(pid))
		must(0, unix.Kill(pid, unix.SIGSTOP))
		for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
		}
		left := LeaveVDSO(threadsOf(pid), true)
		during()
		_, unfinished := FinishTransfers(threadsOf(pid))
		return errors.Join(left, unfinished, unix.Kill(pid, unix.SIGCONT))
	},
}

func watchWaits(t *testing.T) (program string) {
	program = compile(t, "waits")
	t.Cleanup(must(WatchWaits()))
	return program
}

func TestAStopEndsNoTimedWait(t *testing.T) {
	program := watchWaits(t)
	for name, times := range map[string]int{"woken": 3, "handled": 2, "busy": 300, "cancelled": 2, "filtered": 1, "strict": 1} {
		for how, stop := range stopsAround {
			t.Run(name+"/"+how, func(t *testing.T) {
				if err := playStops(t, program, name, times, func(pid int) error { return stop(pid, func() {}) }); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestATimedWaitCountsTheStop(t *testing.T) {
	const programsTimeout = time.Second
	program := watchWaits(t)
	for how, stop := range stopsAround {
		t.Run(how, func(t *testing.T) {
			outlast := func() { time.Sleep(programsTimeout + 20*time.Millisecond) } // A socket's timeout is rounded up to a jiffy.
			if err := playStops(t, program, "overdue", 1, func(pid int) error { return stop(pid, outlast) }); err != nil {
				t.Error(err)
			}
		})
	}
}

// A wait that another's SIGSTOP has ended keeps the EINTR that Linux gives it.
func TestAStopRevivesNoWait(t *testing.T) {
	err := playStops(t, watchWaits(t), "ended", 1, func(pid int) error {
		must(0, unix.Kill(pid, unix.SIGSTOP))
		for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
		}
		return errors.Join(stopsAround["freeze"](pid, func() {}), unix.Kill(pid, unix.SIGCONT))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAStopEndsNoRareWait(t *testing.T) {
	symptom := playStops(t, watchWaits(t), "rare", 1, func(pid int) error { return stopsAround["freeze"](pid, func() {}) })
	known.Fails(t, "move-ends-a-few-rare-waits", symptom)
}

func TestTheWaiterFitsItsPlace(t *testing.T) {
	m := memory{tid: os.Getpid()}
	defer m.close()
	if must(m.findLayout()).waiter == 0 || len(waiterCode) > waiterRoom || len(bytesOf(new(waiterFrame))) > len(bytesOf(new(finisherFrame))) {
		t.Error("it does not")
	}
}
