package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"perch.example/perch/internal/base/yamlfile"
)

const maxConfigBytes = 64 << 10

// A setting is one of a node's flags, and where its value came from.
type setting struct {
	Name   string `json:"name"`
	Value  string `json:"value"`
	Source string `json:"source"`
	line   int
}

func (s setting) cells() []any { return []any{s.Name, s.Value, s.Source} }

// configurable lets a command take its flags from the environment and a file as well, in that order after
// the command line. The file is that of the role, which for `store init` is the parent command.
func (a *app) configurable(cmd *cobra.Command, role func() *cobra.Command) {
	path := cmd.Flags().String("config", "", "a YAML `file` of flags; the environment and the command line override it")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		role, flags := role(), cmd.Flags()
		if *path == "" {
			*path = os.Getenv(variable(role, "config"))
		}
		names := settingNames(role)
		file, err := readConfig(*path, names)
		if err != nil {
			return err
		}
		for _, name := range names {
			flag := flags.Lookup(name)
			if flag == nil {
				continue
			}
			s, given := file[name]
			if key := variable(role, name); os.Getenv(key) != "" {
				s, given = setting{Value: os.Getenv(key), Source: "$" + key}, true
			}
			switch {
			case flag.Changed:
				s.Source = "flag"
			case !given:
				s.Source = "default"
			case cutAtLine(flag, s.Value):
				return fmt.Errorf("%s: %s: %w", s.Source, name, errSeveralLines)
			default:
				if err := flag.Value.Set(s.Value); err != nil {
					return fmt.Errorf("%s: %s cannot be %q: %w", s.Source, name, s.Value, explain(flag, err))
				}
				flag.Changed = true
			}
			a.settings = append(a.settings, setting{Name: name, Value: flag.Value.String(), Source: s.Source})
		}
		for _, s := range a.settings {
			if required := flags.Lookup(s.Name).Annotations[cobra.BashCompOneRequiredFlag]; len(required) > 0 && s.Source == "default" {
				return fmt.Errorf("%s is not set: give --%[1]s, $%s, or \"%[1]s:\" in the file of --config", s.Name, variable(role, s.Name))
			}
		}
		return nil
	}
}

// explain replaces the libraries' complaints, which name their own functions.
func explain(flag *pflag.Flag, err error) error {
	if flag.Name == "log-level" {
		return errors.New("want debug, info, warn or error")
	}
	if flag.Value.Type() == "bool" {
		return errors.New("want true or false")
	}
	return err
}

// variable names a setting in the environment. Roles have their own, since one machine may run several.
func variable(role *cobra.Command, name string) string {
	if name != "cluster" {
		name = role.Name() + "_" + name
	}
	return "PERCH_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

func settingNames(role *cobra.Command) (names []string) {
	for _, flags := range []*pflag.FlagSet{role.LocalFlags(), role.InheritedFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			if f.Name != "help" && f.Name != "config" && f.Name != "check" {
				names = append(names, f.Name)
			}
		})
	}
	slices.Sort(names)
	return names
}

func readConfig(path string, names []string) (map[string]setting, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(f, maxConfigBytes+1))
	if err != nil {
		return nil, err
	}
	settings, err := parseConfig(text, names)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for name, s := range settings {
		s.Source = fmt.Sprintf("%s:%d", path, s.line)
		settings[name] = s
	}
	return settings, nil
}

// parseConfig reads lines of "flag: value". A value is taken as it is written, so YAML never turns a rack
// named 010 or no into something else.
func parseConfig(text []byte, names []string) (map[string]setting, error) {
	if len(text) > maxConfigBytes {
		return nil, fmt.Errorf("the file is larger than %d KiB", maxConfigBytes>>10)
	}
	top, err := yamlfile.Parse(text)
	if top == nil {
		return nil, err
	}
	if top.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: want lines of \"setting: value\", with a space after the colon", top.Line)
	}
	settings := make(map[string]setting)
	for pair := range slices.Chunk(top.Content, 2) {
		key, value := pair[0], pair[1]
		if value.Kind == yaml.AliasNode {
			value = value.Alias
		}
		first, repeated := settings[key.Value]
		switch {
		case !slices.Contains(names, key.Value):
			return nil, fmt.Errorf("line %d: there is no setting %q; there are %s", key.Line, key.Value, strings.Join(names, ", "))
		case repeated:
			return nil, fmt.Errorf("line %d: %s was already set on line %d", key.Line, key.Value, first.line)
		case value.Kind != yaml.ScalarNode || value.ShortTag() == "!!null":
			return nil, fmt.Errorf("line %d: %s needs one value", key.Line, key.Value)
		}
		settings[key.Value] = setting{Name: key.Value, Value: value.Value, line: key.Line}
	}
	return settings, nil
}
