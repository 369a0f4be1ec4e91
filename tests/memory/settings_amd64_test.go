package memory

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

func newSetter(t *testing.T, habit string) *rig {
	r := startRig(t, "settings", habit)
	if r.awaitName("ready", "lost") == "lost" {
		t.Skip("this machine cannot set that up")
	}
	return r
}

func TestSettingsAreCarried(t *testing.T) {
	for habit := range strings.FieldsSeq(`forced_bypass bypass_until_exec branches advised_huge_pages key_after_code
		in_handler in_handler_after_tiles signalled fast_open_listener own_ports late_segment_size at_soft_limit`) {
		t.Run(habit, func(t *testing.T) {
			r := newSetter(t, habit)
			for _, aborts := range []bool{false, true, false} {
				if err := r.tryMove(&move{aborts: aborts}); err != nil {
					t.Fatal(err)
				}
			}
			r.expectKept()
		})
	}
}

func TestALowLimitOnDescriptorsIsNoBarWhileOthersAreInFlight(t *testing.T) {
	r := newSetter(t, "low_soft_limit")
	pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { check(unix.Close(pair[0]), unix.Close(pair[1])) })
	if err := unix.Sendmsg(pair[0], nil, unix.UnixRights(slices.Repeat([]int{unix.Stderr}, 24)...), nil, 0); err != nil {
		t.Fatal(err)
	}
	if err := r.tryMove(new(move)); err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}

func TestAUnixConnectionStillNamesAProcessThatHasEnded(t *testing.T) {
	r := newKeeper(t, "ended_maker")
	if err := errors.Join(r.tryMove(new(move)), r.tryMove(new(move))); err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}

func TestAnAcceptedUnixConnectionKeepsItsName(t *testing.T) {
	r := newKeeper(t, "accepted_name")
	if err := r.tryMove(new(move)); err != nil {
		t.Fatal(err)
	}
	r.expectKept()
}

// These have no aborted move, since the rig's copies share their files.
func TestUnixConnectionsKeepTheirNames(t *testing.T) {
	for habit := range strings.FieldsSeq("path_names relative_names names_in_chroot abstract_names closed_path_names closed_abstract_names names_and_queue ended_makers maker_without_its_user") {
		t.Run(habit, func(t *testing.T) {
			r := newSetter(t, habit)
			for range 3 {
				if err := r.tryMove(new(move)); err != nil {
					t.Fatal(err)
				}
			}
			r.expectKept()
		})
	}
}

func TestSettingsThatCannotBeCarriedAreFoundBeforeTheFreeze(t *testing.T) {
	for habit, reason := range map[string]string{
		"key_before_code":        "execute-only",
		"closed_key":             "closed protection key",
		"at_hard_limit":          "hard limit of 64 descriptors",
		"pagemap_without_rights": "administrator's rights",
		"trapped_clock":          "RDTSC",
		"trapped_cpuid":          "CPUID",
		"ports":                  "I/O ports",
		"io_flusher":             "PR_SET_IO_FLUSHER",
		"own_cores":              "PR_SCHED_CORE",
		"tagged_addresses":       "tagged addresses",
	} {
		t.Run(habit, func(t *testing.T) {
			r := newSetter(t, habit)
			report, err := mover.Check(t.Context(), r.Mover, task)
			if err != nil || len(report.Obstacles) != 1 || !strings.Contains(report.Obstacles[0].Reason, reason) {
				t.Error("the check gave", report.Obstacles, err)
			}
			if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), reason) {
				t.Error("the move gave", err)
			}
			r.expectKept()
		})
	}
}
