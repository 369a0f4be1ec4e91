package lab

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Crowd confines a process and its children to one core, beside some programs that never sleep.
func (p *Process) Crowd(programs int) (undo func(), err error) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return func() {}, err
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	var hogs []*exec.Cmd
	for range programs {
		hog := exec.Command("/bin/sh", "-c", "while :; do :; done")
		hog.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL}
		if err = errors.Join(err, hog.Start()); err == nil {
			hogs, err = append(hogs, hog), unix.SchedSetaffinity(hog.Process.Pid, &one)
		}
	}
	p.confine(&one)
	return func() {
		for _, hog := range hogs {
			_ = hog.Process.Kill()
			_ = hog.Wait()
		}
		p.confine(&all)
	}, err
}

func (p *Process) confine(to *unix.CPUSet) {
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*") // the pattern is valid
	for _, path := range threads {
		thread, _ := strconv.Atoi(filepath.Base(path))
		if group, err := unix.Getpgid(thread); err == nil && group == p.process.Pid {
			_ = unix.SchedSetaffinity(thread, to) // it may just have ended
		}
	}
}
