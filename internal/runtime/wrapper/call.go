package wrapper

import (
	"slices"
	"strings"
)

// valued are those flags of runc that take a value: the global ones, and those of the verbs that the wrapper answers.
var valued = strings.Fields(`root log log-format criu rootless cgroup-manager
	bundle b pid-file console-socket pidfd-socket preserve-fds format
	image-path work-path manage-cgroups-mode empty-ns lsm-profile lsm-mount-context parent-path status-fd page-server
	cwd env e user u additional-gids g process p process-label apparmor cap c cgroup
	resources r blkio-weight cpu-period cpu-quota cpu-burst cpu-share cpu-idle cpu-rt-period cpu-rt-runtime cpuset-cpus cpuset-mems
	memory memory-reservation memory-swap kernel-memory kernel-memory-tcp pids-limit l3-cache-schema mem-bw-schema`)

// A call is a command line of runc's.
type call struct {
	args     []string
	verb     string
	verbAt   int
	flags    map[string]string // "true" for one with no value
	operands []string          // a container's id comes first
}

func parse(args []string) call {
	c := call{args: args, flags: map[string]string{}}
	for i := 0; i < len(args); i++ {
		name, value, joined := strings.Cut(strings.TrimLeft(args[i], "-"), "=")
		switch {
		case args[i] == "--":
			c.operands = append(c.operands, args[i+1:]...)
			return c
		case c.verb == "exec" && len(c.operands) > 0: // the rest is a command
			return c
		case !strings.HasPrefix(args[i], "-") && c.verb == "":
			c.verb, c.verbAt = args[i], i
		case !strings.HasPrefix(args[i], "-"):
			c.operands = append(c.operands, args[i])
		case joined:
			c.flags[name] = value
		case i+1 < len(args) && (slices.Contains(valued, name) || c.verb == "ps" && name == "f"):
			i++
			c.flags[name] = args[i]
		default:
			c.flags[name] = "true"
		}
	}
	return c
}

func (c call) operand(i int) string {
	if i < len(c.operands) {
		return c.operands[i]
	}
	return ""
}
