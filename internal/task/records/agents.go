package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/agentsock"
)

// AgentDir returns the directory of one of the machine's agents.
func (m *Machine) AgentDir(agent addr.Locator) string { return m.path("agents", agent.String()) }

// Has reports whether an agent belongs to this machine, even if it is not running now.
func (m *Machine) Has(agent addr.Locator) (bool, error) {
	_, err := os.Stat(m.AgentDir(agent))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Agents returns the machine's agents, whether they run or not.
func (m *Machine) Agents() (agents []addr.Locator, err error) {
	entries, err := os.ReadDir(m.path("agents"))
	for _, e := range entries {
		if agent, err := addr.ParseLocator(e.Name()); err == nil {
			agents = append(agents, agent)
		}
	}
	return agents, err
}

// Runs reports whether an agent is running on this machine. One that has only left its directory may have passed its
// address on to another machine.
func (m *Machine) Runs(agent addr.Locator) (bool, error) { return agentsock.Listens(m.AgentDir(agent)) }

// Call asks one of the machine's agents.
func (m *Machine) Call(agent addr.Locator, request agentsock.Request) (agentsock.Reply, error) {
	reply, err := agentsock.Call(m.AgentDir(agent), request)
	if err != nil {
		err = fmt.Errorf("agent %v: %w", agent, err)
	}
	return reply, err
}

// Serve answers an agent's calls. The caller must have bound its locator, which keeps a second such agent out.
func (m *Machine) Serve(agent addr.Locator, handle func(agentsock.Request) agentsock.Reply) (*agentsock.Server, error) {
	return agentsock.Serve(m.AgentDir(agent), handle)
}
