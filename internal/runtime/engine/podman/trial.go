package podman

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/wrapper"
)

// An aborted cold move gives a container its tmpfs back. An entry point that runs `mkdir /tmp/work` then fails, and nothing in
// the files foretells that. So such a container is watched as it starts. Its next start has an empty tmpfs, as any restart does.

const (
	// trialLength is how long it is watched. Its network waits for as long, since the move has yet to be undone.
	trialLength = 2 * time.Second
	trialPoll   = 200 * time.Millisecond
)

// restartIfFailing starts again each of some containers that has just been given a used tmpfs, and fails.
func (e Engine) restartIfFailing(ctx context.Context, started []string) error {
	watched := slices.DeleteFunc(slices.Clone(started), func(id string) bool { return !wrapper.HasUsedTmpfs(id) })
	for began := time.Now(); len(watched) > 0 && time.Since(began) < trialLength; {
		if !wait.For(ctx, trialPoll) {
			return context.Cause(ctx)
		}
		found, err := inspect[container](ctx, e, "container", watched...)
		if err != nil {
			return err
		}
		for _, c := range found {
			if !c.hasFailed() {
				continue
			}
			if err := e.do(ctx, "start", c.ID); err != nil {
				return err
			}
			watched = slices.DeleteFunc(watched, func(id string) bool { return id == c.ID })
		}
	}
	return nil
}

// hasFailed is false of a container that has ended well, since its work must not be done again.
func (c container) hasFailed() bool {
	return (c.State.Status == "exited" || c.State.Status == "stopped") && c.State.ExitCode != 0
}
