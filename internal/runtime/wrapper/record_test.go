package wrapper

import (
	"errors"
	"testing"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/tests/known"
)

func TestAStandInStaysOutOfTheLimitOnProcesses(t *testing.T) {
	separate := cgroup.Set{{Controllers: []string{"pids"}}, {Controllers: []string{"memory"}}}
	if joined := separate.Without(processLimiter); len(joined) != 1 || joined[0].Controllers[0] != "memory" {
		t.Error("under version 1 it joins", joined)
	}
	var symptom error
	if unified := (cgroup.Set{{}}); len(unified.Without(processLimiter)) > 0 {
		symptom = errors.New("under version 2 it joins the cgroup that has the limit")
	}
	known.Fails(t, "podman-stand-in-takes-seven-of-the-pids-limit", symptom)
}
