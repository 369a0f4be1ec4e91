package census

import (
	"hash/crc32"

	"perch.example/perch/internal/wire"
)

// A Sheet is an encoded account, which does not change while the store reads it page by page.
type Sheet struct {
	Base    uint64 // of the census that it was made for
	Final   bool   // as in wire.Census
	sum     uint32
	account []byte
}

// NewSheet takes over an encoded account.
func NewSheet(base uint64, account []byte) *Sheet {
	return &Sheet{Base: base, sum: crc32.ChecksumIEEE(account), account: account}
}

// Page returns the answer to a question about this sheet's census.
func (s *Sheet) Page(offset uint32) *wire.Holdings {
	from := min(int(offset), len(s.account))
	return &wire.Holdings{
		Base: s.Base, Final: s.Final, Sum: s.sum, Offset: uint32(from), Total: uint32(len(s.account)),
		Chunk: s.account[from:min(from+wire.MaxHoldings, len(s.account))],
	}
}
