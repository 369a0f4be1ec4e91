package kernelstate

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
)

// A schema names what a kernel's records hold, so that a host with another kernel can read them.
type schema struct {
	shapes  []shape
	encoded []byte
}

// A shape describes the records of one layout.
type shape struct {
	Name   string
	Words  [streams]uint16
	Fields []field
	Links  []linkShape // in the order of their names
}

type field struct {
	Name   string
	Stream stream `json:",omitempty"`
	At     place  // among the record's words in that stream
	Usual  uint64 `json:",omitempty"`
	Tick   uint64 `json:",omitempty"` // in nanoseconds, for a member that counts jiffies
}

type linkShape struct {
	Name   string
	Stream stream `json:",omitempty"`
	Form   form   `json:",omitempty"`
	// Optional children are not compared if the source has none.
	Optional bool `json:",omitempty"`
}

type form uint8

const (
	numberForm form = iota
	textForm
	childrenForm
)

// maxSchemaSize is some thirty times a real schema's size. It bounds what a damaged message can make Decode allocate.
const maxSchemaSize = 4 << 20

func newSchema(layouts []*layout) (*schema, error) {
	s := &schema{}
	for _, l := range layouts {
		described := shape{Name: l.name, Fields: l.fields}
		for in, words := range l.words {
			described.Words[in] = uint16(len(words))
		}
		for _, next := range l.links {
			named := linkShape{Name: next.name, Stream: next.stream, Optional: next.optional}
			switch {
			case next.text != nil:
				named.Form = textForm
			case next.children != nil:
				named.Form = childrenForm
			}
			described.Links = append(described.Links, named)
		}
		s.shapes = append(s.shapes, described)
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	packer, err := flate.NewWriter(&packed, flate.DefaultCompression)
	if err != nil {
		return nil, err
	}
	if err := json.NewEncoder(packer).Encode(s.shapes); err != nil {
		return nil, err
	}
	if err := packer.Close(); err != nil {
		return nil, err
	}
	s.encoded = packed.Bytes()
	return s, nil
}

func decodeSchema(encoded []byte) (*schema, error) {
	if last := lastSchema.Load(); last != nil && bytes.Equal(last.encoded, encoded) {
		return last, nil
	}
	s := &schema{encoded: bytes.Clone(encoded)}
	text := io.LimitReader(flate.NewReader(bytes.NewReader(encoded)), maxSchemaSize)
	if err := json.NewDecoder(text).Decode(&s.shapes); err != nil {
		return nil, err
	}
	if err := s.check(); err != nil {
		return nil, err
	}
	lastSchema.Store(s)
	return s, nil
}

// lastSchema saves 5 ms for each arrival but the first, since most come from the same kernel.
var lastSchema atomic.Pointer[schema]

// check makes sure that comparing by the schema stays inside records, and misses no member because another has its name.
func (s *schema) check() error {
	if len(s.shapes) > 255 {
		return errors.New("a record's first byte cannot tell apart so many structures")
	}
	for _, described := range s.shapes {
		names := map[string]bool{}
		for _, f := range described.Fields {
			end := uint64(f.At.Offset) + uint64(f.At.Width)
			if f.Stream >= streams || names[f.Name] || end > 64*uint64(described.Words[f.Stream]) || f.At.Width > 64-f.At.Offset%8 {
				return fmt.Errorf("%s.%s is named twice, or lies outside its record", described.Name, f.Name)
			}
			names[f.Name] = true
		}
		for i, l := range described.Links {
			if l.Stream >= streams || l.Form > childrenForm || i > 0 && described.Links[i-1].Name >= l.Name {
				return fmt.Errorf("%s.%s is named twice, out of order, or of no known form", described.Name, l.Name)
			}
		}
	}
	return nil
}
