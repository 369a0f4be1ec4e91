package memory

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/google/go-cmp/cmp"
)

const page = 4096

// An area is neighbours in smaps that are alike.
type area struct {
	Start, End   int64
	Access, Name string
	Flags        string
}

// These differ between the copies: the kernel's accounting, the source's tracking, and a trace of past guard pages.
var ignoredFlags = strings.Fields("ac nr uw lf gu sd")

func (c *instance) areas(process string) (all []area) {
	var a area
	for line := range strings.Lines(c.read(process, "task/"+process+"/smaps")) { // since a dump covers the process's own
		fields := strings.Fields(line)
		if !strings.HasSuffix(fields[0], ":") {
			a = area{Access: fields[1], Name: strings.Join(fields[5:], " ")}
			_, _ = fmt.Sscanf(fields[0], "%x-%x", &a.Start, &a.End) // which fails for [vsyscall]
		}
		if fields[0] != "VmFlags:" || strings.HasPrefix(a.Name, "[v") {
			continue
		}
		if a.Access[3] == 's' { // which CRIU restores as a memfd
			a.Name = ""
		}
		a.Flags = strings.Join(slices.DeleteFunc(fields[1:], func(f string) bool { return slices.Contains(ignoredFlags, f) }), " ")
		if last := len(all) - 1; last >= 0 && a == (area{all[last].End, a.End, all[last].Access, all[last].Name, all[last].Flags}) {
			all[last].End = a.End
		} else {
			all = append(all, a)
		}
	}
	return all
}

// compare fails unless two stopped copies have the same processes, areas and bytes.
func (r *rig) compare(source, target *instance) {
	r.Helper()
	if diff := cmp.Diff(source.processes(), target.processes()); diff != "" || source.processes() == nil {
		r.Fatal("the processes differ:", diff)
	}
	for _, process := range source.processes() {
		areas := source.areas(process)
		if diff := cmp.Diff(areas, target.areas(process)); diff != "" {
			r.Fatal("the areas differ:", diff)
		}
		for _, a := range areas {
			ours, theirs := source.bytes(process, a), target.bytes(process, a)
			for at := 0; at < len(ours); at += page {
				if !bytes.Equal(ours[at:][:page], theirs[at:][:page]) {
					r.Fatalf("the page at %#x of %+x differs: it begins %x, and at the target %x", a.Start+int64(at), a, ours[at:][:16], theirs[at:][:16])
				}
			}
		}
	}
}

// bytes reads an area, and leaves its holes as they are. A guard page reads as a word that says so.
func (c *instance) bytes(process string, a area) []byte {
	const present, swapped, guard = 1 << 63, 1 << 62, 1 << 58
	memory, pagemap := must(os.Open(c.proc()+process+"/mem")), must(os.Open(c.proc()+process+"/pagemap"))
	defer memory.Close()
	defer pagemap.Close()
	all, entries := make([]byte, a.End-a.Start), make([]byte, (a.End-a.Start)/page*8)
	must(pagemap.ReadAt(entries, a.Start/page*8))
	for at := 0; at < len(all); at += page {
		if entry := binary.NativeEndian.Uint64(entries[at/page*8:]); entry&guard != 0 {
			binary.NativeEndian.PutUint64(all[at:], guard)
		} else if entry&(present|swapped) != 0 || a.Name != "" || a.Access[3] == 's' {
			must(memory.ReadAt(all[at:][:page], a.Start+int64(at)))
		}
	}
	return all
}
