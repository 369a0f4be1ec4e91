package precopy

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A page that its program has given back with MADV_FREE is lazily freed: it keeps its contents until the kernel needs room, unless
// the program writes it again first. A copy of it would be ordinary memory, which counts against the task's limit for good.
//
// No interface shows whether such a page has been written again, since only the dirty bit of its page table says so. So the mover
// never leaves one out by itself. It has the kernel reclaim them, as that may at any time, and the kernel keeps those that are
// in use. See journal/bugs/move-makes-lazily-freed-memory-permanent.md.

// lazilyFreed returns how many bytes each process has of such pages. The kernel walks all their pages for it.
func lazilyFreed(all []sized) (each []sized) {
	each = append(each, all...)
	inParallel(each, func(p *sized) {
		text, _ := os.ReadFile(procPath(p.PID, "smaps_rollup")) // A process that has ended has none.
		p.bytes = sizeIn(text, "LazyFree")
	})
	return each
}

// sharedLazilyFreed returns the bytes of a process's that no reclaim would take. They are clean, unlike its other anonymous pages.
func sharedLazilyFreed(pid int) (total uint64) {
	text, _ := os.ReadFile(procPath(pid, "smaps")) // A process that has ended has none.
	for area := range bytes.SplitSeq(text, []byte("\nVmFlags:")) {
		total += min(sizeIn(area, "LazyFree"), sizeIn(area, "Shared_Clean"))
	}
	return total
}

// reclaimLazilyFreed has the kernel take a process's. That leaves the pages which it shares since a fork. It has no error, since
// its caller measures what is left.
func reclaimLazilyFreed(pid int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer func() { _ = unix.Close(process) }()
	file, err := os.Open(procPath(pid, "pagemap"))
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	table := pagemap{file}
	var blocks []Span
	for _, a := range areasWithLazilyFreed(pid) {
		data, err := table.copied(a)
		if err != nil { // Before Linux 6.7 nothing lists the pages.
			data = set{a}
		}
		for _, s := range data.bridged(huge / 8) {
			for block := range s.cut(huge) {
				blocks = append(blocks, block)
			}
		}
	}
	inParallel(blocks, func(block *Span) { pageOut(process, table.onceFreed(*block)) })
}

func areasWithLazilyFreed(pid int) (all []Span) {
	file, err := os.Open(procPath(pid, "smaps"))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	var heading string
	for lines := bufio.NewScanner(file); lines.Scan(); {
		key, value, _ := bytes.Cut(lines.Bytes(), []byte(" "))
		if !bytes.HasSuffix(key, []byte(":")) {
			heading = string(key)
		}
		if string(key) != "LazyFree:" || strings.TrimSpace(string(value)) == "0 kB" {
			continue
		}
		var a Span
		if _, err := fmt.Sscanf(heading, "%x-%x", &a.Start, &a.End); err == nil {
			all = append(all, a)
		}
	}
	return all
}

// onceFreed returns the pages of a span that have been lazily freed, and may have been written since.
func (m pagemap) onceFreed(s Span) (pages set) {
	const anonymous, swapBacked = 1 << 12, 1 << 14 // These are KPF_ANON and KPF_SWAPBACKED.
	file, err := os.Open("/proc/kpageflags")
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	frames, _ := m.frames(s)
	flags := make([]uint64, len(frames))
	for start, end := 0, 1; start < len(frames); start, end = end, end+1 {
		if frames[start] == 0 || frames[start]&inSwap != 0 {
			continue
		}
		for end < len(frames) && frames[end] == frames[end-1]+1 {
			end++
		}
		_, _ = file.ReadAt(bytesOf(flags[start:end]), int64(frames[start])*8) // Pages without flags are left alone.
	}
	for i, f := range flags {
		if at := s.Start + uint64(i)*page; f&(anonymous|swapBacked) == anonymous {
			pages.add(Span{at, at + page})
		}
	}
	return pages
}

// pageOut takes the spans of one huge page at most. A page that has been written again becomes an ordinary one, and stays in RAM.
func pageOut(pidfd int, spans set) {
	vectors := make([][2]uint64, len(spans))
	for i, s := range spans {
		vectors[i] = [2]uint64{s.Start, s.Size()}
	}
	if len(vectors) > 0 {
		_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)), unix.MADV_PAGEOUT, 0, 0)
	}
}
