package netns

import (
	"context"
	"errors"
	"os"
	"time"

	"perch.example/perch/cluster"
)

// A runtime reloads a running container's network by a DEL, and an ADD of the same address. So the DEL of a namespace
// that still has processes leaves its task for a while, and that namespace's next ADD takes it over.

// reloadPatience is that while.
const reloadPatience = 30 * time.Second

// Disconnect is Detach for a runtime's DEL.
func (m *Machine) Disconnect(ctx context.Context, keys *cluster.Cluster, a Attachment) error {
	now, err := m.Find(a.ID)
	if err != nil || now.Token != a.Token || !now.Allocated || !now.occupied() {
		return m.Detach(ctx, keys, a)
	}
	if _, err := m.deleteLater(now); err != nil {
		return err
	}
	return m.Remove(now)
}

// MayReload reports whether the deletion of a detached attachment's task must still wait.
func (m *Machine) MayReload(a Attachment) bool {
	intent, err := os.Stat(m.intentPath(a.Token, a.ID))
	return a.Network != "" && err == nil && time.Since(intent.ModTime()) < reloadPatience && a.occupied()
}

// attachAgain is Attach, but a namespace that owned the task until its DEL owns it again.
func (m *Machine) attachAgain(a Attachment) (Attachment, error) {
	intents, _ := m.Intents() // another's that cannot be read must not stop this one
	for _, old := range intents {
		if old.ID != a.ID || !old.Detached {
			continue
		}
		if same, _ := old.openAt(a.Namespace); same != nil {
			a.Allocated = true
			a, err := m.Attach(a)
			if err == nil {
				err = m.forgetIntent(old)
			}
			return a, errors.Join(err, same.Close())
		}
	}
	return m.Attach(a)
}

// occupied reports whether a process is seen to live in the namespace.
func (a Attachment) occupied() bool {
	namespace, _ := a.OpenNamespace()
	if namespace == nil {
		return false
	}
	defer func() { _ = namespace.Close() }()
	found, _ := residents(namespace).signal(0)
	return found
}
