package records

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
)

// An agent follows the store to other machines, and the cluster's directory does not. So each leaves a note of the
// replicas for `perch run` and the CNI plugin, which a paused agent cannot keep waiting as it would a call.

func (m *Machine) replicasPath(agent addr.Locator) string {
	return filepath.Join(m.AgentDir(agent), "replicas")
}

// notedReplicas returns none if the note cannot be read. Its agent then writes it again, and the cluster's own list is still tried.
func (m *Machine) notedReplicas(agent addr.Locator) (replicas []addr.Locator) {
	if body, err := readFile(m.replicasPath(agent)); err != nil || json.Unmarshal(body, &replicas) != nil {
		return nil
	}
	return replicas
}

// NoteReplicas brings an agent's note up to date.
func (m *Machine) NoteReplicas(agent addr.Locator, replicas []addr.Locator) error {
	if slices.Equal(m.notedReplicas(agent), replicas) {
		return nil
	}
	body, err := json.Marshal(replicas)
	if err != nil {
		return err
	}
	return writeFile(m.replicasPath(agent), body)
}

// WithReplicas returns a cluster that also has the replicas of which the machine's running agents know.
func (m *Machine) WithReplicas(keys *cluster.Cluster) *cluster.Cluster {
	replicas := slices.Clone(keys.Replicas)
	agents, _ := m.Agents() // whatever needs one reports that
	for _, agent := range agents {
		more := slices.DeleteFunc(m.notedReplicas(agent), func(at addr.Locator) bool { return slices.Contains(replicas, at) })
		if len(more) == 0 {
			continue
		}
		if runs, _ := m.Runs(agent); runs { // or its note may be older than the cluster's list
			replicas = append(replicas, more...)
		}
	}
	return keys.WithReplicas(replicas)
}
