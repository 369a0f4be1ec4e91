package criu

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	skpacket "github.com/checkpoint-restore/go-criu/v8/crit/images/sk-packet"
)

func TestEachUnreadWriteGetsAnEntryOfItsOwn(t *testing.T) {
	image := magicOf(0)
	for _, p := range []struct {
		reader uint32
		data   string
	}{{1, "abbbc"}, {2, "other"}, {1, "ccdd"}, {3, ""}, {4, "short"}} {
		entry := &skpacket.SkPacketEntry{IdFor: &p.reader, Length: new(uint32(len(p.data)))}
		image = append(must(encodeImage(image, entry)), p.data...)
	}
	// The first write has been read in part, and reader 4 has less data than its sizes say.
	parted := must(partQueues(image, map[uint32][]int{1: {9, 3, 3, 2}, 4: {7, 7, 2}}))
	var got []string
	for _, p := range must(parseQueues(parted)) {
		got = append(got, fmt.Sprint(p.entry.GetIdFor(), string(p.data)))
	}
	if want := []string{"1a", "1bbb", "1c", "2other", "1cc", "1dd", "3", "4sho", "4rt"}; !slices.Equal(got, want) {
		t.Errorf("the entries are %q, want %q", got, want)
	}
	if same := must(partQueues(image, nil)); !bytes.Equal(same, image) {
		t.Error("an image without streams was changed")
	}
	if _, err := partQueues(image[:len(image)-1], nil); err == nil {
		t.Error("an image that was cut short was taken")
	}
}
