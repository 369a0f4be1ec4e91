package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// TaskSelector names a set of tasks. N is the rack or the count.
type TaskSelector struct {
	Kind TaskKind
	N    int
}

// TaskKind is the form of a TaskSelector, as a file spells it.
type TaskKind string

// The forms of a TaskSelector.
const (
	AnyTask      TaskKind = "any"
	TasksInRack  TaskKind = "rack:N"
	HottestTasks TaskKind = "hottest:N"
)

// NodeSelector names a set of nodes. N is the number or the count.
type NodeSelector struct {
	Kind NodeKind
	N    int
}

// NodeKind is the form of a NodeSelector, as a file spells it.
type NodeKind string

// The forms of a NodeSelector.
const (
	Rack           NodeKind = "rack:N"
	Zone           NodeKind = "zone:N"
	OneHost        NodeKind = "host:N"
	RandomHosts    NodeKind = "hosts:random:N"
	AllHosts       NodeKind = "hosts:all"
	OneRouter      NodeKind = "router:N"
	RandomRouters  NodeKind = "routers:random:N"
	AllRouters     NodeKind = "routers:all"
	StoreLeader    NodeKind = "store:leader"
	StoreFollowers NodeKind = "store:followers:N"
	StoreMajority  NodeKind = "store:majority"
	StoreAll       NodeKind = "store:all"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	Host    Role = "host"
	Router  Role = "router"
	Replica Role = "replica"
	// Tasks is the process of a host's tasks when they use TCP. No selector names it: it shares its host's fate.
	Tasks Role = "tasks"
)

// Node is one host, router or replica. Each role is numbered from 0.
type Node struct {
	Role  Role
	Index int
}

func (n Node) String() string { return fmt.Sprintf("%s %d", n.Role, n.Index) }

func (s TaskSelector) String() string { return spell(s.Kind, s.N) }
func (s NodeSelector) String() string { return spell(s.Kind, s.N) }

// Has reports whether the selector may name nodes of a role.
func (s NodeSelector) Has(role Role) bool { return s.Kind == Zone || s.Role() == role }

// Role returns the role of the selected nodes. A zone has all three.
func (s NodeSelector) Role() Role {
	switch s.Kind {
	case Rack, OneHost, RandomHosts, AllHosts:
		return Host
	case OneRouter, RandomRouters, AllRouters:
		return Router
	default:
		return Replica
	}
}

func spell[K ~string](kind K, n int) string {
	return strings.Replace(string(kind), "N", strconv.Itoa(n), 1)
}

// matchForm finds the form that text spells, and its N.
func matchForm[K ~string](text string, forms ...K) (K, int, error) {
	for _, form := range forms {
		prefix, numbered := strings.CutSuffix(string(form), "N")
		rest, ok := strings.CutPrefix(text, prefix)
		if ok && !numbered && rest == "" {
			return form, 0, nil
		}
		if n, err := strconv.ParseUint(rest, 10, 31); ok && numbered && err == nil {
			return form, int(n), nil
		}
	}
	return "", 0, fmt.Errorf("want one of %s", list(forms))
}

func list[K ~string](words []K) string {
	var parts []string
	for _, w := range words {
		parts = append(parts, string(w))
	}
	return strings.Join(parts, ", ")
}

func parseTaskSelector(text string, f Fleet) (TaskSelector, error) {
	kind, n, err := matchForm(text, AnyTask, TasksInRack, HottestTasks)
	s := TaskSelector{kind, n}
	switch {
	case err != nil:
	case kind == TasksInRack && n >= f.Racks():
		err = fmt.Errorf("racks are numbered 0 to %d", f.Racks()-1)
	case s.size(f) < 1 || s.size(f) > f.Tasks:
		err = fmt.Errorf("selects %d tasks; want 1 to %d", s.size(f), f.Tasks)
	}
	return s, err
}

func (s TaskSelector) size(f Fleet) int {
	switch s.Kind {
	case TasksInRack:
		first, end := f.RackTasks(s.N)
		return end - first
	case HottestTasks:
		return s.N
	default:
		return f.Tasks
	}
}

func parseNodeSelector(text string, f Fleet) (NodeSelector, error) {
	kind, n, err := matchForm(text, Rack, Zone, OneHost, RandomHosts, AllHosts, OneRouter, RandomRouters, AllRouters,
		StoreLeader, StoreFollowers, StoreMajority, StoreAll)
	allowed := map[NodeKind]Range[int]{
		Rack:           {0, f.Racks() - 1},
		Zone:           {0, f.Zones - 1},
		OneHost:        {0, f.Hosts - 1},
		RandomHosts:    {1, f.Hosts},
		OneRouter:      {0, f.Routers - 1},
		RandomRouters:  {1, f.Routers},
		StoreFollowers: {1, f.StoreReplicas - 1},
	}[kind]
	if err == nil && (n < allowed.Min || n > allowed.Max) {
		err = fmt.Errorf("this fleet allows %s with N from %d to %d", kind, allowed.Min, allowed.Max)
	}
	return NodeSelector{kind, n}, err
}
