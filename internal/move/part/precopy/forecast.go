package precopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A forecast says how much of what a running tree saves by sharing pages would be lost, by each way of moving them.
type forecast struct {
	// dumped is for CRIU, which shares a page only between a child and its parent, in areas that have the same bounds.
	dumped uint64
	// pooled is for pools, which share one page at each address among any processes.
	pooled uint64
}

// CheckSharing fails if a running tree shares so much memory that cannot stay shared, that a move would swell it.
func CheckSharing(processes []Process, o Options) error {
	all := measure(processes)
	total, sharable := resident(all)
	if sharable+mergedByKSM(all) <= allowance(total-sharable, o.Limit) {
		return nil
	}
	saved := min(total, savedBySharing(all))
	allowed := allowance(total-saved, o.Limit)
	if saved <= allowed {
		return nil
	}
	f, err := forecastGrowth(all, saved)
	if err != nil {
		return fmt.Errorf("find the pages that its processes share: %w", err)
	}
	growth, why := f.dumped, o.NoPools
	if why == nil {
		_, why = loadTracking()
	}
	if why == nil {
		growth = min(f.dumped, f.pooled)
		why = errors.New("they have it at different addresses, in several versions, or through KSM")
	}
	if growth <= allowed {
		return nil
	}
	return fmt.Errorf("its %d MiB of memory would grow by %d MiB, since what its processes share cannot stay shared: %w", (total-saved)/mebibyte, growth/mebibyte, why)
}

// mergedByKSM returns the bytes that the kernel has found to be equal to others, and has merged.
func mergedByKSM(all []sized) (bytes uint64) {
	for _, p := range all {
		text, _ := os.ReadFile(procPath(p.PID, "ksm_merging_pages")) // A kernel without KSM lacks the file.
		pages, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		bytes += pages * page
	}
	return bytes
}

// A relative is a process whose pages a forecast compares with those of the others.
type relative struct {
	pagemap pagemap
	// parent is its index among the relatives, or -1.
	parent int
	areas  []Span
	// data covers its anonymous pages. Of the areas, poolable has those that a pool can take, and paired those that CRIU
	// would take from its parent.
	data, poolable, paired set
}

// forecastGrowth takes what savedBySharing has just returned.
func forecastGrowth(all []sized, saved uint64) (forecast, error) {
	relatives, data := make([]relative, len(all)), make([]set, len(all))
	defer func() {
		for _, r := range relatives {
			_ = r.pagemap.Close()
		}
	}()
	for i, p := range all {
		r := &relatives[i]
		if err := r.open(p.PID); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) {
			return forecast{}, err
		}
		if i >= maxSharers {
			r.poolable = nil
		}
		r.parent = slices.IndexFunc(all[:i], func(other sized) bool { return other.PID == p.parent })
		if r.parent >= 0 {
			r.paired = sameBounds(r.areas, relatives[r.parent].areas)
		}
		data[i] = r.data
	}
	var tallies []tally
	for _, w := range windowsOf(data) {
		if len(w.holders) > 1 {
			tallies = append(tallies, tally{window: w})
		}
	}
	inParallel(tallies, func(t *tally) { t.count(relatives) })
	var dumped, pooled uint64
	for _, t := range tallies {
		dumped += t.dumped
		pooled += t.pooled
	}
	// A process that has ended or written pages meanwhile has taken its share from the tallies, but not from the first figure.
	saved = min(saved, savedBySharing(all))
	return forecast{dumped: saved - min(saved, dumped), pooled: saved - min(saved, pooled)}, nil
}

// sameBounds returns the areas of a child's that its parent has too.
func sameBounds(child, parent []Span) (same set) {
	for _, a := range child {
		if slices.Contains(overlapping(parent, a), a) {
			same.add(a)
		}
	}
	return same
}

// open reads /proc alone, since the forecast is needed most where the kernel is too old for pools.
func (r *relative) open(pid int) (err error) {
	if r.pagemap.File, err = os.Open(procPath(pid, "pagemap")); err != nil {
		return err
	}
	maps, err := os.ReadFile(procPath(pid, "maps"))
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(maps)) {
		var s Span
		fields := strings.Fields(line)
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &s.Start, &s.End); err != nil {
			return fmt.Errorf("read the areas of process %d: %w", pid, err)
		}
		rights, inode, name := fields[1], fields[4], strings.Join(fields[5:], " ")
		r.areas = append(r.areas, s)
		if rights[3] != 'p' || strings.HasPrefix(name, "[v") {
			continue
		}
		if inode == "0" && rights[0] == 'r' && name != "[stack]" {
			r.poolable.add(s)
		}
		pages, err := r.pagemap.copied(s)
		if err != nil && rights[0] == 'r' { // Before Linux 6.7 nothing lists the pages, so all that can be read are looked at.
			pages = set{s}
		}
		r.data.add(pages...)
	}
	return nil
}

// A tally is the bytes of a window that would stay shared, by each way.
type tally struct {
	window
	dumped, pooled uint64
}

func (t *tally) count(relatives []relative) {
	frames, poolable, paired := map[int][]frameID{}, map[int][]bool{}, map[int][]bool{}
	for _, i := range t.holders {
		frames[i], _ = relatives[i].pagemap.frames(t.Span)
		poolable[i], paired[i] = relatives[i].poolable.marks(t.Span), relatives[i].paired.marks(t.Span)
	}
	inPool := make([][]frameID, t.Size()/page)
	for _, i := range t.holders {
		parents, poolable, paired := frames[relatives[i].parent], poolable[i], paired[i]
		for n, frame := range frames[i] {
			inherited := frame != 0 && paired[n] && parents != nil && parents[n] == frame
			if inherited {
				t.dumped += page
			}
			switch {
			case poolable[n]:
				inPool[n] = append(inPool[n], frame)
			case inherited:
				t.pooled += page
			}
		}
	}
	for _, frames := range inPool {
		if _, most := commonest(frames, 0); most > 1 {
			t.pooled += uint64(most-1) * page
		}
	}
}
