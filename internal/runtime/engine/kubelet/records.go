package kubelet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// A record has what kubelet worked out as it started a container, and may work out differently for the twin.
type record struct {
	Env      []string          `json:"env"`
	SubPaths map[string]string `json:"subPaths,omitempty"`
	// OtherSubPaths are those of volumes other than emptyDirs. An agent of 0.7 neither sends nor reads them.
	OtherSubPaths map[string]string `json:"otherSubPaths,omitempty"`
	// Versions are by their volumes' names. An agent of 0.6 neither sends nor reads them.
	Versions map[string]version `json:"versions,omitempty"`
}

// ofPod is the key of the record that has the pod's Versions. No container has that name.
const ofPod = ""

// Export implements engine.Engine. It returns the records by their containers' names.
func (Engine) Export(ctx context.Context, n *transit.Note) (any, error) {
	versions, err := exportVersions(ctx, n)
	if err != nil {
		return nil, err
	}
	all := map[string]record{ofPod: {Versions: versions}}
	return all, eachContainer(n, func(c transit.Container, r *wrapper.Record) error {
		env, _, err := pod.Bundle(r.Dir()).Environment()
		ofEmptyDirs, others := splitSubPaths(c.SubPaths)
		all[c.Name] = record{Env: env, SubPaths: ofEmptyDirs, OtherSubPaths: others}
		return err
	})
}

// Import implements engine.Engine. The containers exist already, so it only holds them to the source's records.
func (Engine) Import(_ context.Context, n *transit.Note, records []byte, _ func() error) error {
	var all map[string]record
	if err := json.Unmarshal(records, &all); err != nil {
		return fmt.Errorf("read the pod's records: %w", err)
	}
	if err := plantVersions(pod.Machine, n, all[ofPod].Versions); err != nil {
		return err
	}
	arrival, err := pod.Machine.Expected(n.Attached)
	if arrival == nil {
		return errors.Join(errNoTwin, err)
	}
	return eachContainer(n, func(c transit.Container, r *wrapper.Record) error {
		theirs, sent := all[c.Name]
		if !sent {
			return fmt.Errorf("the source sent no record of container %s; upgrade its agent", c.Name)
		}
		if err := checkSubPaths(c.Name, theirs.SubPaths, c.SubPaths); err != nil {
			return err
		}
		if err := checkSubPaths(c.Name, withoutTwinsOwn(theirs.OtherSubPaths, arrival.SameSubPaths[c.Name]), c.SubPaths); err != nil {
			return err
		}
		return pod.Bundle(r.Dir()).SetEnvironment(theirs.Env)
	})
}

// eachContainer leaves out the pause container, which does not move.
func eachContainer(n *transit.Note, visit func(transit.Container, *wrapper.Record) error) error {
	all, err := wrapper.Records()
	if err != nil {
		return err
	}
	for _, c := range n.Containers {
		at := slices.IndexFunc(all, func(r *wrapper.Record) bool { return r.Ref == c.Ref })
		if c.Pause {
			continue
		} else if at < 0 {
			return fmt.Errorf("container %s has ended", c.Name)
		} else if err := visit(c, all[at]); err != nil {
			return err
		}
	}
	return nil
}
