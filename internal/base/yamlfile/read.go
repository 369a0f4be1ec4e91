package yamlfile

import (
	"fmt"
	"io"
	"os"
)

// Read is os.ReadFile with a limit of whole MiB, since a path may name a device or a pipe that never ends.
func Read(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	data, err := io.ReadAll(io.LimitReader(f, limit+1))
	if int64(len(data)) > limit {
		return nil, fmt.Errorf("%s: the file is larger than %d MiB", path, limit>>20)
	}
	return data, err
}
