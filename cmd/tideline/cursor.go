package main

import (
	"context"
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
	return withVerbs(&cobra.Command{
		Use:   "cursor",
		Short: "Create, move or delete a cursor",
		Long:  "Create, move or delete a cursor, which is where a worker goes on reading. 'tideline cursors' lists them.",
	}, newSetCursorCommand(), newDeleteCursorCommand())
}

func newSetCursorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set NAME --to INDEX",
		Short:   "Create a cursor, or put one anywhere in the log",
		Long:    "Create a cursor, or put one anywhere in the log. Its workers go on from there, and what they had in hand is not saved.",
		Example: "  tideline cursor set billing --to 1000\n  tideline cursor set 'shipping#3' --to-end --json",
		Args:    cobra.ExactArgs(1),
	}
	position := command.Flags().Uint64("to", 0, "the index to go on from")
	toEnd := command.Flags().Bool("to-end", false, "skip all that the log now has")
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		if command.Flags().Changed("to") == *toEnd {
			return changed{}, usageErrorf("give either --to or --to-end")
		}
		if *toEnd {
			end, err := log.End(ctx)
			if err != nil {
				return changed{}, err
			}
			*position = end.Index
		}
		cursor, err := log.SetCursor(ctx, names[0], *position)
		return changed{
			fmt.Sprintf("it is at index %d", cursor.Position),
			map[string]any{"name": cursor.Name, "position": cursor.Position, "generation": cursor.Generation},
		}, err
	})
}

func newDeleteCursorCommand() *cobra.Command {
	return new(connection).changing(&cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a cursor",
		Long:    "Delete a cursor. Stop its workers first: one that starts afterwards creates it again, and handles old entries a second time.",
		Example: "  tideline cursor delete billing",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		return deleted(names[0]), log.DeleteCursor(ctx, names[0])
	})
}

func deleted(name string) changed {
	return changed{"it is deleted", map[string]any{"name": name, "deleted": true}}
}
