package main

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
)

func newCursorsCommand() *cobra.Command {
	return listing[client.Cursor]{
		noun: "cursors", heading: "CURSOR\tPOSITION\tLAG\tGENERATION\tWORKER", all: (*client.Client).Cursors, one: (*client.Client).Cursor,
		row: func(cursor client.Cursor) string {
			return fmt.Sprintf("%s\t%d\t%d\t%d\t%s", cursor.Name, cursor.Position, cursor.Lag, cursor.Generation, cursor.Worker)
		},
	}.command("List the cursors with their lag, or describe one")
}

func newCursorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cursor",
		Short:   "Create, move or delete a cursor",
		Long:    "Create, move or delete a cursor, which is where a worker goes on reading. 'tideline cursors' lists them.",
		Example: "  tideline cursor set billing --to 0",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return usageErrorf("say what to do: set or delete") },
	}
	command.AddCommand(newSetCursorCommand(), newDeleteCursorCommand())
	return command
}

func newSetCursorCommand() *cobra.Command {
	var cluster connection
	var position uint64
	var toEnd, asJSON bool
	command := &cobra.Command{
		Use:     "set NAME --to INDEX",
		Short:   "Create a cursor, or put one anywhere in the log",
		Long:    "Create a cursor, or put one anywhere in the log. Its workers go on from there, and what they had in hand is not saved.",
		Example: "  tideline cursor set billing --to 1000\n  tideline cursor set 'shipping#3' --to-end --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if command.Flags().Changed("to") == toEnd {
				return usageErrorf("give either --to or --to-end")
			}
			return cluster.with(func(log *client.Client) error {
				cursor, err := setCursor(command.Context(), log, names[0], position, toEnd)
				if err != nil {
					return err
				}
				return printResult(command, asJSON, map[string]any{"name": cursor.Name, "position": cursor.Position, "generation": cursor.Generation},
					fmt.Sprintf("it is at index %d", cursor.Position))
			})
		},
	}
	cluster.addFlags(command, "how long to wait for each answer")
	command.Flags().Uint64Var(&position, "to", 0, "the index to go on from")
	command.Flags().BoolVar(&toEnd, "to-end", false, "skip all that the log now has")
	command.Flags().BoolVar(&asJSON, "json", false, "print the result as a JSON object")
	return command
}

func setCursor(ctx context.Context, log *client.Client, name string, position uint64, toEnd bool) (client.Cursor, error) {
	if toEnd {
		end, err := log.End(ctx)
		if err != nil {
			return client.Cursor{}, err
		}
		position = end.Index
	}
	return log.SetCursor(ctx, name, position)
}

func newDeleteCursorCommand() *cobra.Command {
	var cluster connection
	var asJSON bool
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a cursor",
		Long:    "Delete a cursor. Stop its workers first: one that starts afterwards creates it again, and handles old entries a second time.",
		Example: "  tideline cursor delete billing",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return cluster.with(func(log *client.Client) error {
				if err := log.DeleteCursor(command.Context(), names[0]); err != nil {
					return err
				}
				return printResult(command, asJSON, map[string]any{"name": names[0], "deleted": true}, "it is deleted")
			})
		},
	}
	cluster.addFlags(command, "how long to wait for each answer")
	command.Flags().BoolVar(&asJSON, "json", false, "print the result as a JSON object")
	return command
}

func printResult(command *cobra.Command, asJSON bool, object any, text string) error {
	if asJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(object)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}
