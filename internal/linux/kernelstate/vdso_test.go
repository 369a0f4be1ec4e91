package kernelstate

import (
	"bytes"
	"debug/elf"
	"fmt"
	"os"
	"strings"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyAVDSOsNotesMayDiffer(t *testing.T) {
	var start, end int64
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/maps")))) {
		if strings.HasSuffix(line, "[vdso]\n") {
			must(fmt.Sscanf(line, "%x-%x", &start, &end))
		}
	}
	memory, image := must(os.Open("/proc/self/mem")), make([]byte, end-start)
	defer memory.Close()
	must(memory.ReadAt(image, start))
	for name, counts := range map[string]bool{".note": false, ".text": true, ".dynsym": true} {
		section, other := must(elf.NewFile(bytes.NewReader(image))).Section(name), bytes.Clone(image)
		other[section.Offset+section.Size-1]++
		if differs := VDSOSum(other) != VDSOSum(image); differs != counts {
			t.Errorf("a change in %s changes the sum: %v", name, differs)
		}
	}
}
