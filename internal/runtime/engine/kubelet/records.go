package kubelet

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// A record has what kubelet worked out as it started a container, and may work out differently for the twin.
type record struct {
	Env      []string          `json:"env"`
	SubPaths map[string]string `json:"subPaths,omitempty"`
}

// Export implements engine.Engine. It returns the records by their containers' names.
func (Engine) Export(_ context.Context, n *transit.Note) (any, error) {
	all := map[string]record{}
	return all, eachContainer(n, func(c transit.Container, r *wrapper.Record) error {
		env, _, err := pod.Bundle(r.Dir()).Environment()
		all[c.Name] = record{env, c.SubPaths}
		return err
	})
}

// Import implements engine.Engine. The containers exist already, so it only holds them to the source's records.
func (Engine) Import(_ context.Context, n *transit.Note, records []byte, _ func() error) error {
	var all map[string]record
	if err := json.Unmarshal(records, &all); err != nil {
		return fmt.Errorf("read the pod's records: %w", err)
	}
	return eachContainer(n, func(c transit.Container, r *wrapper.Record) error {
		theirs, sent := all[c.Name]
		if !sent {
			return checkNoImageVolume(r)
		} else if err := checkSubPaths(c.Name, theirs.SubPaths, c.SubPaths); err != nil {
			return err
		}
		return pod.Bundle(r.Dir()).SetEnvironment(theirs.Env)
	})
}

// checkNoImageVolume is for a source of 0.5, which sends neither records nor those volumes.
func checkNoImageVolume(r *wrapper.Record) error {
	config, err := r.Config()
	if err == nil && slices.ContainsFunc(config.Mounts, func(m specs.Mount) bool { return isImageVolume(r.ID, m) }) {
		return fmt.Errorf("the image of container %s has a VOLUME, which the source would leave behind; upgrade its agent", r.Pod.Name)
	}
	return err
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
