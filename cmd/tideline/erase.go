package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
)

func newEraseCommand() *cobra.Command {
	var cluster connection
	var what client.Erasure
	var key string
	var all, noWait bool
	command := &cobra.Command{
		Use:   "erase NAME (--all | --key KEY | --from OFFSET --until OFFSET)",
		Short: "Hide entries of a stream or a topic at once, and wait until no disk or archive has their bytes",
		Long: "Hide entries of a stream or a topic at once, and wait until their bytes have left every replica, every relay\n" +
			"and the archive. It waits for a stopped relay too, until that returns or `member remove` retires it.\n" +
			"Entries that are appended once it has begun stay. Without --until it aborts each open Kafka transaction that has a record to erase.\n" +
			"That takes a read of the log, and at worst a copy of all that is live. Once it has a number, the erasure goes on if this command is interrupted.",
		Example: "  tideline erase customers --key customer-17\n  tideline erase orders --partition 3 --from 100 --until 120",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			changed := command.Flags().Changed
			if all == (changed("key") || changed("from") || changed("until")) {
				return usageErrorf("say what to erase: either --all, or --key, --from and --until")
			}
			if changed("until") && what.Until <= what.From {
				return usageErrorf("--until must be beyond --from")
			}
			if what.Name = names[0]; changed("key") {
				what.Key = append([]byte{}, key...)
			}
			what.Progress = func(step string) { fmt.Fprintln(command.ErrOrStderr(), step) }
			waiting := func(awaited string) { what.Progress("waiting for " + awaited) }
			return cluster.with(func(log *client.Client) error {
				number, entries, err := log.Erase(command.Context(), what)
				if err != nil {
					return err
				}
				out := command.OutOrStdout()
				if fmt.Fprintf(out, "erasure %d: %d entries are hidden\n", number, entries); noWait {
					return nil
				}
				if err := log.AwaitErasure(command.Context(), number, waiting); err != nil {
					return partlyDone("the erasure was saved", err)
				}
				_, err = fmt.Fprintln(out, "their bytes have left every replica, every relay and the archive")
				return err
			})
		},
	}
	cluster.addFlags(command, "how long to wait for each answer")
	flags := command.Flags()
	flags.BoolVar(&all, "all", false, "erase all that it has so far")
	flags.StringVar(&key, "key", "", "erase only the entries with this key")
	flags.Uint64Var(&what.From, "from", 0, "the offset of the first entry to erase")
	flags.Uint64Var(&what.Until, "until", 0, "the offset to stop before (default: the end)")
	flags.IntSliceVar(&what.Partitions, "partition", nil, "only these partitions, if NAME is a topic")
	flags.BoolVar(&noWait, "no-wait", false, "return once the entries are hidden")
	return command
}
