package trace

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/tests/known"
)

func stopByJobControl(pid int) {
	must(0, unix.Kill(pid, unix.SIGSTOP))
	for errors.Is(unix.Waitid(unix.P_PID, pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
	}
}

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
		began := time.Now()
		stopByJobControl(pid)
		left := LeaveVDSO(threadsOf(pid), began)
		during()
		unkept := eachStopped(threadsOf(pid), func(d *detour) error { return d.thread.KeepWait(&d.regs, d.regs.Orig_rax, time.Time{}) })
		return errors.Join(left, unkept, unix.Kill(pid, unix.SIGCONT))
	},
}

func freezeAndThaw(pid int) error { return stopsAround["freeze"](pid, func() {}) }

// awaitSleepers returns once all of a process's threads sleep. A wait that a stop meets before that has no known deadline.
func awaitSleepers(pid int) {
	for _, tid := range threadsOf(pid) {
		for Thread(tid).isRunnable() {
			time.Sleep(time.Millisecond)
		}
	}
}

func watchWaits(t *testing.T) (program string) {
	program = compileCases(t, "waits")
	t.Cleanup(must(WatchWaits()))
	return program
}

func TestAStopEndsNoTimedWait(t *testing.T) {
	program := watchWaits(t)
	for name, times := range map[string]int{"woken": 3, "shortened": 1, "handled": 2, "busy": 300, "cancelled": 2, "register_in_use": 1} {
		for how, stop := range stopsAround {
			t.Run(name+"/"+how, func(t *testing.T) {
				err := playStops(t, program, name, times, func(pid int) error {
					if name != "busy" {
						awaitSleepers(pid)
					}
					return stop(pid, func() {
						if name == "shortened" {
							time.Sleep(102 * time.Millisecond) // That is the program's pause, and room for rounding.
						}
					})
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// A wait that another's SIGSTOP has ended keeps the EINTR that Linux gives it.
func TestAStopRevivesNoWait(t *testing.T) {
	err := playStops(t, watchWaits(t), "ended", 1, func(pid int) error {
		stopByJobControl(pid)
		time.Sleep(time.Millisecond)
		return errors.Join(freezeAndThaw(pid), unix.Kill(pid, unix.SIGCONT))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAStopEndsNoOtherTimedWait(t *testing.T) {
	program := watchWaits(t)
	for _, name := range []string{"inlined", "timed_recv", "timed_signal"} {
		t.Run(name, func(t *testing.T) {
			known.Fails(t, "move-ends-a-timed-wait", playStops(t, program, name, 1, freezeAndThaw))
		})
	}
}

func TestOnlyAWrapperReturnsWithoutR10(t *testing.T) {
	for _, row := range []struct {
		name, code string
		isUnused   bool
	}{
		{"musl", "c3", true},
		{"syscall of glibc", "483d01f0ffff 7301 c3 488b0d00000000 f7d8 648901 4883c8ff c3", true},
		{"epoll_wait of glibc", "483d00f0ffff 7715 4489c7 8944240c e800000000 8b44240c 4883c428 c3 488b1500000000 f7d8 648902 b8ffffffff ebd8", true},
		{"Go", "483d01f0ffff 7615 48f7d8 4889c1 48c7c0ffffffff 48c7c300000000 c3 4889d3 48c7c100000000 c3", true},
		{"a loop back to the call", "4883f8fc 7502 0f05 c3", false},
		{"a use as a source", "4c89d0 c3", false},
		{"a use as a base", "498b02 c3", false},
		{"a use as an index", "4a8b0410 c3", false},
		{"a push", "4152 c3", false},
		{"a use after a call", "e800000000 4c89d0 c3", false},
		{"a use on one branch", "7401 c3 4c89d0 c3", false},
		{"a jump through a pointer", "ffe0", false},
		{"the end of the code", "90", false},
	} {
		code := must(hex.DecodeString(strings.ReplaceAll(row.code, " ", "")))
		read := func(at uint64, into []byte) error {
			if at >= uint64(len(code)) {
				return unix.EIO
			}
			copy(into, code[at:])
			return nil
		}
		if got := returnsWithoutR10(read, 0); got != row.isUnused {
			t.Errorf("%s: got %v", row.name, got)
		}
	}
}
