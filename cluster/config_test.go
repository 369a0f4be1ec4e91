package cluster

import (
	"slices"
	"strings"
	"testing"
)

const sampleConfig = "version: 1\nreplicas:\n  - 192.0.2.1:7400\n  - 192.0.2.2:7400\n"

func TestConfigAsEditorsSaveIt(t *testing.T) {
	for name, text := range map[string]string{
		"as written":  string(formatConfig(replicas)),
		"CRLF":        strings.ReplaceAll(sampleConfig, "\n", "\r\n"),
		"BOM":         "\ufeff" + sampleConfig,
		"markers":     "---\n" + sampleConfig + "---\n",
		"flow, quote": "# ours\nreplicas: ['192.0.2.1:7400', \"192.0.2.2:7400\"]\nversion: 1",
	} {
		if got, err := parseConfig([]byte(text)); err != nil || !slices.Equal(got, replicas) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestBadConfig(t *testing.T) {
	for text, want := range map[string]string{
		"":                                    "empty",
		"replicas: [192.0.2.1:7400]":          "version: 1",
		"version: 2\nzones: 3":                "newer",
		"version: 1":                          "1 to 9 replicas",
		sampleConfig + "replica: x":           "line 5",
		sampleConfig + "  - store3:7400":      "line 5",
		sampleConfig + "  -\n":                "line 5",
		sampleConfig + "  - 0.0.0.0:7400":     "unicast",
		sampleConfig + "  - 192.0.2.1:7400":   "twice",
		sampleConfig + "---\n" + "version: 1": "more than one",
	} {
		_, err := parseConfig([]byte(text))
		wantError(t, err, want)
	}
}

func TestBadKeys(t *testing.T) {
	secret := strings.Repeat("ab", KeySize)
	key := "{id: 1, secret: " + secret + "}"
	for keys, want := range map[string]string{
		"[]":                                  "no keys",
		"[null]":                              "needs an id",
		"[{secret: " + secret + "}]":          "needs an id",
		"[{id: 256, secret: " + secret + "}]": "line 2",
		"[{id: 1, secret: abcd}]":             "hexadecimal digits",
		"[" + key + "," + key + "]":           "twice",
		"[{id: 1, secret:" + secret + "}]":    "line 2", // no space after the colon
	} {
		_, _, err := parseKeys([]byte("version: 1\nkeys: " + keys))
		wantError(t, err, want)
		if err != nil && strings.Contains(err.Error(), secret[:16]) {
			t.Errorf("the error shows the secret: %v", err)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(sampleConfig))
	f.Add([]byte("version: 1\nreplicas: [&a 192.0.2.1:1, *a]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		first, err := parseConfig(text)
		if err != nil {
			return
		}
		if again, err := parseConfig(formatConfig(first)); err != nil || !slices.Equal(first, again) {
			t.Fatalf("%v came back as %v, %v", first, again, err)
		}
	})
}

func FuzzParseKeys(f *testing.F) {
	f.Add(formatKeys([]Key{{ID: 1}, {ID: 255, Secret: [KeySize]byte{1, 2}}}))
	f.Fuzz(func(t *testing.T, text []byte) {
		first, retired, err := parseKeys(text)
		if err != nil {
			return
		}
		if again, stillRetired, err := parseKeys(formatKeys(first, retired...)); err != nil || !slices.Equal(retired, stillRetired) || !slices.Equal(first, again) {
			t.Fatalf("%v came back as %v, %v", first, again, err)
		}
	})
}
