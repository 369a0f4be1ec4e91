package packed

import "encoding/binary"

// AppendUints appends unsigned varints.
func AppendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// AppendBools appends one byte for each value.
func AppendBools(b []byte, values ...bool) []byte {
	for _, v := range values {
		if v {
			b = append(b, 1)
		} else {
			b = append(b, 0)
		}
	}
	return b
}

// AppendBlob appends the length of data, and data.
func AppendBlob(b, data []byte) []byte { return append(AppendUints(b, uint64(len(data))), data...) }

// Bool reads what AppendBools wrote.
func (r *Reader) Bool() bool { return r.UpTo(1) == 1 }

// Blob reads what AppendBlob wrote. The result shares the Reader's input.
func (r *Reader) Blob() []byte { return r.Bytes(r.Count(1)) }
