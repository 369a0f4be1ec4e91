package wire

import "math/bits"

// A DataReceipt names registered packets that have arrived, among ReceiptSpan consecutive numbers. The zero DataReceipt names none.
type DataReceipt struct {
	// Block is the low bits of their numbers over ReceiptSpan. It comes round after 275 s, and no packet is kept for so long.
	Block uint32
	Bits  uint64
}

// ReceiptSpan is how many numbers a DataReceipt covers, from a multiple of it on.
const ReceiptSpan = 64

const receiptSize = 12

// Fits reports whether a number can be added.
func (r DataReceipt) Fits(number uint64) bool {
	return r.Bits == 0 || r.Block == uint32(number/ReceiptSpan)
}

// Add takes a number that Fits.
func (r *DataReceipt) Add(number uint64) {
	r.Block = uint32(number / ReceiptSpan)
	r.Bits |= 1 << (number % ReceiptSpan)
}

// Highest returns the highest number that is named, given one that none is above. The receipt must name some.
func (r DataReceipt) Highest(bound uint64) uint64 {
	block := bound / ReceiptSpan
	block -= uint64(uint32(block) - r.Block)
	return block*ReceiptSpan + uint64(bits.Len64(r.Bits)) - 1
}

// Has reports whether a number is named.
func (r DataReceipt) Has(number uint64) bool {
	return r.Block == uint32(number/ReceiptSpan) && r.Bits>>(number%ReceiptSpan)&1 != 0
}
