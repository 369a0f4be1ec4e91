package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"perch.example/perch/internal/base/packed"
)

// Every file in a machine's directory is:
//
//	version u8 | body | CRC-32C of both, big-endian u32
//
// One that is written in place may have old bytes at its end, so it has its length too:
//
//	2 u8 | length of body, big-endian u32 | body | CRC-32C of all three | anything
const fileVersion, paddedVersion = 1, 2

// unfinished ends the name of a file that is being written.
const unfinished = ".new"

// ErrCorrupt says that a file fails its checksum.
var ErrCorrupt = errors.New("the file is corrupt")

func appendFramed(b, body []byte) []byte {
	start := len(b)
	b = append(append(b, fileVersion), body...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], packed.Castagnoli))
}

func appendPadded(b []byte, body ...[]byte) []byte {
	start := len(b)
	b = append(b, paddedVersion, 0, 0, 0, 0)
	for _, part := range body {
		b = append(b, part...)
	}
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-5))
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], packed.Castagnoli))
}

func unframe(b []byte) ([]byte, error) {
	head := 1
	if len(b) >= 5 && b[0] == paddedVersion {
		b, head = b[:min(len(b), 9+int(binary.BigEndian.Uint32(b[1:])))], 5
	}
	b, ok := packed.CutChecksum(b)
	switch {
	case !ok || len(b) < head:
		return nil, ErrCorrupt
	case b[0] != fileVersion && b[0] != paddedVersion:
		return nil, fmt.Errorf("the file has format %d, and this build reads up to %d", b[0], paddedVersion)
	}
	return b[head:], nil
}

func readFile(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if b, err = unframe(b); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return b, nil
}

// writeFile replaces a file whole. It does not sync: nothing here means anything after a reboot.
func writeFile(path string, body []byte) error {
	if err := os.WriteFile(path+unfinished, appendFramed(nil, body), 0o600); err != nil {
		_ = os.Remove(path + unfinished) // it may not have been made
		return err
	}
	return os.Rename(path+unfinished, path)
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
