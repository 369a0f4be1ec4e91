package wire

// NamespaceKind is the kind that orders give to a task which is a network namespace.
const NamespaceKind = "netns"

// Tasks of these kinds are pinned: they never move, and end with their host's incarnation. Users name their own
// kinds, and logs that have a plain "gateway" must replay as they first ran, so these names are under the module's domain.
const (
	MachineKind = "perch.example/machine" // a machine's own address
	GatewayKind = "perch.example/gateway" // the way to and from an outside network
)

// A task of ProgramKind stands for a program that dials or listens. Its argument is ProgramToken and a secret of that
// program's, so nobody else can start it. It has ListenerOwner or DialerOwner, which are no container's.
const (
	ProgramKind   = "program"
	ProgramToken  = "token:"
	ListenerOwner = 1
	DialerOwner   = 2
)

// MostPinned returns how many tasks of a pinned kind one host may have, or 0 for any other kind.
func MostPinned(kind string) int {
	switch kind {
	case MachineKind:
		return 1
	case GatewayKind:
		return 8
	}
	return 0
}
