package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"perch.example/perch/internal/base/yamlfile"
)

// Error is a mistake in a scenario file.
type Error = yamlfile.Error

// section reads one YAML mapping. The sections of a file share its first error; after one, every read returns its
// default, so the code that describes the format needs no error handling of its own.
type section struct {
	name   string
	line   int
	values map[string]*yaml.Node
	err    *error
}

// newSection checks that node is a mapping with only the given keys. A nil node is an empty mapping.
func newSection(name string, line int, node *yaml.Node, err *error, keys ...string) section {
	s := section{name: name, line: line, values: map[string]*yaml.Node{}, err: err}
	if node == nil || node.ShortTag() == "!!null" {
		return s
	}
	s.line = node.Line
	s.collect(node, keys, 0)
	return s
}

// Limits on "<<" keys, which could otherwise make a small file cost exponential time.
const (
	maxMergeDepth = 4
	maxMerges     = 8
)

func (s section) collect(node *yaml.Node, keys []string, depth int) {
	if node = resolve(node); node.Kind != yaml.MappingNode || depth > maxMergeDepth {
		s.failAt(node.Line, "%s must be a mapping with keys among %s", s.name, list(keys))
		return
	}
	var merge *yaml.Node
	seen := map[string]bool{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		switch {
		case seen[key.Value]:
			s.failAt(key.Line, "%s has the key %q twice", s.name, key.Value)
		case key.Tag == "!!merge":
			merge = pair[1]
		case !slices.Contains(keys, key.Value):
			s.failAt(key.Line, "unknown key %q in %s; want one of %s", key.Value, s.name, list(keys))
		case s.values[key.Value] == nil:
			s.values[key.Value] = resolve(pair[1])
		}
		seen[key.Value] = true
	}
	if merge == nil {
		return
	}
	sources := []*yaml.Node{merge}
	if merge.Kind == yaml.SequenceNode && len(merge.Content) <= maxMerges {
		sources = merge.Content
	}
	for _, source := range sources {
		s.collect(source, keys, depth+1)
	}
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func (s section) failed() bool        { return *s.err != nil }
func (s section) has(key string) bool { return s.values[key] != nil }
func (s section) keys() []string      { return slices.Sorted(maps.Keys(s.values)) }

func (s section) failAt(line int, format string, args ...any) {
	if !s.failed() {
		*s.err = &Error{Line: line, Message: fmt.Sprintf(format, args...)}
	}
}

// fail blames the value of key, or the section if the key is absent.
func (s section) fail(key, format string, args ...any) {
	line := s.line
	if s.has(key) {
		line = s.values[key].Line
	}
	s.failAt(line, "%s: %s", key, fmt.Sprintf(format, args...))
}

func (s section) require(keys ...string) section {
	for _, key := range keys {
		if !s.has(key) {
			s.failAt(s.line, "%s needs the key %q", s.name, key)
		}
	}
	return s
}

func (s section) section(key string, keys ...string) section {
	return newSection(key, s.line, s.values[key], s.err, keys...)
}

func (s section) items(key string) []*yaml.Node {
	node := s.values[key]
	if node == nil || node.ShortTag() == "!!null" || s.failed() {
		return nil
	}
	if node.Kind != yaml.SequenceNode {
		s.fail(key, "want a list")
		return nil
	}
	return node.Content
}

// parser turns the text of a scalar into a value, or says what it wants instead.
type parser[T any] func(text string) (T, error)

// get returns the value of key, or def if it is absent or wrong.
func get[T any](s section, key string, def T, parse parser[T]) T {
	return scalar(s, key, s.values[key], def, parse)
}

func scalar[T any](s section, key string, node *yaml.Node, def T, parse parser[T]) T {
	if node == nil || s.failed() {
		return def
	}
	if node = resolve(node); node.Kind != yaml.ScalarNode {
		s.failAt(node.Line, "%s: want a single value", key)
		return def
	}
	v, err := parse(strings.TrimSpace(node.Value))
	if err != nil {
		s.failAt(node.Line, "%s is %q: %v", key, node.Value, err)
		return def
	}
	return v
}

func word(text string) (string, error) {
	if text == "" {
		return "", errors.New("want a name")
	}
	return text, nil
}

func boolean(text string) (bool, error) {
	var b *bool
	if yaml.Unmarshal([]byte(text), &b) != nil || b == nil {
		return false, errors.New("want true or false")
	}
	return *b, nil
}

func oneOf[K ~string](words ...K) parser[K] {
	return func(text string) (K, error) {
		kind, _, err := matchForm(text, words...)
		return kind, err
	}
}

func integer(lo, hi int) parser[int] {
	return func(text string) (int, error) {
		n, err := strconv.Atoi(strings.ReplaceAll(text, "_", ""))
		if err != nil || n < lo || n > hi {
			return 0, fmt.Errorf("want a whole number from %d to %d", lo, hi)
		}
		return n, nil
	}
}

func number(lo, hi float64) parser[float64] {
	return func(text string) (float64, error) {
		x, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(x) || x < lo || x > hi {
			return 0, fmt.Errorf("want a number from %g to %g", lo, hi)
		}
		return x, nil
	}
}

func duration(lo, hi time.Duration) parser[time.Duration] {
	return func(text string) (time.Duration, error) {
		d, err := time.ParseDuration(text)
		if err != nil {
			return 0, errors.New("want a duration such as 200ms or 5s")
		}
		if d < lo || d > hi {
			return 0, fmt.Errorf("want a duration from %v to %v", lo, hi)
		}
		return d, nil
	}
}

// rangeOf parses "a..b", or a single value.
func rangeOf[T int | time.Duration](parse parser[T]) parser[Range[T]] {
	return func(text string) (Range[T], error) {
		first, last, isRange := strings.Cut(text, "..")
		if !isRange {
			last = first
		}
		lo, err := parse(strings.TrimSpace(first))
		if err != nil {
			return Range[T]{}, err
		}
		hi, err := parse(strings.TrimSpace(last))
		if err == nil && hi < lo {
			err = errors.New("the range ends before it starts")
		}
		return Range[T]{lo, hi}, err
	}
}
