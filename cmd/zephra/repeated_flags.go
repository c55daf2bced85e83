package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkRepeatedFlags returns an error if arguments give different values to a flag of command that holds one value.
// The parser would keep only the last.
func checkRepeatedFlags(command *cobra.Command, arguments []string) error {
	flags, values := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError), map[string]string{}
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if earlier, isRepeated := values[flag.Name]; isRepeated && !isList && earlier != value {
			return fmt.Errorf("--%s takes one value, but is repeated with %q and %q", flag.Name, earlier, value)
		}
		values[flag.Name] = value
		return nil
	})
}
