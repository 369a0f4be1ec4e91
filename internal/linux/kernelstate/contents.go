package kernelstate

// AppendMemory appends some of the kernel's. It is for the contents of queues, which a snapshot does not hold.
func (r *Reader) AppendMemory(to []byte, address uint64, size int) (_ []byte, unread error) {
	err := r.withWalker(new(Snapshot), Options{}, func(w *walker) {
		for done := 0; done < size && unread == nil; done += maxRead {
			var piece []byte
			piece, unread = w.memory.read(address+uint64(done), min(size-done, maxRead))
			to = append(to, piece...)
		}
	})
	if err != nil {
		return to, err
	}
	return to, unread
}
