package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkFlags refuses what pflag would take in silence: a blank, as from a script's unset variable, which would widen
// the request; and a second value for a flag that holds one, which would drop the first.
func (a *app) checkFlags(cmd *cobra.Command, line []string) error {
	if cmd.DisableFlagParsing {
		return nil
	}
	_, args, err := cmd.Root().Find(line)
	if err != nil {
		return err
	}
	given := make(map[*pflag.Flag]string)
	return cmd.Flags().ParseAll(args, func(f *pflag.Flag, value string) error {
		values := []string{value}
		if isList(f) {
			values = strings.Split(value, ",")
		}
		first, repeated := given[f]
		given[f] = value
		switch {
		case f.Name != "args" && slices.ContainsFunc(values, func(v string) bool { return strings.TrimSpace(v) == "" }):
			return usagef("--%s cannot be empty", f.Name)
		case cutAtLine(f, value):
			return usagef("--%s: %v", f.Name, errSeveralLines)
		case repeated && first != value && !isList(f):
			return usagef("--%s takes one value, and was given both %q and %q", f.Name, first, value)
		case strings.HasPrefix(f.Name, "expect-") && f.Value.String() == "0":
			return usagef("--%s must be at least 1", f.Name)
		}
		return nil
	})
}

var errSeveralLines = errors.New("want a list on one line, with commas between")

// cutAtLine reports whether pflag would read only the first line of a value.
func cutAtLine(f *pflag.Flag, value string) bool {
	return isList(f) && strings.ContainsAny(strings.TrimRight(value, "\r\n"), "\r\n")
}

func isList(f *pflag.Flag) bool {
	switch f.Value.(type) {
	case pflag.SliceValue, *dnsList:
		return true
	}
	return false
}
