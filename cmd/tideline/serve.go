package main

import (
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tideline/internal/core/replica"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
	"tideline/internal/server/watchdog"
)

func newServeCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one replica",
		Long: "Run one replica until Ctrl-C or SIGTERM. A leader hands over before it stops.\n\n" +
			"An empty or missing directory never founds a cluster: the replica waits to be rebuilt by the others.\n" +
			"To make a new cluster, see 'tideline found'.\n\n" +
			"It exits with 3 if another machine may have taken its place. A supervisor must not restart it then.",
		Example: "  tideline serve --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) error {
		log, flush := startLog(command.ErrOrStderr())
		defer flush()
		defer outlastHangUps(log)()
		tuneRuntime(log)
		if settings.HasOldDefault {
			log.Warn(config.OldDefaultAdvice)
		}
		settings.Release = releaseName()
		return classifyHalt(host.Serve(command.Context(), settings, log))
	})
}

// outlastHangUps is for operators who send SIGHUP to reload. It would end the process like a crash.
func outlastHangUps(log *slog.Logger) (stopLogging func()) {
	hangUps, done := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangUps:
				log.Info("SIGHUP changes nothing: new certificates are taken in unasked, and a new config needs a restart")
			case <-done:
				return
			}
		}
	}()
	return func() { close(done) }
}

// classifyHalt gives a code of its own to the halts that a supervisor must not answer with a restart. The next run would stop
// again, or displace its replacement if the two have copies of one anchor. A run that seems to have been reverted may be such a one too.
func classifyHalt(halt error) error {
	if errors.Is(halt, replica.ErrReplaced) || errors.Is(halt, replica.ErrReverted) {
		return exitError{exitRefused, halt}
	}
	return halt
}

func newWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use:     watchdog.Command,
		Short:   "Reset a frozen replica's Kafka connections ('tideline serve' starts this itself)",
		Example: "  tideline watchdog",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			log, flush := startLog(command.ErrOrStderr())
			defer flush()
			signal.Ignore(syscall.SIGHUP) // One that is sent by the program's name reaches this process too.
			return watchdog.Run(command.Context(), log)
		},
	}
}

// withConfig completes a command that acts on one replica's configuration file.
func withConfig(command *cobra.Command, run func(*cobra.Command, config.Config) error) *cobra.Command {
	path := command.Flags().String("config", "", "the replica's configuration file")
	command.MarkFlagRequired("config")
	command.MarkFlagFilename("config", "toml")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.Load(*path)
		if err != nil {
			return err
		}
		return run(command, settings)
	}
	return command
}
