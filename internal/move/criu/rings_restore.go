package criu

import (
	"errors"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/part/rings"
)

// remakeRings gives restored processes those that they lack.
func remakeRings(ids map[int]int, all []ring) error {
	byProcess := map[int][]ring{}
	for _, r := range all {
		pid := ids[r.Process]
		if err := trace.Visit(pid, r.open); err != nil {
			return err
		} else if err := borrow(pid, r.FD, r.fill); err != nil {
			return err
		}
		byProcess[pid] = append(byProcess[pid], r)
	}
	for pid, own := range byProcess {
		if err := trace.Visit(pid, func(g trace.Guest) error { return mapRings(g, pid, own) }); err != nil {
			return err
		}
	}
	return nil
}

func (r ring) open(g trace.Guest) error {
	setup, fd := rings.Setup{Flags: r.Setup.Flags}, uint64(r.FD)
	made, err := g.CallWith(&setup, unix.SYS_IO_URING_SETUP, uint64(r.Setup.Entries), trace.Data)
	if err == nil && setup != r.Setup {
		return errors.New("this kernel lays it out in another way")
	}
	call := func(number uint64, args ...uint64) {
		if err == nil {
			_, err = g.Call(number, args...)
		}
	}
	if made != fd {
		call(unix.SYS_DUP3, made, fd, unix.O_CLOEXEC)
		call(unix.SYS_CLOSE, made)
	}
	if r.Flags&unix.O_CLOEXEC == 0 {
		call(unix.SYS_FCNTL, fd, unix.F_SETFD, 0)
	}
	call(unix.SYS_FCNTL, fd, unix.F_SETFL, r.Flags)
	return err
}

// mapRings puts their areas where they were. Linux chooses a ring's address itself, so all other room is reserved meanwhile.
func mapRings(g trace.Guest, pid int, all []ring) error {
	for _, r := range all {
		for _, a := range r.Areas {
			if err := reserve(g, a.Span); err != nil {
				return err
			}
		}
	}
	gaps, err := rings.FreeRoom(pid)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		if err := reserve(g, gap); err != nil {
			return err
		}
	}
	for _, r := range all {
		for _, a := range r.Areas {
			if err := unmap(g, a.Span); err != nil {
				return err
			}
			at, err := g.Call(unix.SYS_MMAP, 0, a.Size(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED, uint64(r.FD), a.Offset)
			if err != nil {
				return err
			}
			if at != a.Start {
				return errors.New("its memory would have another address")
			}
		}
	}
	for _, gap := range gaps {
		if err := unmap(g, gap); err != nil {
			return err
		}
	}
	return nil
}

func reserve(g trace.Guest, at precopy.Span) error {
	_, err := g.Call(unix.SYS_MMAP, at.Start, at.Size(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE)
	return err
}

func unmap(g trace.Guest, at precopy.Span) error {
	_, err := g.Call(unix.SYS_MUNMAP, at.Start, at.Size())
	return err
}

func (r ring) fill(fd int) error {
	if err := r.Setup.Count(fd, 0, r.Requests); err != nil {
		return err
	}
	return rings.Fill(fd, r.Areas)
}
