package census

import (
	"fmt"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

// CutHeader reads the start of a host's account, which is all but its copies.
func CutHeader(page []byte) (h *Host, rest []byte, err error) {
	in := packed.NewReader(page)
	h = readHeader(in, in.Byte())
	if in.Uint(); in.Err() != nil {
		return nil, nil, fmt.Errorf("census: account: %w", in.Err())
	}
	return h, page[len(page)-in.Len():], nil
}

// CutCopies reads the copies that follow the one of a task, for as long as they are whole and in order.
func CutCopies(page []byte, after addr.ID) (copies []Copy, rest []byte) {
	for in, c := packed.NewReader(page), (Copy{}); in.Len() > 0; after = c.ID {
		if c.read(in); in.Err() != nil || c.ID <= after || c.ID > wire.MaxID || c.markedStage() == 0 {
			break
		}
		copies, page = append(copies, c), page[len(page)-in.Len():]
	}
	return copies, page
}
