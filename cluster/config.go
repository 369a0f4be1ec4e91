package cluster

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/yamlfile"
)

// formatVersion is the version of both YAML files. People edit them, so they
// carry no checksum.
const formatVersion = 1

type configDocument struct {
	Version  yamlfile.Whole `yaml:"version"`
	Replicas []yaml.Node    `yaml:"replicas"`
}

type keysDocument struct {
	Version yamlfile.Whole `yaml:"version"`
	Keys    []*keyEntry    `yaml:"keys"`
	Retired []*keyEntry    `yaml:"retired"`
}

type keyEntry struct {
	ID     keyID  `yaml:"id"`
	Secret string `yaml:"secret"`
}

type keyID uint8

func (id *keyID) UnmarshalYAML(node *yaml.Node) error {
	var n yamlfile.Whole
	if err := n.UnmarshalYAML(node); err != nil {
		return err
	}
	if n < 0 || n > math.MaxUint8 {
		return &yamlfile.Error{Line: node.Line, Message: "each key needs an id from 1 to 255"}
	}
	*id = keyID(n)
	return nil
}

func formatConfig(replicas []addr.Locator) []byte {
	text := fmt.Appendf(nil, "version: %d\nreplicas:\n", formatVersion)
	for _, replica := range replicas {
		text = fmt.Appendf(text, "  - %v\n", replica)
	}
	return text
}

func formatKeys(keys []Key, retired ...Key) []byte {
	text := fmt.Appendf(nil, "# Nodes send with the first key and accept them all.\nversion: %d\nkeys:\n", formatVersion)
	for i, key := range slices.Concat(keys, retired) {
		if i == len(keys) {
			text = append(text, "# Replicas and routers use these only to fence a host that was away while they were replaced.\nretired:\n"...)
		}
		text = fmt.Appendf(text, "  - {id: %d, secret: \"%x\"}\n", key.ID, key.Secret)
	}
	return text
}

func parseConfig(text []byte) ([]addr.Locator, error) {
	var doc configDocument
	if err := decode(text, &doc, &doc.Version); err != nil {
		return nil, err
	}
	replicas := make([]addr.Locator, len(doc.Replicas))
	for i, node := range doc.Replicas {
		var err error
		if replicas[i], err = addr.ParseLocator(node.Value); err != nil {
			return nil, fmt.Errorf("line %d: %w", node.Line, err)
		}
	}
	return replicas, checkReplicas(replicas)
}

// secretLike matches what the YAML parser may quote of a secret near a typing mistake.
var secretLike = regexp.MustCompile(`[[:xdigit:]]{7,}`)

func parseKeys(text []byte) (keys, retired []Key, err error) {
	var doc keysDocument
	if err := decode(text, &doc, &doc.Version); err != nil {
		return nil, nil, errors.New(secretLike.ReplaceAllString(err.Error(), "..."))
	}
	if len(doc.Keys) == 0 {
		return nil, nil, errors.New("no keys are listed")
	}
	for _, entry := range slices.Concat(doc.Keys, doc.Retired) {
		if entry == nil || entry.ID == 0 {
			return nil, nil, errors.New("each key needs an id from 1 to 255")
		}
		secret, err := hex.DecodeString(entry.Secret)
		if err != nil || len(secret) != KeySize {
			return nil, nil, fmt.Errorf("key %d: the secret must be %d hexadecimal digits", entry.ID, 2*KeySize)
		}
		if len(keys) < len(doc.Keys)+distinctRetired && slices.ContainsFunc(keys, func(k Key) bool { return k.ID == uint8(entry.ID) }) {
			return nil, nil, fmt.Errorf("key %d is listed twice", entry.ID)
		}
		keys = append(keys, Key{ID: uint8(entry.ID), Secret: [KeySize]byte(secret)})
	}
	return slices.Clip(keys[:len(doc.Keys)]), keys[len(doc.Keys):], nil
}

// decode reads exactly one document with no unknown keys into doc, which holds version.
func decode(text []byte, doc any, version *yamlfile.Whole) error {
	err := yamlfile.Decode(text, doc)
	switch {
	case *version > formatVersion: // before the rest, as a later version may have new keys
		return fmt.Errorf("version %d is newer than this release, which reads version %d", *version, formatVersion)
	case err == nil && *version != formatVersion:
		return fmt.Errorf(`the file must have "version: %d"`, formatVersion)
	}
	return err
}
