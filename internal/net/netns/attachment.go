// Package netns is the kernel's side of a task's network namespace: making and entering one, its TUN device, and the
// processes that live in it. It keeps no record and calls nobody. All of it needs root.
package netns

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"strings"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// Kind is the kind of task that is a network namespace.
const Kind = wire.NamespaceKind

// ErrNotAttached says that a task has no namespace on this machine.
var ErrNotAttached = errors.New("the task has no namespace on this machine")

// An Attachment joins a task to a namespace.
type Attachment struct {
	ID addr.ID `json:"address,omitzero"` // zero in an intent
	// Epoch is that of the copy which has used the namespace, or zero if none has yet.
	Epoch uint32 `json:"epoch"`
	// LeastEpoch is the task's epoch when it was attached, if the store was asked. No older copy may use the namespace.
	LeastEpoch uint32 `json:"leastEpoch,omitempty"`
	// Agent is the one that last ran the task in it, or restored it there.
	Agent     addr.Locator `json:"agent,omitzero"`
	Namespace string       `json:"namespace"` // a path
	Device    string       `json:"device"`
	// Identity finds the device whatever it is renamed to, and tells the namespace from another at the same path.
	Identity Identity `json:"identity,omitzero"`
	// Token is unique to this attachment, and is also the device's alias. A late teardown of an earlier
	// attachment therefore cannot touch this one.
	Token string `json:"token"`
	// Copy is the token of the move's steps that attached the namespace, or that were given it.
	Copy string `json:"copy,omitempty"`
	// Inode is the namespace's. Unlike its cookie it can be read from outside, but a later namespace may get it.
	Inode uint64 `json:"inode,omitempty"`
	// Network and Container are a container runtime's names for it.
	Network   string `json:"network,omitempty"`
	Container string `json:"container,omitempty"`
	// Name is what Allocate names the task. It is not kept, since the store may rename it.
	Name string `json:"-"`
	// Tenant is the one in which Allocate creates the task, and if set, the only one whose task Claim takes. It is not kept either.
	Tenant addr.Tenant `json:"-"`
	// SpreadGroup is the one in which Allocate creates the task. Nor is that.
	SpreadGroup string `json:"-"`
	// Allocated says that the task was created for this attachment, and is deleted with it.
	Allocated bool `json:"allocated,omitempty"`
	// Detached says that it was removed while its task could not be deleted, so that only its intent is left.
	Detached bool `json:"detached,omitempty"`
	// Disposable says that a mover made the namespace and will let go of it, which removes the device for free.
	Disposable bool `json:"disposable,omitempty"`
	// Machine says that the namespace is the machine's own, whose processes and settings are not the task's.
	Machine bool `json:"machine,omitempty"`
	// Sight names the PID namespace of the process that attached it, from which its processes can be seen.
	Sight string `json:"sight,omitempty"`
	// Stuck says that a mover may have left the processes paused.
	Stuck bool `json:"stuck,omitempty"`
	// Ended says why the task's processes have died, if they have.
	Ended string `json:"ended,omitempty"`
}

const tokenPrefix = "perch-"

// TokenVariable is where a mover's step quotes its token, in the environment or the arguments of what attaches for it.
const TokenVariable = "PERCH_TOKEN"

// QuotedToken returns the token of the step that started this process, if that is one of a task's.
func QuotedToken(id addr.ID) string {
	if of, err := addr.ParseID(os.Getenv("PERCH_ADDRESS")); err == nil && of != id {
		return ""
	}
	return os.Getenv(TokenVariable)
}

// NewToken returns one that nothing else has.
func NewToken() string { return tokenPrefix + rand.Text() }

// IsToken reports whether NewToken could have made a text.
func IsToken(text string) bool {
	return strings.HasPrefix(text, tokenPrefix) && len(text) == len(NewToken()) && !strings.Contains(text, "/")
}

// CopyToken returns the token by which movers know the copy in the namespace.
func (a Attachment) CopyToken() string { return cmp.Or(a.Copy, a.Token) }

// Fresh returns the attachment under a new token, as this process makes it.
func (a Attachment) Fresh() Attachment {
	a.Token, a.Sight = NewToken(), sight()
	return a
}

// An Owner is the store's number for the container that a task was created for. It outlasts the records here, which
// end with the machine's boot or the host's incarnation. Its top bits stand for the network.
type Owner uint64

const containerBits = 40

// Owner returns 0 for an attachment that is no container's.
func (a Attachment) Owner() Owner {
	if a.Network == "" {
		return 0
	}
	sum := func(s string) Owner {
		b := sha256.Sum256([]byte(s))
		return Owner(binary.BigEndian.Uint64(b[:]))
	}
	return (sum(a.Network)|1)<<containerBits | sum(a.Container+"/"+a.Device)>>(64-containerBits)
}

// SameNetwork reports whether two containers are on one network.
func (o Owner) SameNetwork(other Owner) bool { return o>>containerBits == other>>containerBits }
