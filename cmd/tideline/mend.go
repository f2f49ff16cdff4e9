package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
)

func newMendCommand() *cobra.Command {
	var cluster connection
	var path string
	command := &cobra.Command{
		Use:   "mend --addr A,B --config F",
		Short: "Mend the archive from the disk of a replica that was removed",
		Long: `Mend the segments that 'tideline status' lists as damaged, from the disk of a replica that is not running.
Run it on that machine, with that replica's configuration file. It leaves the disk, and every sound object, as they are.`,
		Example: "  tideline mend --addr 127.0.0.1:7100 --config node-2.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if path == "" {
				return usageErrorf("--config is required: give the old replica's configuration file")
			}
			old, err := config.Load(path)
			if err != nil {
				return err
			}
			cluster.config.Cluster = old.Cluster.String()
			return cluster.with(func(log *client.Client) error { return mendFrom(command, log, old) })
		},
	}
	cluster.addFlags(command, "how long to wait for the cluster")
	command.Flags().StringVar(&path, "config", "", "the old replica's configuration file (required)")
	return command
}

func mendFrom(command *cobra.Command, log *client.Client, old config.Config) error {
	status, err := log.Status(command.Context())
	if err != nil {
		return err
	}
	out := command.OutOrStdout()
	var damaged, unmended []wire.Segment
	for _, segment := range status.Archive.Damaged {
		damaged = append(damaged, wire.Segment(segment))
	}
	if len(damaged) == 0 {
		_, err := fmt.Fprintln(out, "the cluster knows of no damage in its archive")
		return err
	}
	err = host.MendArchive(command.Context(), old, func(*rescue.Mender) []wire.Segment { return damaged }, func(mend host.Mend) {
		if mend.Err != nil {
			unmended = append(unmended, mend.Segment)
			fmt.Fprintf(out, "segment %d is not mended: %v\n", mend.Segment, mend.Err)
		} else {
			fmt.Fprintf(out, "segment %d is sound now\n", mend.Segment)
		}
	})
	if err == nil && len(unmended) > 0 {
		err = fmt.Errorf("segments %v are still damaged. Try another old disk, or a backup of the archive", unmended)
	}
	return err
}
