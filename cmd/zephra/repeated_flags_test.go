package main

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedFlagIsAUsageError(t *testing.T) {
	arguments := strings.Fields("orders place --power 100kW --region north --region=south")
	exit, isExit := errors.AsType[exitError](newRootCommand(arguments).Execute())
	require.True(t, isExit)
	assert.Equal(t, 2, exit.code)
	assert.EqualError(t, exit, `--region takes one value, but is repeated with "north" and "south"`)
}

func TestNoRepeatedValueIsDroppedSilently(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand(nil)}; len(commands) > 0; {
		command := commands[0]
		commands = slices.Concat(commands[1:], command.Commands())
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			first, second := "--"+flag.Name+"=1", "--"+flag.Name+"=2"
			assert.NoError(t, checkRepeatedFlags(command, []string{first, first}))
			var notes strings.Builder
			command.SetErr(&notes)
			err, isOverridable := checkRepeatedFlags(
				command,
				[]string{first, second},
			), slices.Contains(
				overridableFlags,
				flag.Name,
			)
			name := command.CommandPath() + " --" + flag.Name
			_, isList := flag.Value.(pflag.SliceValue)
			assert.Equal(t, isOverridable || isList, err == nil, name)
			assert.Equal(t, isOverridable, strings.Contains(notes.String(), `"2" replaces "1"`), name)
		})
	}
}
