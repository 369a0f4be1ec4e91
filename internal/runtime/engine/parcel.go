package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/version"
)

// A parcel travels as one line of JSON, outside the stream that the inner mover checks. From cluster version 0.8 a tab and
// a checksum end the line. Compact JSON has no tab.

var errGarbledParcel = errors.New("they have changed on their way between the agents")

func encodeParcel(p parcel[any], cluster version.Number) ([]byte, error) {
	line, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	if cluster < version.V8 {
		return append(line, '\n'), nil
	}
	return append(line, "\t"+lineChecksum(line)...), nil
}

func decodeParcel(line []byte, p *parcel[json.RawMessage]) error {
	text, sum, hasSum := bytes.Cut(line, []byte("\t"))
	if hasSum && string(sum) != lineChecksum(text) {
		return errGarbledParcel
	}
	return json.Unmarshal(text, p)
}

// lineChecksum returns all that follows the tab.
func lineChecksum(text []byte) string {
	return fmt.Sprintf("%08x\n", crc32.Checksum(text, packed.Castagnoli))
}
