package kernelstate

import (
	"encoding/binary"
	"fmt"
)

// aioName is that of the file behind a context's ring.
const aioName = "[aio]"

// aioContexts describes each by its place, its ring and its limit. The ring's header has its head and tail, which the maker of a
// copy must compare. It must also see to it that no request is under way.
func aioContexts(s scope) link {
	pointer, has := s.optional("ioctx_table") // It takes CONFIG_AIO.
	if !has {
		return link{text: func(*walker, object) []byte { return nil }}
	}
	const mostContexts = 1 << 16 // A running process's table may be freed as it is read.
	table, context := s.of("kioctx_table"), s.of("kioctx")
	count, slots := table.member("nr"), table.member("table")
	address, limit, events := context.member("user_id"), context.member("max_reqs"), context.member("nr_events")
	return link{text: func(w *walker, o object) (text []byte) {
		at := pointer.in(o.raw)
		if at == 0 {
			return nil
		}
		for slot := range min(w.value(at, count), mostContexts) {
			if c := binary.NativeEndian.Uint64(w.read(slots.address(at)+8*slot, 8)); c != 0 {
				text = fmt.Appendf(text, "%d at %#x for %d of %d; ", slot, w.value(c, address), w.value(c, limit), w.value(c, events))
			}
		}
		return text
	}}
}
