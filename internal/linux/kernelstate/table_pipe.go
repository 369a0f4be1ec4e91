package kernelstate

import "encoding/binary"

var pipeTable = table{
	name: "pipe_inode_info",
	rules: []rule{
		derived("identity", "", "It shows which descriptors are the ends of one pipe.", ownIdentity),
		derived("unread", "head tail head_tail", "The amount is compared, with the packets' bounds, unless only another descriptor reads it.", unread),
		carried("bufs", "It has the unread data."),
		presence("readers writers", "An end of file or a SIGPIPE depends only on whether there are any."),
		ignored("files r_counter w_counter", "They count the opens of the pipe, by processes that do not move too."),
		ignored("poll_usage pseudo_edgetrigger", "It notes that the pipe has been polled, and the next poll sets it again."),
		ignored("tmp_page prealloc", "They are caches of empty pages."),
		ignored("user keeper nr_accounted", "They say whom this host charges for the pipe. Its size is compared."),
	},
}

func unread(s scope) link {
	const readable, packet = 1, 0x08
	buffer := s.of("pipe_buffer")
	head, tail, slots, buffers := s.member("head"), s.member("tail"), s.member("ring_size"), s.member("bufs")
	readers := s.member("readers")
	length, flags, size, mode := buffer.member("len"), buffer.member("flags"), uint64(buffer.size()), s.of("file").member("f_mode")
	return link{stream: liveStream, text: func(w *walker, o object) []byte {
		if w.value(w.descriptor.Address, mode)&readable == 0 && readers.in(o.raw) != 0 {
			return nil
		}
		var bounds []byte
		var total uint64
		ring := slots.in(o.raw)
		for i := range min(uint64(uint32(head.in(o.raw)-tail.in(o.raw))), ring, maxListLength) {
			raw := w.read(buffers.in(o.raw)+(tail.in(o.raw)+i)%ring*size, int(size))
			total += length.in(raw)
			if flags.in(raw)&packet != 0 {
				bounds = binary.AppendUvarint(bounds, total)
			}
		}
		return binary.AppendUvarint(bounds, total)
	}}
}
