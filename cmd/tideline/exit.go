package main

import (
	"errors"

	"github.com/spf13/cobra"
)

// exitCode is how the process ends. Scripts depend on the numbers.
type exitCode int

const (
	exitFailed  exitCode = 1
	exitUsage   exitCode = 2
	exitRefused exitCode = 3 // Nothing was put in the log, and nothing will be. For serve, see classifyHalt.
	exitUnknown exitCode = 4 // It may or may not have been.
)

// exitError is an error that chooses the exit code. Any other error from a command means exitFailed.
type exitError struct {
	code exitCode
	err  error
}

func (e exitError) Error() string { return e.err.Error() }
func (e exitError) Unwrap() error { return e.err }

// exitCodeOf relies on classifyErrors: an error without a code is cobra's own complaint about the command line.
func exitCodeOf(err error) exitCode {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	return exitUsage
}

// classifyErrors gives a code to every error that a command's own work returns.
func classifyErrors(command *cobra.Command) {
	for _, child := range command.Commands() {
		classifyErrors(child)
	}
	run := command.RunE
	if run == nil {
		return
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if _, coded := errors.AsType[exitError](err); err == nil || coded {
			return err
		}
		return exitError{exitFailed, err}
	}
}
