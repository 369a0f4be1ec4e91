package criu

import (
	"bufio"
	"errors"
	"io"
	"math"
	"os"
	"sync/atomic"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/pagemap"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/move/part/precopy"
)

// fill merges the staged pages of a process that cannot inherit them into its images, from which CRIU copies them.
func (h *heir) fill(images Images, stage *precopy.Stage) error {
	var staged []precopy.Staged
	for _, a := range h.staged {
		if a.Object == 0 {
			staged = append(staged, a.Staged)
		}
	}
	return mergePages(images, images.pageList(h.id), stage, h.memory, staged)
}

// shareAgain tells CRIU which areas show shared memory after all. It returns what they cover of each object, by its number.
func shareAgain(heirs []*heir) map[uint64]precopy.Staged {
	const anonymousShared = 1<<8 | regularArea
	objects := map[uint64]precopy.Staged{}
	for _, h := range heirs {
		for i, a := range h.staged {
			if e := h.entries[i]; a.Object != 0 {
				e.Flags, e.Status, e.Shmid, e.Pgoff = new(*e.Flags&^unix.MAP_TYPE|unix.MAP_SHARED), new(uint32(anonymousShared)), &a.Object, &a.Offset
				objects[a.Object] = precopy.Staged{Span: precopy.Span{End: max(objects[a.Object].End, a.Offset+a.Size())}, At: a.At - a.Offset}
			}
		}
	}
	return objects
}

// addedPages numbers the images of pages that the target makes, beyond any of CRIU's.
var addedPages atomic.Uint32

func fillObject(images Images, stage *precopy.Stage, number uint64, object precopy.Staged) error {
	id, list := 1<<30+addedPages.Add(1), images.objectList(number)
	if err := writeImage(list, magicOf(pageListMagic), &pagemap.PagemapHead{PagesId: &id}); err != nil {
		return err
	}
	if err := os.WriteFile(images.path(pagesName(int(id))), nil, 0o600); err != nil {
		return err
	}
	return mergePages(images, list, stage, nil, []precopy.Staged{object})
}

func mergePages(images Images, listPath string, stage *precopy.Stage, memory *precopy.Memory, staged []precopy.Staged) error {
	const present = 4
	var head pagemap.PagemapHead
	list, dumped, err := readEntries(listPath, &head)
	if err != nil {
		return err
	}
	path, pageSize := images.path(pagesName(int(head.GetPagesId()))), uint64(os.Getpagesize())
	old, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }()
	merged, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	pages, entries := bufio.NewWriterSize(merged, pieceSize), []proto.Message{&head}
	addStaged := func(below uint64) {
		for ; err == nil && len(staged) > 0 && staged[0].Start < below; staged = staged[1:] {
			var spans []precopy.Span
			spans, err = stage.Drain(memory, staged[0], pages)
			for _, s := range spans {
				count := s.Size() / pageSize
				entries = append(entries, &pagemap.PagemapEntry{Vaddr: &s.Start, CompatNrPages: new(uint32(count)), NrPages: &count, Flags: new(uint32(present))})
			}
		}
	}
	for i := 0; i < len(dumped) && err == nil; i++ {
		e := new(pagemap.PagemapEntry)
		err = proto.Unmarshal(dumped[i], e)
		if addStaged(e.GetVaddr()); err == nil && e.GetFlags()&present != 0 {
			_, err = io.CopyN(pages, old, int64(e.GetNrPages()*pageSize))
		}
		entries = append(entries, e)
	}
	addStaged(math.MaxUint64)
	for i := 0; i < len(entries) && err == nil; i++ {
		list, err = encodeImage(list, entries[i])
	}
	if err := errors.Join(err, pages.Flush(), merged.Close()); err != nil {
		return err
	}
	if err := os.Rename(merged.Name(), path); err != nil {
		return err
	}
	return os.WriteFile(listPath, list, 0o600)
}
