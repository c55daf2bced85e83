package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridableFlags are those that scripts give a default and then override. They select nothing and state no quantity
// of a change, so two values cannot mean both.
var overridableFlags = []string{"wait", "timeout", "schedule-time-zone", "price-time-zone"}

// checkRepeatedFlags returns an error if arguments give different values to a flag of command that holds one value.
// The parser would keep only the last. For one of overridableFlags it prints which value applies.
func checkRepeatedFlags(command *cobra.Command, arguments []string) error {
	flags, values := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError), map[string]string{}
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		earlier, isRepeated := values[flag.Name]
		values[flag.Name] = value
		switch {
		case !isRepeated || isList || earlier == value:
		case slices.Contains(overridableFlags, flag.Name):
			command.PrintErrf("Note: --%s is repeated, and %q replaces %q\n", flag.Name, value, earlier)
		default:
			return fmt.Errorf("--%s takes one value, but is repeated with %q and %q", flag.Name, earlier, value)
		}
		return nil
	})
}
