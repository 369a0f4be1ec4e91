package criu

import (
	"fmt"
	"slices"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// Some state is restored by calls that the restored process is made to make, which takes x86-64. Elsewhere its restore would
// fail after the freeze, so this file finds such state in the running task.

// checkFitsArchitecture passes on x86-64.
func checkFitsArchitecture(tree Tree) error {
	if trace.Supported {
		return nil
	}
	return checkNeedsNoCalls(tree)
}

func checkNeedsNoCalls(tree Tree) error {
	view := &hiddenView{tree: tree}
	for _, state := range restoredByCalls {
		count, err := state.count(tree, view)
		if err != nil {
			return err
		}
		if count > 0 {
			return fmt.Errorf("the task has %s, which can be restored only on x86-64", state.what)
		}
	}
	return nil
}

var restoredByCalls = []struct {
	what  string
	count func(Tree, *hiddenView) (int, error)
}{
	{"a lock that a mapping holds", countInProcesses(readMappedLocks)},
	{"a file that is both open and mapped", countInProcesses(readJoinedMappings)},
	{"a System V semaphore to undo", countInProcesses(readUndos)},
	{"a System V segment that has been removed", countInProcesses(readRemovedSegments)},
	{"a named semaphore that it has made", countInProcesses(readOwnSemaphores)},
	{"a child with a lock", countChildrensLocks},
	{"a one-shot epoll watch that has fired", countSpentSets},
	{"a Unix socket that a child or another user than root has made", countOthersSockets},
	{"an eventfd with EFD_SEMAPHORE", func(tree Tree, view *hiddenView) (int, error) {
		all, err := readSemaphores(tree, view)
		return len(all), err
	}},
	{"a file that was made with O_TMPFILE", func(tree Tree, _ *hiddenView) (int, error) {
		all, err := readUnnamed(tree)
		return len(all), err
	}},
}

func countInProcesses[T any](read func(subject) ([]T, error)) func(Tree, *hiddenView) (int, error) {
	return func(tree Tree, view *hiddenView) (count int, _ error) {
		err := tree.eachProcess(func(pid int, _ status) error {
			found, err := read(subject{descriptor{pid: pid}, view, nil})
			count += len(found)
			return err
		})
		return count, err
	}
}

// countChildrensLocks leaves out those of the first process, which CRIU takes again by itself.
func countChildrensLocks(tree Tree, view *hiddenView) (count int, _ error) {
	err := eachDescriptor(tree, func(d descriptor) error {
		if d.pid == tree.Root {
			return nil
		}
		locks, err := readLocks(subject{d, view, nil})
		count += len(locks)
		return err
	})
	return count, err
}

func countSpentSets(tree Tree, _ *hiddenView) (int, error) {
	var found descriptors
	err := eachDescriptor(tree, func(d descriptor) error {
		if d.name != epollName {
			return nil
		}
		return found.addSpent(d)
	})
	return len(found.Spent), err
}

// countOthersSockets counts those that would name another maker, since CRIU makes them as root in the first process.
func countOthersSockets(tree Tree, _ *hiddenView) (count int, _ error) {
	root, err := readStatus(tree.Root)
	if err != nil {
		return 0, err
	}
	err = eachPeer(tree, func(_ descriptor, peer identity) error {
		if peer.Process != 0 && (peer.Process != root.ownID || peer.User != 0) {
			count++
		}
		return nil
	})
	return count, err
}

// readOwnSemaphores returns the mappings that remapSemaphores would replace.
func readOwnSemaphores(s subject) ([]precopy.Mapping, error) {
	mappings, err := s.mappings()
	return slices.DeleteFunc(mappings, func(m precopy.Mapping) bool {
		return !m.Shared || semaphoreName(s.pid, mappingLink(s.pid, m.Span)) == ""
	}), err
}
