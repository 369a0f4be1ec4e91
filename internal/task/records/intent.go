package records

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

// An intent is an attachment whose task is being created. Its maker may die before it learns the address, so the
// task has the token as its argument, and the agent that starts it adds the address to the intent's name:
//
//	intended/TOKEN, and then intended/TOKEN-ID
//
// That is one rename, and withdrawing is one removal. Whichever comes second sees to it that the task is deleted.
//
// An attachment that is detached while its task is moving becomes an intent again, since only the move's end shows
// whether the task is still its own to delete.

// allocateLimit is the age at which an intent's maker is taken to have died.
const allocateLimit = time.Minute

func (m *Machine) intentPath(token string, id addr.ID) string {
	if id != 0 {
		token = fmt.Sprintf("%s-%x", token, uint64(id))
	}
	return m.path("intended", token)
}

// Intend records an intent.
func (m *Machine) Intend(a netns.Attachment) error {
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return writeFile(m.intentPath(a.Token, a.ID), body)
}

// Owns reports whether an attachment is still its task's latest on this machine, and the task has not left since.
func (m *Machine) Owns(a netns.Attachment) (bool, error) {
	if now, err := m.Find(a.ID); !errors.Is(err, netns.ErrNotAttached) {
		return err == nil && now.Token == a.Token, err
	}
	_, err := os.Stat(m.intentPath(a.Token, a.ID))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// DeleteLater leaves the deletion of a task to its agent. It reports false if the task has left already.
func (m *Machine) DeleteLater(a netns.Attachment) (owns bool, err error) {
	err = m.locked(a.ID, func() (err error) {
		if owns, err = m.Owns(a); owns {
			a.Detached = true
			return m.Intend(a)
		}
		return err
	})
	return owns, err
}

// AwaitsDeletion reports whether an attachment's owner has ended, and left its task to the agent to delete.
func (m *Machine) AwaitsDeletion(a netns.Attachment) bool {
	intent, err := m.readIntent(filepath.Base(m.intentPath(a.Token, a.ID)))
	return err == nil && intent.Detached
}

// Disown makes sure that no Detach of an attachment, past or future, deletes its task. Its record must have gone.
func (m *Machine) Disown(a netns.Attachment) error {
	return m.locked(a.ID, func() error { return m.ForgetIntent(a) })
}

// CheckSettled fails for a task that must not move without a namespace, since it is about to get one or to be deleted.
func (m *Machine) CheckSettled(id addr.ID) error {
	entries, err := os.ReadDir(m.path("intended"))
	for _, e := range entries {
		if !strings.HasSuffix(e.Name(), fmt.Sprintf("-%x", uint64(id))) {
			continue
		}
		info, err := e.Info()
		a, unread := m.readIntent(e.Name())
		switch err = cmp.Or(err, unread); {
		case errors.Is(err, fs.ErrNotExist):
			return m.CheckSettled(id)
		case err != nil:
			return err
		case a.Detached:
			return errors.New("its namespace has been detached, and it is about to be deleted")
		case time.Since(info.ModTime()) < allocateLimit:
			return errors.New("its namespace is still being attached")
		}
	}
	return err
}

func (m *Machine) readIntent(name string) (a netns.Attachment, err error) {
	body, err := readFile(m.path("intended", name))
	if err != nil {
		return a, err
	}
	return a, json.Unmarshal(body, &a)
}

// Created tells the intent that a new task's argument names, if any, of the task's address. It reports whether the
// intent has been withdrawn, so that nobody else will delete the task.
func (m *Machine) Created(id addr.ID, argument string) (orphan bool, err error) {
	if !netns.IsToken(argument) {
		return false, nil
	}
	if err := os.Rename(m.intentPath(argument, 0), m.intentPath(argument, id)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	// The last process may have got this far, and its maker further.
	if _, err := os.Stat(m.intentPath(argument, id)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if _, err := m.Find(id); !errors.Is(err, netns.ErrNotAttached) {
		return false, err
	}
	return true, nil
}

// Withdraw removes an intent that has no address yet. It returns the address of one that has.
func (m *Machine) Withdraw(token string) (addr.ID, error) {
	if err := removeFile(m.intentPath(token, 0)); err != nil {
		return 0, err
	}
	entries, err := os.ReadDir(m.path("intended"))
	for _, e := range entries {
		if text, ok := strings.CutPrefix(e.Name(), token+"-"); ok {
			id, err := strconv.ParseUint(text, 16, 64)
			return addr.ID(id), err
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // the directory went with its cluster
		return 0, nil
	}
	return 0, err
}

// ForgetIntent removes an intent, if it is there.
func (m *Machine) ForgetIntent(a netns.Attachment) error {
	return removeFile(m.intentPath(a.Token, a.ID))
}

// Intents returns the attachments whose Allocate has not ended, without their addresses, and those that are Detached.
// It returns an error too if any cannot be read.
func (m *Machine) Intents() (all []netns.Attachment, err error) {
	entries, err := os.ReadDir(m.path("intended"))
	for _, e := range entries {
		if filepath.Ext(e.Name()) == unfinished {
			continue
		}
		a, failed := m.readIntent(e.Name())
		if errors.Is(failed, fs.ErrNotExist) { // it has ended, or has been given its address
			return m.Intents()
		}
		if err = errors.Join(err, failed); failed == nil {
			all = append(all, a)
		}
	}
	return all, err
}
