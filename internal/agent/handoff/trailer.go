package handoff

import (
	"bytes"
	"errors"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/version"
)

// A state's trailer has the numbers of the task's packets, and those packets that await receipts. No guest sees it, so no guest's
// checksum covers it. From cluster version 0.8 it has its own. See journal/bugs/garbled-state.md.

// checkedMark begins a trailer that ends with a checksum. Any other begins with a varint in its shortest form, which this is not.
const checkedMark = "\x80\x00"

var errGarbledTrailer = errors.New("its packets' numbers have changed on their way between the agents")

func sealTrailer(carried []byte, cluster version.Number) []byte {
	if cluster < version.V8 {
		return carried
	}
	return packed.AppendChecksum(append([]byte(checkedMark), carried...))
}

func openTrailer(trailer []byte) (carried []byte, _ error) {
	if !bytes.HasPrefix(trailer, []byte(checkedMark)) {
		return trailer, nil
	}
	body, ok := packed.CutChecksum(trailer)
	if !ok || len(body) < len(checkedMark) {
		return nil, errGarbledTrailer
	}
	return body[len(checkedMark):], nil
}
