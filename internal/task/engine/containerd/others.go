package containerd

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/containerd/containerd/v2/client"
	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"

	"perch.example/perch/internal/task/runc"
	"perch.example/perch/internal/task/transit"
	"perch.example/perch/internal/task/wrapper"
)

// This file finds the further containers and the clients that have a stake in a task.

// joiner returns a container whose record names the network namespace at a path, be it running or not.
func joiner(ctx context.Context, c *client.Client, path string, except []transit.Container) (string, error) {
	all, err := c.ContainerService().List(ctx)
	for _, info := range all {
		var config specs.Spec
		if info.Spec == nil || json.Unmarshal(info.Spec.GetValue(), &config) != nil || config.Linux == nil { // so it is not runc's
			continue
		}
		joined := runc.Namespace(&config, specs.NetworkNamespace)
		if joined != nil && sameFile(joined.Path, path) && !slices.ContainsFunc(except, func(c transit.Container) bool { return c.ID == info.ID }) {
			return info.ID, nil
		}
	}
	return "", err
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, other := os.Stat(b)
	return err == nil && other == nil && os.SameFile(first, second)
}

// checkNoneLeft fails if a task has a container that would not move with it.
func checkNoneLeft(ctx context.Context, c *client.Client, n *transit.Note) error {
	first, err := wrapper.Find(n.Containers[0].Ref)
	if err != nil {
		return err
	}
	left, err := joiner(ctx, c, fmt.Sprintf("/proc/%d/ns/net", first.Root()), n.Containers)
	if left != "" {
		return fmt.Errorf("container %s would be left without its task; start it through perch-runc, or delete it", left)
	}
	return err
}

// fleeting returns a container that a `ctr run --rm` waits to delete. Only that process knows of its plan.
func fleeting(n *transit.Note) (string, error) {
	removes := func(arg string) bool { return slices.Contains([]string{"--rm", "-rm", "--rm=true", "-rm=true"}, arg) }
	all, err := procfs.AllProcs()
	for _, p := range all {
		if name, _ := p.Comm(); name != "ctr" || !sameFile(fmt.Sprintf("/proc/%d/root/run", p.PID), "/run") {
			continue
		}
		args, _ := p.CmdLine() // it may have ended
		for _, c := range n.Containers {
			if slices.Contains(args, c.ID) && slices.ContainsFunc(args, removes) {
				return c.ID, nil
			}
		}
	}
	return "", err
}
