package records

import (
	"errors"
	"os"
	"time"

	"perch.example/perch/internal/net/netns"
)

// A runtime reloads a running container's network by a DEL, and an ADD of the same address. So the DEL of a namespace
// that still has processes leaves its task for a while, and that namespace's next ADD takes it over.

// reloadPatience is that while.
const reloadPatience = 30 * time.Second

// MayReload reports whether the deletion of a detached attachment's task must still wait.
func (m *Machine) MayReload(a netns.Attachment) bool {
	intent, err := os.Stat(m.intentPath(a.Token, a.ID))
	return a.Network != "" && err == nil && time.Since(intent.ModTime()) < reloadPatience && a.Occupied()
}

// AttachAgain is Attach, but a namespace that owned the task until its DEL owns it again.
func (m *Machine) AttachAgain(a netns.Attachment) (netns.Attachment, error) {
	intents, _ := m.Intents() // another's that cannot be read must not stop this one
	for _, old := range intents {
		if old.ID != a.ID || !old.Detached {
			continue
		}
		if same, _ := old.OpenAt(a.Namespace); same != nil {
			a.Allocated = true
			a, err := m.Attach(a)
			if err == nil {
				err = m.ForgetIntent(old)
			}
			return a, errors.Join(err, same.Close())
		}
	}
	return m.Attach(a)
}
