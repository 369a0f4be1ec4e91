package machine

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"time"

	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// Hog runs busy loops if this machine has hosts, and returns once they have ended.
func (m *Machine) Hog(h scenario.Hog, _ *None) error {
	return m.with(nil, func(r *run) error {
		if len(r.mine(scenario.Host)) == 0 {
			return nil
		}
		cmd := child(0, "hog", strconv.Itoa(h.Loops), h.For.String())
		// The loops are to be interrupted by the kernel alone, as those of any other program are.
		cmd.Env = append(cmd.Env, "GODEBUG=asyncpreemptoff=1", "GOGC=off")
		if err := startChild(cmd); err != nil {
			return err
		}
		defer context.AfterFunc(r.ctx, func() { _ = cmd.Process.Kill() })()
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("the busy loops: %w", err)
		}
		return nil
	})
}

// hog spins a thread for each loop. They end with the process.
func hog(ctx context.Context, loopsText, spanText string) error {
	loops, loopsErr := strconv.Atoi(loopsText)
	span, spanErr := time.ParseDuration(spanText)
	if err := errors.Join(loopsErr, spanErr); err != nil {
		return err
	}
	if loops < 1 || loops > scenario.MaxLoops {
		return fmt.Errorf("want 1 to %d loops", scenario.MaxLoops)
	}
	runtime.GOMAXPROCS(loops + 1)
	for range loops {
		go func() {
			for { //nolint:staticcheck // spinning is the point
			}
		}()
	}
	wait.For(ctx, span)
	return nil
}
