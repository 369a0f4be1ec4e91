package containers

import (
	"context"
	"flag"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
)

var (
	soakMoves = flag.Int("soak", 0, "how many moves TestSoak makes under each runtime")
	soakSeed  = flag.Uint64("soak-seed", 1, "what chooses its faults")
)

// killWaitingStandIn spares one that has a container, since killing that is killing the container.
func (m *machine) killWaitingStandIn() (killed bool) {
	for _, p := range m.processes(standInWords) {
		args, _ := p.CmdLine()
		_ = syscall.Kill(p.PID, syscall.SIGSTOP)
		m.eventually("the stand-in has stopped", func() bool {
			stat, err := p.Stat()
			return err != nil || stat.State == "T" || stat.State == "Z"
		})
		signal := syscall.SIGCONT
		if len(args) == 3 && must(filepath.Glob(m.inside(args[2]+"/pid"))) == nil {
			signal, killed = syscall.SIGKILL, true
		}
		_ = syscall.Kill(p.PID, signal)
	}
	return killed
}

// killWrappers ends the calls that a runtime is making.
func (m *machine) killWrappers() (killed bool) {
	for _, p := range m.processes("perch-runc") {
		if args, _ := p.CmdLine(); len(args) > 1 && filepath.Base(args[0]) == "perch-runc" && args[1] != "stand-in" {
			killed = syscall.Kill(p.PID, syscall.SIGKILL) == nil || killed
		}
	}
	return killed
}

func (m *machine) killRuntime() (killed bool) {
	if m.daemon {
		defer m.startContainerd()
		return m.kill(containerdWords)
	}
	for _, p := range m.processes("podman") {
		if name, _ := p.Comm(); name == "podman" {
			killed = syscall.Kill(p.PID, syscall.SIGKILL) == nil || killed
		}
	}
	return killed
}

// A client counts without pause, in the container's memory, root, volume and /dev/shm. Something is killed in every third move.
func TestSoak(t *testing.T) {
	moves := max(*soakMoves, 2) // with no faults unless it is asked for
	faults := map[string]func(*machine) bool{
		"agent":    func(m *machine) bool { m.restartAgent(); return true },
		"stand-in": (*machine).killWaitingStandIn, "wrapper": (*machine).killWrappers, "runtime": (*machine).killRuntime,
		"supervisor": func(m *machine) bool { return m.kill("perch supervise") },
	}
	names := slices.Sorted(maps.Keys(faults))
	t.Parallel()
	for _, runtime := range []string{"podman", "containerd"} {
		t.Run(runtime, func(t *testing.T) {
			s, id := runtimes[runtime](t)
			sh, random := s.dial(id, 7), rand.New(rand.NewPCG(*soakSeed, 0))
			var counting sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			counting.Go(func() {
				defer stop()
				for wait.For(ctx, 50*time.Millisecond) {
					sh.tally()
				}
			})
			defer counting.Wait()
			defer stop()

			at, tries, killed := s.a, 0, map[string]int{}
			for moved, failed := 0, 0; moved < moves && ctx.Err() == nil; tries++ {
				var err error
				ended := make(chan struct{})
				go func() {
					defer close(ended)
					err = s.moveFirmly(id, s.other(at))
				}()
				if name, victim := names[random.IntN(len(names))], []*machine{s.a, s.b}[random.IntN(2)]; *soakMoves > 0 && random.IntN(3) == 0 {
					if strikeOnce(ended, time.Duration(random.Int64N(int64(time.Second))), func() bool { return faults[name](victim) }) {
						killed[name]++
						t.Log("try", tries, "killed", name, "on", victim.name)
					}
				}
				<-ended
				s.eventually("the move has ended", func() bool { return s.task(id).State != client.TaskMoving })
				switch task := s.task(id); {
				case task.State != client.TaskRunning:
					t.Fatalf("after try %d the task is %s: %v", tries, task.State, err)
				case task.Host != at.name:
					at, moved, failed = s.other(at), moved+1, 0
				case failed == 20:
					t.Fatal("the task no longer moves:", err)
				default:
					failed++
					t.Log("try", tries, err)
				}
			}
			stop()
			counting.Wait()
			sh.tally()
			s.equal("its starts", sh.ask("$(cat /data/life)"), "start")
			_, _ = s.a.try("ip", "netns", "delete", "web")
			s.other(at).awaitEmpty()
			t.Logf("%d moves in %d tries, and %d counts; killed: %v", moves, tries, sh.count, killed)
		})
	}
}

// strikeOnce waits, and then strikes until that hits or the move has ended.
func strikeOnce(ended <-chan struct{}, delay time.Duration, strike func() bool) bool {
	for time.Sleep(delay); !strike(); time.Sleep(time.Millisecond) {
		select {
		case <-ended:
			return false
		default:
		}
	}
	return true
}
