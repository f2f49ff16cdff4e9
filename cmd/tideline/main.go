// Command tideline is the one program: a replica, its operator's tools, the benchmark and the simulator.
//
// Each command is one file with a constructor, listed below. A command's context ends at the first Ctrl-C or SIGTERM,
// and the error that it returns decides the exit code, as exit.go describes.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	_ "golang.org/x/crypto/x509roots/fallback" // The image has no other authorities by which to trust an S3 store.

	"tideline/client"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tideline",
		Short: "One ordered, replicated, append-only log",
		Long: "Tideline is one ordered, replicated, append-only log.\n\n" +
			"Exit codes: 0 done, 1 failed, 2 bad usage, 3 refused, 4 unknown.",
		Example: `  tideline dev --demo                   # a whole cluster on this machine
  source <(tideline completion bash)    # or zsh; see 'tideline completion --help'`,
		Version:       describeVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.AddCommand(
		newAppendCommand(),
		newReadCommand(),
		newStreamsCommand(),
		newTopicsCommand(),
		newTopicCommand(),
		newGroupsCommand(),
		newGroupCommand(),
		newCursorsCommand(),
		newCursorCommand(),
		newConfigureCommand(),
		newTrimCommand(),
		newEraseCommand(),
		newEndStreamCommand("close", "Make a stream refuse all further appends, for good", (*client.Client).CloseStream),
		newEndStreamCommand("delete", "Remove a stream and all of its entries, for good", (*client.Client).DeleteStream),
		newStatusCommand(),
		newVerifyCommand(),
		newHandoverCommand(),
		newMemberCommand(),
		newResumeCommand(),
		newRestartCommand(),
		newUpgradeCommand(),
		newDevCommand(),
		newInitCommand(),
		newAddHostCommand(),
		newCertifyCommand(),
		newUserCommand(),
		newContextCommand(),
		newServeCommand(),
		newWatchdogCommand(),
		newFoundCommand(), newMarkArchiveCommand(),
		newInspectCommand(),
		newVouchCommand(),
		newDropMarkCommand(),
		newRestoreCommand(),
		newForceRestartCommand(),
		newGiveUpCommand(), newMendCommand(),
		newCheckKafkaCommand(),
		newBenchCommand(),
		newSimCommand(),
		newVersionCommand(),
	)
	classifyErrors(root)
	refuseRepeatedFlags(root)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	command, err := newRootCommand().ExecuteContextC(ctx)
	if err == nil {
		return
	}
	code := exitCodeOf(err)
	if command.Name() == "serve" {
		time.AfterFunc(lastWordsTime, func() { os.Exit(int(code)) }) // A replica that has halted must go, so that it can be restarted.
	}
	fmt.Fprintln(os.Stderr, "tideline:", err)
	if code == exitUsage {
		fmt.Fprintf(os.Stderr, "See '%s --help'.\n", command.CommandPath())
	}
	os.Exit(int(code))
}
