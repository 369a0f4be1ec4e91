package cli

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	wholeType   = regexp.MustCompile(`^u?int\d*$`)
	wholeNumber = regexp.MustCompile(`^([+-]?)0*(\d+(_\d+)*)$`)
	errNotWhole = errors.New("want a whole number, in digits alone")
)

// A decimal is a flag for a whole number. By itself pflag reads Go's literals, in which 010 is 8.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	m := wholeNumber.FindStringSubmatch(text)
	if m == nil {
		return errNotWhole
	}
	if d.Value.Set(m[1]+m[2]) != nil {
		return errors.New("the number is out of range")
	}
	return nil
}

// readDecimals makes every whole number of a command and its children a decimal.
func readDecimals(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			if wholeType.MatchString(f.Value.Type()) {
				f.Value = decimal{f.Value}
			}
		})
	}
	for _, child := range cmd.Commands() {
		readDecimals(child)
	}
}
