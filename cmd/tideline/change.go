package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tideline/client"
)

// changed is what a command says of its work: to people, and with --json.
type changed struct {
	text   string
	object any
}

// change is the work of a command that changes a stream, a topic, a group or a cursor.
type change func(ctx context.Context, log *client.Client, arguments []string) (changed, error)

// changing completes a command that makes a change, with the flags that they all have.
func (c *connection) changing(command *cobra.Command, work change) *cobra.Command {
	c.addFlags(command, "how long to wait for each answer")
	asJSON := command.Flags().Bool("json", false, "print the result as a JSON object")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return c.with(func(log *client.Client) error {
			result, err := work(command.Context(), log, arguments)
			switch {
			case err != nil:
			case *asJSON:
				err = json.NewEncoder(command.OutOrStdout()).Encode(result.object)
			case result.text != "":
				_, err = fmt.Fprintln(command.OutOrStdout(), result.text)
			}
			return err
		})
	}
	return command
}

// withVerbs completes a command that only groups others.
func withVerbs(command *cobra.Command, verbs ...*cobra.Command) *cobra.Command {
	var names []string
	for _, verb := range verbs {
		names = append(names, verb.Name())
	}
	command.AddCommand(verbs...)
	command.Args, command.Example = cobra.ArbitraryArgs, verbs[0].Example
	command.RunE = func(*cobra.Command, []string) error {
		return usageErrorf("say what to do: %s. 'tideline %ss' lists and describes them", strings.Join(names, " or "), command.Name())
	}
	return command
}
