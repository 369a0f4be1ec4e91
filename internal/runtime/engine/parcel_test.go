package engine

import (
	"encoding/json"
	"slices"
	"testing"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/version"
)

func TestAParcelThatChangesOnItsWayIsNotTaken(t *testing.T) {
	sent := parcel[any]{Note: &transit.Note{Token: "t", Task: 1}, Records: "a\tb"}
	for _, cluster := range []version.Number{version.V7, version.V8} {
		line := must(encodeParcel(sent, cluster))
		var got parcel[json.RawMessage]
		if err := decodeParcel(line, &got); err != nil || string(got.Records) != `"a\tb"` {
			t.Errorf("at %v, the whole parcel gave %s and %v", cluster, got.Records, err)
		}
		if json.Valid(line) != (cluster == version.V7) {
			t.Errorf("at %v, the line is %q", cluster, line)
		}
	}
	line := must(encodeParcel(sent, version.V8))
	for bit := range 8 * len(line) {
		garbled := slices.Clone(line)
		garbled[bit/8] ^= 1 << (bit % 8)
		if decodeParcel(garbled, new(parcel[json.RawMessage])) == nil {
			t.Errorf("%q was taken", garbled)
		}
	}
}
