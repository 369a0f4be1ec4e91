package criu

import (
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/wrapper"
)

func TestAPodKeepsItsTwinsLimits(t *testing.T) {
	limited := func(bytes int64) bundle {
		return bundle{Config: &specs.Spec{Linux: &specs.Linux{Resources: &specs.LinuxResources{Memory: &specs.LinuxMemory{Limit: &bytes}}}}}
	}
	const none = -1
	for name, c := range map[string]struct {
		pod            *pod.Member
		source, target int64
		want           uint64
		refused        bool
	}{
		"a container that was updated": {source: 100, target: 400, want: 100},
		"a pod that is to grow":        {pod: new(pod.Member), source: 100, target: 400, want: 400},
		"a pod that is to shrink":      {pod: new(pod.Member), source: 400, target: 100, refused: true},
		"a pod that is to get a limit": {pod: new(pod.Member), source: none, target: 100, refused: true},
		"a pod that has none":          {pod: new(pod.Member), source: none, target: none},
	} {
		m := &member{bundle: limited(c.target), record: &wrapper.Record{Pod: c.pod}}
		if err := m.takeLimits(limited(c.source)); (err != nil) != c.refused || err == nil && m.memoryLimit() != c.want {
			t.Errorf("%s: its limit is %d, with the error %v", name, m.memoryLimit(), err)
		}
	}
}
