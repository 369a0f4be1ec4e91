package containerd

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/containers"
	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// This file finds the further containers and the clients that have a stake in a task.

// joiner returns a container whose record names the network namespace at a path, be it running or not.
func joiner(ctx context.Context, c *client.Client, path string, except []transit.Container) (string, error) {
	all, err := c.ContainerService().List(ctx)
	for _, info := range all {
		joined := networkOf(info)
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
	} else if err != nil {
		return err
	}
	if left, err = founder(ctx, c, n); left != "" {
		return fmt.Errorf("container %s, the task's first, has stopped and would be left behind with its files; delete it", left)
	}
	return err
}

// founder returns the container that the task's namespace was attached for, if that is no longer one of those that run.
// Its record names no namespace. ctr calls it NAMESPACE-ID, and other clients by its id.
func founder(ctx context.Context, c *client.Client, n *transit.Note) (string, error) {
	first, err := c.ContainerService().Get(ctx, n.Containers[0].ID)
	if err != nil {
		return "", err
	}
	ids := []string{strings.TrimPrefix(n.Attached, n.Containers[0].Namespace+"-"), n.Attached}
	if slices.ContainsFunc(n.Containers, func(c transit.Container) bool { return slices.Contains(ids, c.ID) }) {
		return "", nil
	}
	all, err := c.ContainerService().List(ctx)
	for _, info := range all {
		if own := networkOf(info); own != nil && own.Path == "" && slices.Contains(ids, info.ID) && joinedThrough(first, info) {
			return info.ID, nil
		}
	}
	return "", err
}

// joinedThrough reports whether a container can have come by its namespace through another's process. If not, the other
// is a namesake of the founder.
func joinedThrough(later, earlier containers.Container) bool {
	joined := networkOf(later)
	return joined != nil && strings.HasPrefix(joined.Path, "/proc/") && earlier.CreatedAt.Before(later.CreatedAt)
}

// networkOf returns nil for a container that has the machine's network, or is not runc's.
func networkOf(info containers.Container) *specs.LinuxNamespace {
	if info.Spec == nil {
		return nil
	}
	text := info.Spec.GetValue()
	key := sha256.Sum256(text)
	networks.Lock()
	defer networks.Unlock()
	if found, known := networks.bySpec[key]; known {
		return found
	}
	if networks.bySpec == nil || len(networks.bySpec) >= maxNetworks {
		networks.bySpec = map[[sha256.Size]byte]*specs.LinuxNamespace{}
	}
	var config specs.Spec
	if json.Unmarshal(text, &config) == nil && config.Linux != nil {
		networks.bySpec[key] = runc.Namespace(&config, specs.NetworkNamespace)
	}
	return networks.bySpec[key]
}

// networks has networkOf's answers, since each check of each container asks about all the others.
var networks struct {
	sync.Mutex
	bySpec map[[sha256.Size]byte]*specs.LinuxNamespace
}

// maxNetworks is far more than a host's containers.
const maxNetworks = 4096

// awaitedByRemover reports whether a `ctr run --rm` waits to delete a container. However late it hears of an exit, it
// kills and deletes whatever then has the id, so a shelter is not enough.
func awaitedByRemover(info containers.Container) (bool, error) {
	all, err := procfs.AllProcs()
	return slices.ContainsFunc(all, func(p procfs.Proc) bool {
		if name, _ := p.Comm(); name != "ctr" || !sameFile(fmt.Sprintf("/proc/%d/root/run", p.PID), "/run") {
			return false
		}
		args, _ := p.CmdLine() // it may have ended
		return runsAndRemoves(args, info)
	}), err
}

// runsAndRemoves reads `ctr run FLAG... IMAGE ID COMMAND...`.
func runsAndRemoves(args []string, info containers.Container) bool {
	if info.Image == "" {
		return runsBareAndRemoves(args[slices.Index(args, "run")+1:], info.ID)
	}
	at := slices.Index(args, info.Image)
	return at >= 0 && slices.Index(args[at+1:], info.ID) == 0 && slices.ContainsFunc(args[:at], removes)
}

// runsBareAndRemoves reads `FLAG... ROOT ID COMMAND...` with --rootfs, and `FLAG... ID` with --config.
func runsBareAndRemoves(args []string, id string) bool {
	end := 0 // of the flags, but for the last one's value. None takes two.
	for end+1 < len(args) && (strings.HasPrefix(args[end], "-") || strings.HasPrefix(args[end+1], "-")) {
		end++
	}
	flags, rest := args[:end], args[end:]
	switch {
	case !slices.ContainsFunc(flags, removes):
		return false
	case hasFlag(flags, "config", "c"):
		return rest[len(rest)-1] == id
	case !hasFlag(flags, "rootfs"):
		return false
	}
	at := slices.Index(rest[1:], id)
	return at == 0 || at == 1 && !hasFlag(flags[end-1:], "rm", "rootfs") // any other may have taken a value
}

// isOnlooker reports whether a process is a ctr that only shows things, and so deletes nothing however late it hears of an exit.
func isOnlooker(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	args, _ := process.CmdLine() // A process that has ended has none.
	return onlyLooks(args)
}

// onlyLooks reads `ctr FLAG... COMMAND [VERB]`. Each of those flags but --debug takes a value.
func onlyLooks(args []string) bool {
	if len(args) == 0 || filepath.Base(args[0]) != "ctr" {
		return false
	}
	args = args[1:]
	for len(args) > 1 && strings.HasPrefix(args[0], "-") {
		if strings.Contains(args[0], "=") || hasFlag(args[:1], "debug") {
			args = args[1:]
		} else {
			args = args[2:]
		}
	}
	if len(args) > 0 && (args[0] == "events" || args[0] == "event") {
		return true
	}
	return len(args) > 1 && args[0] != "run" && slices.Contains([]string{"list", "ls", "info", "ps", "metrics"}, args[1])
}

func removes(arg string) bool {
	return slices.Contains([]string{"--rm", "-rm", "--rm=true", "-rm=true"}, arg)
}

func hasFlag(args []string, names ...string) bool {
	return slices.ContainsFunc(args, func(arg string) bool {
		flag, _, _ := strings.Cut(arg, "=")
		return strings.HasPrefix(flag, "-") && slices.Contains(names, strings.TrimLeft(flag, "-"))
	})
}
