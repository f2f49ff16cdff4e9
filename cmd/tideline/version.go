package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tideline/internal/core/wire"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program and of its protocol",
		Example: "  tideline version",
		Args:    cobra.NoArgs,
		Run:     func(command *cobra.Command, _ []string) { fmt.Fprintln(command.OutOrStdout(), describeVersion()) },
	}
}

func describeVersion() string {
	version := "unknown"
	if build, ok := debug.ReadBuildInfo(); ok {
		version = build.Main.Version
	}
	return fmt.Sprintf("tideline %s, protocol %d, %s %s/%s", version, wire.ProtocolVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
