package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/supervisor"
	"perch.example/perch/mover"
)

const maxStopTimeout = 24 * time.Hour

// stoppingFlags are how `perch run` is told of cold moves, and of the greatest stall of live ones.
func stoppingFlags(cmd *cobra.Command, s *supervisor.Stopping) {
	s.Signal, s.Timeout = unix.SIGTERM, supervisor.StopGrace
	flags := cmd.Flags()
	flags.Func("cold", "the `policy` on being stopped and started afresh elsewhere: allow or forbid (default: only if a drain or move asks)", func(text string) error {
		if s.Policy = mover.ColdPolicy(text); s.Policy != mover.AllowCold && s.Policy != mover.ForbidCold {
			return errors.New("want allow or forbid")
		}
		return nil
	})
	maxStallFlag(cmd, &s.MaxStall, "the longest `duration` for which any live move may freeze the program, or none")
	flags.Func("stop-signal", "the `signal` that stops the program for a cold move (default TERM)", func(text string) error {
		if s.Signal = unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(text), "SIG")); s.Signal == 0 {
			return errors.New("want a signal's name, such as INT")
		}
		return nil
	})
	flags.Func("stop-timeout", "the `duration` that it then has before it is killed (default 10s)", func(text string) (err error) {
		if s.Timeout, err = time.ParseDuration(text); err != nil || s.Timeout < 0 || s.Timeout > maxStopTimeout {
			return errors.New("want a duration of up to 24h, such as 30s")
		}
		return nil
	})
}
