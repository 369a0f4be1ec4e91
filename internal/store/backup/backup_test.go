package backup

import (
	"strings"
	"testing"
)

func TestLoadReadsLittleOfAnotherKindOfFile(t *testing.T) {
	file := strings.NewReader(strings.Repeat("x", 1<<20))
	if _, err := Load(file); err == nil || file.Size()-int64(file.Len()) > int64(len(magic)) {
		t.Errorf("%d bytes were left: %v", file.Len(), err)
	}
}
