// Package settings reads the ConfigMap perch, which kubelet mounts as a directory with one file for each key.
//
// A setting that is misread can turn every move into an eviction. So an unknown key is an error, as is a value that is
// not understood. Environment variables would not do, since they hide a misspelt key, and any value that is not UTF-8.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"k8s.io/apimachinery/pkg/util/validation"

	"perch.example/perch/internal/wire"
	"perch.example/perch/kubernetes/api"
)

// Settings are a cluster's.
type Settings struct {
	// Default is the policy of a pod that runs under perch-runc and has no annotation.
	Default api.Policy
	// RuntimeClass calls perch-runc, as [api.RuntimeClass] always does. Empty means that the default runtime does.
	RuntimeClass string
	// Parallel bounds the moves that one node's agent is given at once. The agent decides when each is copied and frozen.
	// Their twins all start together.
	Parallel int
	// ScheduleTimeout is how long a twin may wait for a node, and StartTimeout until it is ready.
	ScheduleTimeout, StartTimeout time.Duration
	// MaxStall is the longest that a move may freeze a pod which has no such annotation. Zero is Perch's default.
	MaxStall time.Duration
	// Outside has the prefixes that pods reach through gateways.
	Outside []netip.Prefix
}

// Defaults returns the settings of a cluster that has no ConfigMap.
func Defaults() Settings {
	return Settings{Default: api.Always, RuntimeClass: api.RuntimeClass, Parallel: 64, ScheduleTimeout: 30 * time.Second, StartTimeout: 10 * time.Minute}
}

const outsideKey = "outside"

// parsers has, for each key, the function that stores its value.
func (s *Settings) parsers() map[string]func(string) error {
	return map[string]func(string) error{
		"default":          into(&s.Default, parsePolicy),
		"runtime-class":    into(&s.RuntimeClass, parseRuntimeClass),
		"parallel":         into(&s.Parallel, parseCount),
		"schedule-timeout": into(&s.ScheduleTimeout, parseTimeout),
		"start-timeout":    into(&s.StartTimeout, parseTimeout),
		"max-stall":        into(&s.MaxStall, wire.ParseMaxStall),
		outsideKey:         into(&s.Outside, parsePrefixes),
	}
}

func into[T any](field *T, parse func(string) (T, error)) func(string) error {
	return func(text string) (err error) {
		*field, err = parse(text)
		return err
	}
}

// Read returns all the settings, or an error that names each key that is wrong.
func Read(dir string) (Settings, error) {
	return read(dir, func(string) bool { return true })
}

// ReadOutside reads only that key, so that a mistake in another stops the controller and leaves the nodes' Services alone.
func ReadOutside(dir string) ([]netip.Prefix, error) {
	s, err := read(dir, func(key string) bool { return key == outsideKey })
	return s.Outside, err
}

func read(dir string, wanted func(key string) bool) (Settings, error) {
	entries, err := os.ReadDir(dir) // kubelet mounts an empty directory if there is no ConfigMap
	if err != nil {
		return Settings{}, fmt.Errorf("the ConfigMap perch is not mounted (%w); apply this release's perch.yaml", err)
	}
	s := Defaults()
	var failed error
	for _, entry := range entries {
		key := entry.Name()
		if strings.HasPrefix(key, "..") || !wanted(key) { // kubelet's own names begin so, and no key may
			continue
		}
		if err := s.readKey(dir, key); err != nil {
			failed = errors.Join(failed, fmt.Errorf("the ConfigMap perch has the key %q, %w", key, err))
		}
	}
	if failed != nil {
		return Settings{}, failed
	}
	return s, nil
}

func (s *Settings) readKey(dir, key string) error {
	parsers := s.parsers()
	parse, known := parsers[key]
	if !known {
		return fmt.Errorf("which is no setting; use %s", strings.Join(slices.Sorted(maps.Keys(parsers)), ", "))
	}
	content, err := os.ReadFile(filepath.Join(dir, key))
	if err != nil {
		return fmt.Errorf("which cannot be read: %w", err)
	}
	const byteOrderMark = "\ufeff"
	value := strings.TrimSpace(strings.TrimPrefix(string(content), byteOrderMark))
	if err := parse(value); err != nil {
		return fmt.Errorf("whose value %q is not understood: %w", value, err)
	}
	return nil
}

func parsePolicy(text string) (api.Policy, error) {
	if policy := api.Policy(text); policy.Valid() {
		return policy, nil
	}
	return "", errors.New("write always, prefer or never")
}

func parseRuntimeClass(text string) (string, error) {
	if text != "" && len(validation.IsDNS1123Subdomain(text)) > 0 {
		return "", errors.New("write the name of one RuntimeClass, or nothing if the default runtime calls perch-runc")
	}
	return text, nil
}

func parseCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return 0, errors.New("write a whole number, of at least 1")
	}
	return count, nil
}

// parseTimeout refuses a time that no twin could keep, since every pod that only prefers to move would then be evicted.
func parseTimeout(text string) (time.Duration, error) {
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout < time.Second {
		return 0, errors.New("write a time of at least a second, with its unit, such as 30s or 10m")
	}
	return timeout, nil
}

func parsePrefixes(text string) ([]netip.Prefix, error) {
	var all []netip.Prefix
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		prefix, err := netip.ParsePrefix(field)
		if err != nil {
			return nil, fmt.Errorf("%q is no prefix; write such as fd00:18::1/128, with commas, spaces or line ends between", field)
		}
		all = append(all, prefix)
	}
	return all, nil
}
