package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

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
	var damaged, hoped, unmended []wire.Segment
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
			hoped = append(hoped, mend.Segment)
		}
	})
	if err != nil {
		return err
	}
	listed, err := awaitSound(command.Context(), log, hoped, out)
	if err != nil {
		return err
	}
	if unmended = append(unmended, listed...); len(unmended) > 0 {
		slices.Sort(unmended)
		return fmt.Errorf("the cluster still lists segments %v as damaged. Try another old disk, or a backup of the archive", unmended)
	}
	return mendFrom(command, log, old) // The cluster lists only so many at a time.
}

// awaitSound returns the segments that the cluster goes on listing. It alone can judge, since an old disk may lack their hashes.
func awaitSound(ctx context.Context, log *client.Client, segments []wire.Segment, out io.Writer) ([]wire.Segment, error) {
	const lookEvery, patience = 200 * time.Millisecond, 30 * time.Second
	for lastNews := time.Now(); len(segments) > 0 && time.Since(lastNews) < patience; {
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		status, err := log.Status(ctx)
		if err != nil {
			return nil, err
		}
		segments = slices.DeleteFunc(segments, func(segment wire.Segment) bool {
			isSound := !slices.Contains(status.Archive.Damaged, uint64(segment))
			if isSound {
				lastNews = time.Now()
				fmt.Fprintf(out, "segment %d is sound now\n", segment)
			}
			return isSound
		})
	}
	return segments, nil
}
