package precopy

import (
	"cmp"
	"errors"
	"os"
	"slices"
)

// A patch is the written pages of a file's private area, such as a JVM's archive of classes. No fork can bring those into
// an area that CRIU maps. They wait in the annex, and are copied into the restored process.
type patch struct {
	hashed
	data set // as of the last look
}

// annex stands for addresses whose pages a Stage keeps in a file. Its size bounds that.
var annex = Span{Arena.End, Arena.End + 48<<20}

const smallestPatch = 1 << 20

// findPatches brings the tracker's up to date with its areas, and returns the parts of the annex that are now unwanted.
// New ones take their places from free, unless that is nil.
func (t *tracker) findPatches(areas []area, free *Span) (unwanted []Span) {
	old := t.patches
	t.patches = nil
	for _, a := range areas {
		if a.anonymous() || a.flags&(readable|writable|executable|mayBeShared|hugeTLB) != readable|writable || a.Size() < smallestPatch || a.Size() > annex.Size() {
			continue
		}
		data, err := t.pagemap.copied(a.Span)
		i := slices.IndexFunc(old, func(p *patch) bool { return p.runs[0].Span == a.Span })
		switch {
		case err != nil:
		case i >= 0:
			old[i].data = data
			t.patches = append(t.patches, old[i])
			old = slices.Delete(old, i, i+1)
		case free != nil && data.size() >= smallestPatch && a.Size() <= free.Size():
			t.patches = append(t.patches, &patch{newHashed(Staged{a.Span, free.Start}, t.look), data})
			free.Start += a.Size()
		}
	}
	for _, p := range old {
		unwanted = append(unwanted, p.unwanted(nil)...)
	}
	return unwanted
}

// patchable returns the areas in which findPatches may look. A patch gives each process a copy, so a tree that shares much
// has none. CRIU keeps such pages shared.
func (s *Source) patchable(areas []area, all []sized) []area {
	if s.forks.saveMuch(all) {
		return nil
	}
	return areas
}

func (t *tracker) comparePatches() (changes []change) {
	for _, p := range t.patches {
		changes = append(changes, p.compare(p.data))
	}
	return changes
}

func (t *tracker) look(s Span, use func([]byte)) bool {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	whole := t.read(s, buffer[:s.Size()])
	if whole {
		use(buffer[:s.Size()])
	}
	return whole
}

// IsPatch reports whether CRIU must map the area, whose pages then come by [Stage.Patch].
func (a Area) IsPatch() bool { return a.At >= annex.Start }

// Patch copies such pages into a process that has been restored, and has yet to run.
func (s *Stage) Patch(pid int, a Area) error {
	if s.annex == nil {
		return errors.New("the written pages of a file have not come")
	}
	return s.copyFromAnnex(pid, a.Staged)
}

// copyFromAnnex writes all the pages that the annex has of a span into a process.
func (s *Stage) copyFromAnnex(pid int, from Staged) error {
	data, err := s.annex.data(from.inArena(from.Span))
	if err != nil {
		return err
	}
	mem, err := os.OpenFile(procPath(pid, "mem"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	type piece struct {
		Span
		err error
	}
	var pieces []piece
	for _, d := range data {
		for part := range d.cut(frameSize) {
			pieces = append(pieces, piece{Span: part})
		}
	}
	inParallel(pieces, func(p *piece) {
		buffer := buffers.Get().(*[bufferSize]byte)
		defer buffers.Put(buffer)
		if _, p.err = s.annex.ReadAt(buffer[:p.Size()], int64(p.Start)); p.err == nil {
			_, p.err = mem.WriteAt(buffer[:p.Size()], int64(p.Start-from.At+from.Start))
		}
	})
	for _, p := range pieces {
		err = cmp.Or(err, p.err)
	}
	return errors.Join(err, mem.Close())
}
