package criu

import (
	"bufio"
	"errors"
	"io"
	"math"
	"os"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/pagemap"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/task/criu/precopy"
)

// fill merges the staged pages of a process that cannot inherit them into its images, from which CRIU copies them.
func (h *heir) fill(images Images, stage *precopy.Stage) error {
	const present = 4
	var head pagemap.PagemapHead
	listPath := images.pageList(h.id)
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
	staged := h.staged
	addStaged := func(below uint64) {
		for ; err == nil && len(staged) > 0 && staged[0].Start < below; staged = staged[1:] {
			var spans []precopy.Span
			spans, err = stage.Drain(staged[0], pages)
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
	return errors.Join(err, pages.Flush(), merged.Close(), os.Rename(merged.Name(), path), os.WriteFile(listPath, list, 0o600))
}
