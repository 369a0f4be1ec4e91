package memory

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/mover"
)

// awaitName waits until testdata/keeper.c has given itself one of some names, and returns that.
func (r *rig) awaitName(names ...string) (name string) {
	r.Helper()
	r.eventually("the program is "+names[0], func() bool {
		if all := r.processes(); len(all) > 0 {
			name = strings.TrimSpace(r.read(all[0], "comm"))
		}
		return slices.Contains(names, name)
	})
	return name
}

func newKeeper(t *testing.T, habit string) *rig {
	r := startRig(t, "keeper", habit)
	if r.awaitName("ready", "lost") == "lost" {
		t.Skip("this machine cannot set that up")
	}
	return r
}

func (r *rig) tryMove(m *move) error { return r.try(m, func(_, _ *instance) {}) }

func (r *rig) expectKept() {
	r.Helper()
	if r.signal(r.processes()[0], syscall.SIGUSR1); r.awaitName("kept", "lost") != "kept" {
		r.Error("the program has lost it")
	}
}

func TestStateIsCarried(t *testing.T) {
	for habit := range strings.FieldsSeq(`mapped_lock workers_lock handling_parent reading_parent bereaved_parent
		odd_signals settings counters edges watch_numbers attributes sockets connection open_flock closed_flock
		told_parent unused_signal advised_flock overruns threads_timer narrowed reserved protection_keys tile_permission
		divided_areas new_divided_areas
		chosen_interfaces icmp_errors watch_flags endless_waits blocked_transfers parent_told_late steered_port
		socket_pairs unix_clients threads_stops named_semaphore waiting_client ended_client openers_link unnamed_file idle_terminal
		threads_link shared_code staged_shared_code javas_inherited_child route_watcher idle_ring handler_has_left_vdso
		linked_file linked_and_removed_file unlinkable_file unnamed_of_time_zero replaced_mappings closed_listener
		flock_outlasts_close range_outlasts_close private_flock childs_mapping_keeps_flock random_reads robust_mutex
		failed_children continued_child numa_policies login_keyring
		late_flock familys_late_flock forked_late_flock written_private_flock counted_ticks alarm_beside_timer timers_of_one_signal chosen_mtu`) {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			for _, aborts := range []bool{false, true} {
				if err := r.tryMove(&move{aborts: aborts}); err != nil {
					t.Fatal(err)
				}
			}
			r.expectKept()
		})
	}
}

// These have no aborted move, since the rig's copies share their files.
func TestFilesThatCRIUMakesAnewAreAsTheyWere(t *testing.T) {
	for _, habit := range []string{"ghosts", "socket_attribute"} {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			if err := r.tryMove(new(move)); err != nil {
				t.Fatal(err)
			}
			r.expectKept()
		})
	}
}

func TestWhatAMoveHasReplacedMovesAgain(t *testing.T) {
	for _, habit := range []string{"socket_pairs", "unix_clients", "named_semaphore", "unnamed_file", "idle_terminal", "threads_link", "staged_shared_code", "idle_ring",
		"login_keyring", "relinked_socket", "waiting_reader", "busy_log", "blocked_transfers", "owners", "lone_end", "shared_udp_ports"} {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			if err := errors.Join(r.tryMove(new(move)), r.tryMove(new(move))); err != nil {
				t.Fatal(err)
			}
			r.expectKept()
		})
	}
}

func TestARingThatCannotMoveIsFoundBeforeTheFreeze(t *testing.T) {
	for habit, reason := range map[string]string{"ring_with_worker": "thread in the kernel", "ring_under_limit": "address space"} {
		t.Run(habit, func(t *testing.T) {
			report, err := mover.Check(t.Context(), newKeeper(t, habit).Mover, task)
			if err != nil || len(report.Obstacles) != 1 || !strings.Contains(report.Obstacles[0].Reason, reason) {
				t.Fatal("the check gave", report.Obstacles, err)
			}
		})
	}
}

func TestWhatCannotBeCarriedIsRefusedUnharmed(t *testing.T) {
	for habit, reason := range map[string]string{
		"mapping_keeps_lock": "mapped and closed",
		"terminal":           "pseudo-terminal",
		"raw_packet":         "unread packets",
		"guarded_code":       "guard page",
		"trapped_calls":      "traps its own",
		"trapped_clock":      "RDTSC",
		"segment":            "LDT",
		"threads_directory":  "its own directory",
		"exit_signal":        "SIGCHLD",
		"headless_child":     "first thread",
		"javas_child":        "a JVM has started",
		"busy_ring":          "io_uring",
		"ring_with_eventfd":  "io_uring",
		"asynchronous_poll":  "io_submit",
		"notify":             "F_NOTIFY",
		"disordered_port":    "sockets of its port",
	} {
		t.Run(habit, func(t *testing.T) {
			r := newKeeper(t, habit)
			if err := r.tryMove(new(move)); err == nil || !strings.Contains(err.Error(), reason) {
				t.Fatal("the move gave", err)
			}
			r.expectKept()
		})
	}
}
