// Package pod has what a node knows of Kubernetes pods without asking Kubernetes.
//
// A pod cannot change nodes, so it moves into a twin: a copy of its record that the controller makes, and that kubelet
// starts like any other. The twin's [Arrival] tells the CNI plugin to borrow the pod's address, and perch-runc to start
// stand-ins for its containers.
package pod

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/addr"
)

// A Member is a container's place in a pod.
type Member struct {
	UID     string `json:"uid"`
	Sandbox string `json:"sandbox"`        // the id of the pause container
	Name    string `json:"name,omitempty"` // empty for that container
}

// MemberOf reads the annotations that containerd gives a pod's container. It returns nil for any other.
func MemberOf(config *specs.Spec) *Member {
	value := func(key string) string { return config.Annotations["io.kubernetes.cri."+key] }
	if m := (Member{value("sandbox-uid"), value("sandbox-id"), value("container-name")}); m.UID != "" && m.Sandbox != "" {
		return &m
	}
	return nil
}

// TenantKey is the label with a namespace's tenant, and the annotation with a pod's. An admission policy keeps them equal.
const TenantKey = "perch.example/tenant"

// MovingKey is the annotation that marks both pods of a move.
const MovingKey = "perch.example/moving"

// ArrivalKey is the annotation that has a twin's Arrival, as JSON. An admission policy keeps it to the controller.
const ArrivalKey = "perch.example/arrival"

// An Arrival describes the pod that a twin waits for.
type Arrival struct {
	Task addr.ID `json:"address"`
	// Finished names the init containers that have done their work, and must not do it again.
	Finished []string `json:"finished,omitempty"`
	// Excused has each container's probes and postStart command, which succeed unrun until it has arrived.
	Excused map[string][][]string `json:"excused,omitempty"`
	// Unready names the containers whose readiness probes fail instead, so that kubelet's first pass is a real one.
	Unready []string `json:"unready,omitempty"`
	// SameSubPaths has each container's mounts of parts of projected volumes that must read as the pod's do.
	SameSubPaths map[string][]string `json:"sameSubPaths,omitempty"`
}

// ParseArrival reads an annotation.
func ParseArrival(text string) (*Arrival, error) {
	a := new(Arrival)
	if err := json.Unmarshal([]byte(text), a); err != nil {
		return nil, fmt.Errorf("%s: %w", ArrivalKey, err)
	} else if a.Task == 0 {
		return nil, fmt.Errorf("%s has no address", ArrivalKey)
	}
	return a, nil
}

// expanded matches what kubelet replaces in a probe's command.
var expanded = regexp.MustCompile(`\$\$|\$\([^)]*\)`)

// Excuses reports whether a command is one of a container's excused ones.
func (a *Arrival) Excuses(container string, command []string) bool {
	matches := func(written, run string) bool {
		parts := expanded.Split(written, -1)
		for i, part := range parts {
			parts[i] = regexp.QuoteMeta(part)
		}
		same, _ := regexp.MatchString("(?s)^"+strings.Join(parts, ".*")+"$", run) // quoted text always compiles
		return same
	}
	return slices.ContainsFunc(a.Excused[container], func(written []string) bool { return slices.EqualFunc(written, command, matches) })
}

// Sandboxes is a directory in memory, with one inside it for each sandbox that needs it.
type Sandboxes string

// Machine has the machine's. It has no setting, since a runtime passes none to runc.
const Machine Sandboxes = "/run/perch-runc/sandboxes"

const arrivalName, condemnedName = "arrival", "condemned"

func (s Sandboxes) path(sandbox, name string) string { return filepath.Join(string(s), sandbox, name) }

// Expect makes a sandbox a twin's. None of its containers exists yet.
func (s Sandboxes) Expect(sandbox string, a *Arrival) error {
	text, err := json.Marshal(a)
	return errors.Join(err, os.MkdirAll(s.path(sandbox, ""), 0o700), os.WriteFile(s.path(sandbox, arrivalName), text, 0o600))
}

// Expected returns what a sandbox waits for, or nil.
func (s Sandboxes) Expected(sandbox string) (*Arrival, error) {
	text, err := os.ReadFile(s.path(sandbox, arrivalName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ParseArrival(string(text))
}

// Condemn notes that a twin has been deleted, unless its sandbox has gone already.
func (s Sandboxes) Condemn(sandbox string) error {
	if err := os.WriteFile(s.path(sandbox, condemnedName), nil, 0o600); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CheckWanted fails for such a twin, in which a pod would be killed.
func (s Sandboxes) CheckWanted(sandbox string) error {
	if condemned, err := s.has(sandbox, condemnedName); !condemned || err != nil {
		return err
	}
	return errors.New("its twin was deleted")
}

func (s Sandboxes) has(sandbox, name string) (bool, error) {
	_, err := os.Stat(s.path(sandbox, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

// Arrived makes a sandbox an ordinary one.
func (s Sandboxes) Arrived(sandbox string) error { return os.RemoveAll(s.path(sandbox, arrivalName)) }

// Forget removes what there is of a sandbox that has ended.
func (s Sandboxes) Forget(sandbox string) error {
	if !filepath.IsLocal(sandbox) {
		return nil
	}
	return os.RemoveAll(s.path(sandbox, ""))
}
