package netns

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"perch.example/perch/addr"
)

// ErrNoAgent says that no agent on this machine answers.
var ErrNoAgent = errors.New("no agent on this machine takes namespaces; start `perch host` with --namespaces")

// A Host is one of the machine's running agents.
type Host struct {
	Agent addr.Locator
	Reply
}

// ask calls every agent at once, and returns those that answer.
func (m *Machine) ask(request Request) (hosts []Host, err error) {
	agents, err := m.Agents()
	if len(agents) > 1 { // only the kernel can keep two of them from having one device
		_, request.Device = request.Device.Close(), nil
	}
	all := make([]Host, len(agents))
	var calls sync.WaitGroup
	for i, agent := range agents {
		calls.Go(func() {
			reply, _ := m.Call(agent, request) // one that is down reads the records when it starts
			all[i] = Host{agent, reply}
		})
	}
	calls.Wait()
	for _, h := range all {
		if h.Host != "" {
			hosts = append(hosts, h)
		}
	}
	return hosts, err
}

// Hosts returns the machine's running agents, or the one that is named, or ErrNoAgent.
func (m *Machine) Hosts(name string) ([]Host, error) {
	hosts, err := m.ask(Request{Op: OpHello})
	if err != nil {
		return nil, err
	} else if len(hosts) == 0 {
		return nil, fmt.Errorf("%w (looked in %s)", ErrNoAgent, m.dir)
	}
	var names []string
	for _, h := range hosts {
		if names = append(names, h.Host); h.Host == name {
			return []Host{h}, nil
		}
	}
	if name != "" {
		return nil, fmt.Errorf("host %q is not one of those that run on this machine, which are %q", name, names)
	}
	return hosts, nil
}

// connect tells the agents of an attachment, and reports whether one has opened its device. It offers them device,
// unless that is nil, and closes it.
func (m *Machine) connect(a Attachment, device *os.File) (connected bool, err error) {
	defer func() { _ = device.Close() }()
	hosts, err := m.ask(Request{Op: OpConnect, ID: a.ID, Offer: Offer{a.Token, device}})
	for _, h := range hosts {
		if h.Error != "" {
			return false, fmt.Errorf("host %s: %s", h.Host, h.Error)
		}
		connected = connected || h.Attachment != nil && h.Attachment.Token == a.Token
	}
	return connected, err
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

func isToken(text string) bool {
	return strings.HasPrefix(text, tokenPrefix) && len(text) == len(NewToken()) && !strings.Contains(text, "/")
}

// CopyToken returns the token by which movers know the copy in the namespace.
func (a Attachment) CopyToken() string { return cmp.Or(a.Copy, a.Token) }

func (a Attachment) fresh() Attachment {
	a.Token, a.Sight = NewToken(), sight()
	return a
}

// Attach gives a namespace the address of a task that the caller knows to exist. It does not call the store and
// takes the task from nobody: the namespace is cut off unless the task runs on this machine, or until a move brings it.
func (m *Machine) Attach(a Attachment) (Attachment, error) {
	a = a.fresh()
	device, err := m.plug(&a)
	if err != nil {
		return a, err
	}
	if _, err := m.connect(a, device); err != nil {
		return a, errors.Join(err, m.Remove(a))
	}
	if now, err := m.Find(a.ID); err == nil && now.Token == a.Token { // a move may have taken it
		a.Copy = now.Copy
	}
	return a, nil
}

// Remove has the agents close an attachment's device, and then unplugs it. A disposable one's goes with its namespace.
func (m *Machine) Remove(a Attachment) error {
	if fate, err := m.Fate(a); a.Disposable && err == nil && fate != Attached {
		return nil // the agent has done all that
	}
	// If the namespace's path went first, only an agent's descriptor still leads to it, and keeps it alive.
	_, _ = m.ask(Request{Op: OpDetach, ID: a.ID, Offer: Offer{Token: a.Token}}) // a directory that has gone has no agents
	if a.Disposable {
		return m.Forget(a)
	}
	return m.Unplug(a)
}

// Keep aborts the move for which a task is frozen here, if it is not too late.
func (m *Machine) Keep(id addr.ID) error {
	_, err := m.ask(Request{Op: OpKeep, ID: id})
	return err
}

// End records that the processes of the copy with a token have died, and tells the agents that run.
func (m *Machine) End(id addr.ID, token, cause string) error {
	a, err := m.Find(id)
	if err == nil && (a.Token == token || a.Copy == token) {
		if err = m.Update(a, func(a *Attachment) { a.Ended = cause }); err == nil {
			_, err = m.ask(Request{Op: OpConnect, ID: id})
		}
	}
	if errors.Is(err, ErrNotAttached) {
		return nil
	}
	return err
}
