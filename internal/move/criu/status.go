package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// status is what /proc says of a process.
type status struct {
	name            string
	ended, stopped  bool
	headless        bool // its first thread has ended, and others have not
	tracer, parent  int
	caught, ignored uint64 // a bit for each signal that has a handler, or is ignored
	pending         uint64 // and for each that waits for any of its threads
	ownPending      uint64 // or for this one
	resident        uint64 // bytes of private memory, and of swap
	pageTables      uint64 // in bytes
	threads         int
	ownID           int // in its own PID namespace, which a restore keeps
}

func (s status) awaits(signal unix.Signal) bool { return hasSignal(s.pending, signal) }

// gone reports whether a call failed because its process, thread or descriptor no longer exists.
func gone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

func readStatus(pid int) (s status, err error) {
	text, err := readProc(fmt.Sprintf("/proc/%d/status", pid))
	if gone(err) {
		return status{ended: true}, nil
	} else if err != nil {
		return s, err
	}
	for line := range strings.Lines(string(text)) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), ":\t"); key {
		case "Name":
			s.name = value
		case "State":
			s.ended, s.stopped = strings.HasPrefix(value, "Z") || strings.HasPrefix(value, "X"), strings.HasPrefix(value, "T")
		case "PPid":
			s.parent, err = strconv.Atoi(value)
		case "TracerPid":
			s.tracer, err = strconv.Atoi(value)
		case "NSpid":
			s.ownID, err = strconv.Atoi(value[strings.LastIndexByte(value, '\t')+1:])
		case "RssAnon", "VmSwap":
			var kilobytes uint64
			_, err = fmt.Sscan(value, &kilobytes)
			s.resident += kilobytes << 10
		case "VmPTE":
			_, err = fmt.Sscan(value, &s.pageTables)
			s.pageTables <<= 10
		case "Threads":
			s.threads, err = strconv.Atoi(value)
			s.ended, s.headless = s.ended && (value == "0" || value == "1"), s.ended && value != "0" && value != "1"
		case "SigPnd":
			s.ownPending, err = strconv.ParseUint(value, 16, 64)
		case "ShdPnd":
			s.pending, err = strconv.ParseUint(value, 16, 64)
		case "SigIgn":
			s.ignored, err = strconv.ParseUint(value, 16, 64)
		case "SigCgt":
			s.caught, err = strconv.ParseUint(value, 16, 64)
			return s, err
		}
		if err != nil {
			return s, err
		}
	}
	return s, fmt.Errorf("cannot read the status of process %d", pid)
}

func childrenOf(pid int) ([]int, error) {
	threads, err := threadsOf(pid)
	if err != nil {
		return nil, err
	}
	return spread(threads, func(share []int) (children []int, err error) {
		for _, tid := range share {
			text, err := readProc(fmt.Sprintf("/proc/%d/task/%d/children", pid, tid))
			if err != nil && !gone(err) {
				return nil, err
			}
			for field := range strings.FieldsSeq(string(text)) {
				child, err := strconv.Atoi(field)
				if err != nil {
					return nil, err
				}
				children = append(children, child)
			}
		}
		return children, nil
	})
}

// tree lists a process and all below it, with children before their parents.
func tree(pid int) (all []int, err error) {
	children, err := childrenOf(pid)
	for _, child := range children {
		below, err := tree(child)
		if err != nil {
			return nil, err
		}
		all = append(all, below...)
	}
	return append(all, pid), err
}

// readProc reads a file of /proc, in half the calls that package os makes.
func readProc(path string) ([]byte, error) {
	return readProcAt(unix.AT_FDCWD, path, make([]byte, 0, 2<<10))
}

func readProcAt(dir int, name string, text []byte) ([]byte, error) {
	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	defer func() { _ = unix.Close(fd) }()
	for {
		text = slices.Grow(text, 1)
		n, err := unix.Read(fd, text[len(text):cap(text)])
		if n <= 0 {
			return text, os.NewSyscallError("read", err)
		}
		text = text[:len(text)+n]
	}
}

// eachProcess visits the live processes of a tree.
func eachProcess(root int, visit func(pid int, s status) error) error {
	all, err := tree(root)
	for _, pid := range all {
		s, err := readStatus(pid)
		if err == nil && !s.ended {
			err = visit(pid, s)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// listNumbers lists the numbers in a directory of /proc. It finds none if its process has gone.
func listNumbers(dir string) (all []int, err error) {
	file, err := os.Open(dir)
	var names []string
	if err == nil {
		names, err = file.Readdirnames(0)
		_ = file.Close()
	}
	if gone(err) {
		return nil, nil
	}
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			all = append(all, number)
		}
	}
	return all, err
}

func threadsOf(pid int) ([]int, error) { return listNumbers(fmt.Sprintf("/proc/%d/task", pid)) }

type process struct {
	pid int
	status
	descriptors []descriptor // or nil, if they have not been noted
}

// settle notes a tree's processes, for eachProcess to go by.
func (t *Tree) settle() error {
	t.still = nil
	return eachProcess(t.Root, func(pid int, s status) error {
		t.still = append(t.still, process{pid: pid, status: s})
		return nil
	})
}

// settleAs is settle for processes that are known already, with parents first.
func (t *Tree) settleAs(pids []int) error {
	t.still = make([]process, 0, len(pids))
	for _, pid := range slices.Backward(pids) {
		s, err := readStatus(pid)
		if err != nil {
			return err
		}
		t.still = append(t.still, process{pid: pid, status: s})
	}
	return nil
}

func (t Tree) eachProcess(visit func(pid int, s status) error) error {
	if t.still == nil {
		return eachProcess(t.Root, visit)
	}
	for i := range t.still {
		if err := visit(t.still[i].pid, t.still[i].status); err != nil {
			return err
		}
	}
	return nil
}

// ids gives the caller's id for each that a tree's processes have in their own PID namespace, and perhaps its threads.
func (t Tree) ids(threads bool) (map[int]int, error) {
	ids := map[int]int{}
	return ids, t.eachProcess(func(pid int, s status) error {
		if ids[s.ownID] = pid; !threads {
			return nil
		}
		tids, unlisted := threadsOf(pid)
		pairs, err := spread(tids, func(share []int) (pairs [][2]int, err error) {
			for _, tid := range share {
				s, unread := readStatus(tid)
				pairs, err = append(pairs, [2]int{s.ownID, tid}), cmp.Or(err, unread)
			}
			return pairs, err
		})
		for _, pair := range pairs {
			ids[pair[0]] = pair[1]
		}
		return cmp.Or(unlisted, err)
	})
}

// checkNoneStopped fails if job control has stopped part of a tree. Version 1's freezer hides that state from /proc.
func checkNoneStopped(tree Tree) error {
	return eachHidden(tree, func(t, _ hidden.Thread, process status) error {
		if t.Stopped {
			return stoppedInContainer(process)
		}
		return nil
	})
}

func stoppedInContainer(s status) error {
	return fmt.Errorf("process %q is stopped, which in a container cannot be carried", s.name)
}

// checkAllRan is checkNoneStopped for a tree that has its brake on.
func checkAllRan(tree Tree) error {
	return tree.eachProcess(func(_ int, s status) error {
		if s.stopped {
			return stoppedInContainer(s)
		}
		return nil
	})
}

// callOf returns what /proc says of a thread's system call. One that CRIU has just let go is still on its way to a stop.
func callOf(tid int) (string, error) {
	const patience = 10 * time.Second
	for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Microsecond) {
		call, err := readProc(fmt.Sprintf("/proc/%d/syscall", tid))
		if gone(err) {
			return "", nil
		} else if !bytes.HasPrefix(call, []byte("running")) {
			return string(call), err
		}
	}
	return "", fmt.Errorf("thread %d has not stopped", tid)
}

// awaitHead returns a process's status. It fails if its first thread has ended alone, and not as part of an exit or an exec.
func awaitHead(pid int) (status, error) {
	const patience = 2 * time.Second
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if s, err := readStatus(pid); err != nil || !s.headless {
			return s, err
		} else if time.Since(began) > patience {
			return s, fmt.Errorf("the first thread of process %q has ended, and CRIU cannot carry its others", s.name)
		}
	}
}

func checkNoneHeadless(tree Tree) error {
	return tree.eachProcess(func(pid int, _ status) error {
		_, err := awaitHead(pid)
		return err
	})
}
