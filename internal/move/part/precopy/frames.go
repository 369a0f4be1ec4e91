package precopy

import (
	"maps"
	"slices"
)

// Two processes share a page if their page tables name one physical frame, or one slot of swap. This file reads those names.

// A frameID names the memory behind a page. It is zero if the page is not anonymous memory, or if that is not known.
type frameID uint64

// inSwap marks one that names a slot of swap, or anything else that the kernel keeps in a page table in that form.
const inSwap = 1 << 62

// A window is the addresses whose frames are compared at once. It lies within one huge page.
type window struct {
	Span
	// holders has the indexes of the sets that have pages in it, in order.
	holders []int
}

// windowsOf returns those that cover some sets, in order.
func windowsOf(sets []set) (all []window) {
	byBlock := map[uint64]*window{}
	for i, pages := range sets {
		for _, s := range pages {
			for part := range s.cut(huge) {
				w := byBlock[part.Start/huge]
				if w == nil {
					w = &window{Span: part}
					byBlock[part.Start/huge] = w
				}
				w.Span = Span{min(w.Start, part.Start), max(w.End, part.End)}
				if len(w.holders) == 0 || w.holders[len(w.holders)-1] != i {
					w.holders = append(w.holders, i)
				}
			}
		}
	}
	for _, block := range slices.Sorted(maps.Keys(byBlock)) {
		all = append(all, *byBlock[block])
	}
	return all
}

// frames returns the frame of each page in a span, and how many of those the kernel does not know to be the process's alone.
// All are unknown in a process that has ended, and to a caller that lacks CAP_SYS_ADMIN. Such pages count as unshared.
func (m pagemap) frames(s Span) (frames []frameID, sharable int) {
	const number, exclusive, ofFile = 1<<55 - 1, 1 << 56, 1 << 61
	frames = make([]frameID, s.Size()/page)
	if _, err := m.ReadAt(bytesOf(frames), int64(s.Start/page*8)); err != nil {
		clear(frames)
	}
	for i, entry := range frames {
		if entry&number == 0 || entry&ofFile != 0 {
			frames[i] = 0
			continue
		}
		frames[i] = entry & (number | inSwap)
		if entry&exclusive == 0 {
			sharable++
		}
	}
	return frames, sharable
}

// commonest returns the frame that most of some processes have at one address, and how many have it. A tie goes to
// preferred, which may be zero. It reorders frames.
func commonest(frames []frameID, preferred frameID) (best frameID, most int) {
	slices.Sort(frames)
	for len(frames) > 0 {
		count := 1
		for count < len(frames) && frames[count] == frames[0] {
			count++
		}
		if frames[0] != 0 && (count > most || count == most && frames[0] == preferred) {
			best, most = frames[0], count
		}
		frames = frames[count:]
	}
	return best, most
}

// markers returns those of some pages that have no contents, but only a note that they were protected when they were dropped.
// The kernel leaves such notes in files' areas, and shows them as swapped pages.
func (m pagemap) markers(pages set) (markers set) {
	const typeBits, markerType, protectionMarker = 5, 31, 1
	for _, s := range pages {
		for part := range s.cut(huge) {
			frames, _ := m.frames(part)
			for i, frame := range frames {
				if at := part.Start + uint64(i)*page; frame == inSwap|protectionMarker<<typeBits|markerType {
					markers.add(Span{at, at + page})
				}
			}
		}
	}
	return markers
}
