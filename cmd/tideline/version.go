package main

import (
	_ "embed"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/core/wire"
)

// version is in a file so that `make dist` names its packages by the same number.
//
//go:embed VERSION
var version string

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program, the formats that it writes, and its clients' protocol",
		Example: "  tideline version",
		Args:    cobra.NoArgs,
		Run:     func(command *cobra.Command, _ []string) { fmt.Fprintln(command.OutOrStdout(), describeVersion()) },
	}
}

func releaseName() string { return strings.TrimSpace(version) }

func describeVersion() string {
	return fmt.Sprintf("tideline %s%s, %s, protocol %d, %s %s/%s",
		releaseName(), describeCommit(), describeFormats(), wire.ProtocolVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

// describeCommit is empty unless the program was built in a checkout.
func describeCommit() string {
	build, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	settings := map[string]string{}
	for _, setting := range build.Settings {
		settings[setting.Key] = setting.Value
	}
	switch commit := settings["vcs.revision"]; {
	case commit == "":
		return ""
	case settings["vcs.modified"] == "true":
		return fmt.Sprintf(" (%.12s, modified)", commit)
	default:
		return fmt.Sprintf(" (%.12s)", commit)
	}
}
