// Package api has the PodMove resource, and the annotations that Perch reads and writes on pods.
package api

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"

	"perch.example/perch/internal/runtime/pod"
)

const (
	// PolicyKey is the annotation with a pod's Policy.
	PolicyKey = "perch.example/move"
	// MaxStallKey is the annotation with the longest that a move may freeze a pod.
	MaxStallKey = "perch.example/max-stall"
	// MovingKey marks both pods of a move. They have one address, so an admission policy keeps either from reporting it
	// as unready, which would take it out of its Services.
	MovingKey = pod.MovingKey
	// FromKey names the node that a pod last left, and that its affinity therefore rules out.
	FromKey = "perch.example/moved-from"
	// NodeKey is the label by which that affinity names a node.
	NodeKey = "perch.example/node"
	// NameKey has the name that a pod between two hops will get back.
	NameKey = "perch.example/name"
	// RunsAsKey names that pod, on a record that has its name meanwhile. An admission policy refuses to delete such a
	// record by name, which would not end the pod.
	RunsAsKey = "perch.example/runs-as"
)

// RuntimeClass is the one that the manifest creates, which calls perch-runc.
const RuntimeClass = "perch"

// A Policy says what an eviction does to a pod.
type Policy string

// The policies.
const (
	Always Policy = "always" // it moves, or stays where it is
	Prefer Policy = "prefer" // it moves, or else is evicted
	Never  Policy = "never"  // it is evicted
)

// Valid reports whether p is one of those.
func (p Policy) Valid() bool { return p == Always || p == Prefer || p == Never }

// A PodMove is all the state of one pod's move. An eviction creates it, under the pod's name.
type PodMove struct {
	metav1.TypeMeta   `json:",inline"`
	metav1.ObjectMeta `json:"metadata,omitzero"`

	Spec   Spec   `json:"spec"`
	Status Status `json:"status,omitzero"`
}

// Spec never changes.
type Spec struct {
	// UID is that of the pod.
	UID types.UID `json:"uid"`
}

// A Phase is saved before its work begins, and that work can be repeated.
type Phase string

// The phases. A new move has none.
const (
	Placing    Phase = "Placing"    // the twin is scheduled, and starts
	Moving     Phase = "Moving"     // Perch carries the task into it
	Releasing  Phase = "Releasing"  // the old pod loses its owner and labels
	Adopting   Phase = "Adopting"   // the twin gets that owner, and the old pod is deleted
	Undoing    Phase = "Undoing"    // the twin is deleted, and the pod runs on
	Lost       Phase = "Lost"       // the task was lost, and both pods stay while either has its checkpoint
	Abandoning Phase = "Abandoning" // someone deleted the pod, or nothing of it is left to keep, so both go
	Succeeded  Phase = "Succeeded"
	Failed     Phase = "Failed"
)

// A Place is a pod on its node.
type Place struct {
	Name string    `json:"name,omitempty"`
	UID  types.UID `json:"uid,omitempty"`
	Node string    `json:"node,omitempty"`
}

// A Hold keeps a pod's owner from replacing it. An admission policy refuses new pods with the name, or with that owner.
type Hold struct {
	Name  string    `json:"name,omitempty"`
	Owner types.UID `json:"owner,omitempty"`
}

// Status is the controller's.
type Status struct {
	Phase Phase       `json:"phase,omitempty"`
	Since metav1.Time `json:"since,omitzero"`
	// Message says what the move waits for, or why it or its last try failed.
	Message string `json:"message,omitempty"`

	Address string `json:"address,omitempty"`
	From    Place  `json:"from,omitzero"`
	To      Place  `json:"to,omitzero"`
	// RequestID is the last under which the store was asked to move the task.
	RequestID string `json:"requestID,omitempty"`
	// FailedNodes are those on which the move's earlier twins have failed.
	FailedNodes []string `json:"failedNodes,omitempty"`
	// MaxStall is the limit as the move began. It stays, since a repeated request must be the same.
	MaxStall metav1.Duration `json:"maxStall,omitzero"`
	// Frozen is the longest that the pod has been frozen, in any try or hop.
	Frozen metav1.Duration `json:"frozen,omitzero"`
	// Tries is how many more twins may be made.
	Tries int `json:"tries,omitempty"`

	// KeepsName says that the pod moves twice, since its name is free only once it has left its first record.
	KeepsName bool `json:"keepsName,omitempty"`
	Hold      Hold `json:"hold,omitzero"`
	// Owners and Finalizers are the pod's, while no record has them.
	Owners     []metav1.OwnerReference `json:"owners,omitempty"`
	Finalizers []string                `json:"finalizers,omitempty"`
}

// Ended reports whether nothing more will happen.
func (m *PodMove) Ended() bool { return m.Status.Phase == Succeeded || m.Status.Phase == Failed }

// Between reports whether the pod has made the first of two hops.
func (m *PodMove) Between() bool { return m.Status.From.UID != "" && m.Status.From.UID != m.Spec.UID }

// DeepCopy returns a copy that shares nothing.
func (m *PodMove) DeepCopy() *PodMove {
	c := *m
	m.DeepCopyInto(&c.ObjectMeta)
	c.Status.FailedNodes = slices.Clone(m.Status.FailedNodes)
	c.Status.Finalizers, c.Status.Owners = slices.Clone(m.Status.Finalizers), nil
	for _, o := range m.Status.Owners {
		c.Status.Owners = append(c.Status.Owners, *o.DeepCopy())
	}
	return &c
}

// DeepCopyObject implements runtime.Object.
func (m *PodMove) DeepCopyObject() runtime.Object { return m.DeepCopy() }

// A PodMoveList is what the API lists them in.
type PodMoveList struct {
	metav1.TypeMeta `json:",inline"`
	metav1.ListMeta `json:"metadata,omitzero"`

	Items []PodMove `json:"items"`
}

// DeepCopyObject implements runtime.Object.
func (l *PodMoveList) DeepCopyObject() runtime.Object {
	c := &PodMoveList{TypeMeta: l.TypeMeta, ListMeta: *l.DeepCopy()}
	for _, m := range l.Items {
		c.Items = append(c.Items, *m.DeepCopy())
	}
	return c
}

// Kind is a PodMove's.
var Kind = schema.GroupVersionKind{Group: "perch.example", Version: "v1alpha1", Kind: "PodMove"}

// AddToScheme registers it.
func AddToScheme(s *runtime.Scheme) {
	s.AddKnownTypes(Kind.GroupVersion(), &PodMove{}, &PodMoveList{})
	metav1.AddToGroupVersion(s, Kind.GroupVersion())
}
