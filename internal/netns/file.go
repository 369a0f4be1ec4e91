package netns

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"perch.example/perch/internal/packed"
)

// Every file in a machine's directory is:
//
//	version u8 | body | CRC-32C of both, big-endian u32
const fileVersion = 1

var errCorrupt = errors.New("the file is corrupt")

func appendFramed(b, body []byte) []byte {
	start := len(b)
	b = append(append(b, fileVersion), body...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], packed.Castagnoli))
}

func unframe(b []byte) ([]byte, error) {
	b, ok := packed.CutChecksum(b)
	switch {
	case !ok || len(b) == 0:
		return nil, errCorrupt
	case b[0] != fileVersion:
		return nil, fmt.Errorf("the file has format %d, and this build reads %d", b[0], fileVersion)
	}
	return b[1:], nil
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
	if err := os.WriteFile(path+".new", appendFramed(nil, body), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
