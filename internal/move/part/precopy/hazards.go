package precopy

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// The kernel notes a write to a pinned page when it pins it, and not when the data comes. So a page that was pinned before
// a scan may change unseen after it has been sent. Such a pin lasts from the scan to the sending, so two things run in between.
// findHazards asks whether the process can pin pages at all. If it can, each page is looked at before it is read, and one that
// is pinned is sent again in the next round. The freeze waits until no request is under way. See journal/pinned-pages.md.

var loadFrames = sync.OnceValues(peek.NewFrames)

// pinningSystems are the file systems whose direct I/O pins its pages. Others only take a reference, which does not show.
var pinningSystems = []uint64{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
}

// findHazards reports whether a process may have pinned pages. It fails if its memory, or another's, may change in a way that
// cannot be seen, or if it may be clearing the marks of its writes.
func (k *kernel) findHazards(pid int) (pins bool, err error) {
	threads, err := k.threads.of(pid)
	files, filesErr := k.files.of(pid)
	if err := errors.Join(err, filesErr); err != nil {
		return false, err
	}
	for _, t := range threads {
		if t.pinned != 0 {
			return false, errors.New("has pinned memory")
		}
		const hasPinned = 1 << 27 // MMF_HAS_PINNED stays from the first pin on, even if another's process_vm_writev has made that.
		pins = pins || t.memoryFlags&hasPinned != 0 || t.ring != 0 || t.aio != 0
	}
	for _, f := range files {
		regular, device := f.mode&unix.S_IFMT == unix.S_IFREG, f.mode&unix.S_IFMT == unix.S_IFBLK
		direct := (regular || device) && f.flags&unix.O_DIRECT != 0
		switch {
		case direct && regular && !slices.Contains(pinningSystems, f.system):
			return false, errors.New("has a file open with O_DIRECT, on a file system that does not pin its pages")
		case (regular || device) && (f.system == unix.FUSE_SUPER_MAGIC || f.system == unix.V9FS_MAGIC) && f.flags&unix.O_ACCMODE != unix.O_WRONLY:
			return false, errors.New("reads a file through FUSE or 9P")
		case f.system == unix.PROC_SUPER_MAGIC && string(f.name[:4]) == "mem\x00" && f.flags&unix.O_ACCMODE != unix.O_RDONLY:
			return false, errors.New("writes to memory through /proc")
		case f.system == unix.ANON_INODE_FS_MAGIC && string(f.name[:]) == "[userfau":
			return false, errors.New("has a userfaultfd")
		}
		pins = pins || direct
	}
	if !pins {
		return false, nil
	}
	if _, err := loadFrames(); err != nil {
		return false, fmt.Errorf("may have pinned pages, which this kernel does not show: %w", err)
	}
	return true, nil
}

// checkNoPins is findHazards for a caller that reads no pages.
func (k *kernel) checkNoPins(pid int) error {
	_, err := k.findHazards(pid)
	return err
}

// awaitOutsiders waits for the writes through ptrace or /proc that are under way, which take hold of pages without pins. They
// hold the lock on the list of areas, for which this call waits before it fails.
func (t *tracker) awaitOutsiders() { _ = t.faults.register(Span{annex.End, annex.End + page}) }

// pinned returns the pages of a span that may yet change unseen. It comes after their protection, and before they are read.
func (t *tracker) pinned(s Span) (pages set) {
	if !t.mayPin {
		return nil
	}
	entries := make([]uint64, s.Size()/page)
	if _, err := t.pagemap.ReadAt(bytesOf(entries), int64(s.Start/page*8)); err != nil {
		return set{s}
	}
	const number, ofFile, present = 1<<55 - 1, 1 << 61, 1 << 63
	var frames []uint64
	for i, entry := range entries {
		entries[i] = 0
		if entry&(present|ofFile) == present { // A pinned page cannot be swapped out.
			entries[i], frames = entry&number, append(frames, entry&number)
		}
	}
	kernels, _ := loadFrames() // findHazards has met any failure.
	isPinned, err := kernels.Pinned(frames)
	if err != nil {
		return set{s}
	}
	for i := 0; i < len(entries) && len(isPinned) > 0; i++ {
		if at := s.Start + uint64(i)*page; entries[i] != 0 && isPinned[entries[i]] {
			pages.add(Span{at, at + page})
		}
	}
	return pages
}
