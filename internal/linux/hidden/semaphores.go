package hidden

import "perch.example/perch/internal/linux/peek"

// An Undo is what a process's end would add to a System V semaphore.
type Undo struct {
	Set                int
	Number, Adjustment int16
}

var (
	undoState, undoList    = memberOf("task_struct", "sysvsem.undo_list"), memberOf("sem_undo_list", "list_proc")
	undoLink, undoSet, sum = memberOf("sem_undo", "list_proc"), memberOf("sem_undo", "semid"), memberOf("sem_undo", "semadj")
)

// Undos returns those of the thread's process. size counts a set's semaphores.
func (t Thread) Undos(size func(set int) int) (all []Undo, _ error) {
	const width = 2
	w := walk{Probe: t.probe}
	if t.probe == nil || w.ways[undoState] == nil { // the kernel has no such semaphores
		return nil, nil
	}
	for _, at := range w.list(w.read(t.address, undoState), undoList, undoLink) {
		set, array := int(int32(w.read(at, undoSet))), at+w.offset(sum)
		if w.way(sum)[0].Size != 0 { // as in kernels where it is a pointer
			array = w.read(at, sum)
		}
		for i := 0; i < size(set) && w.err == nil; i++ {
			var value uint64
			if value, w.err = w.reader.Follow(array, []peek.Field{{Offset: int32(i * width), Size: width}}); value != 0 {
				all = append(all, Undo{set, int16(i), int16(value)})
			}
		}
	}
	return all, w.err
}
