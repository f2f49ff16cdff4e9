package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/core/wire"
	"tideline/internal/tools/demo"
	"tideline/internal/tools/local"
)

// devRetainMB keeps a forgotten cluster from holding five copies of a long log.
const devRetainMB = 1024

func newDevCommand() *cobra.Command {
	options := local.Options{RetainMB: devRetainMB}
	var withDemo, verbose bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: "Run a whole cluster on this machine, one 'tideline serve' process for each replica.\n\n" +
			"Replica N has its configuration in DIR/node-N.toml, its data in DIR/node-N/, its process ID in\n" +
			"DIR/node-N.pid and its output in DIR/node-N.log. A replica that dies stays down until you start it.\n" +
			"Ctrl-C stops them all. Run again, the cluster goes on with the same data.",
		Example: "  tideline dev --demo\n  tideline dev --dir /tmp/three --port 7100 --replicas 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if verbose {
				options.Log = command.ErrOrStderr()
			}
			options.Died = func(id wire.NodeID, err error) { reportDeath(command.OutOrStdout(), options.Dir, id, err) }
			cluster, err := openDevCluster(command, options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			return runDev(command.Context(), command.OutOrStdout(), cluster, options.Dir, withDemo)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Dir, "dir", "tideline-data", "where the cluster keeps everything")
	flags.IntVar(&options.Port, "port", local.DefaultPort, "the first of the 100 loopback ports to use")
	flags.IntVar(&options.Replicas, "replicas", 5, "how many replicas a new cluster has")
	// None by default, since on one machine relays add only processes. Use it to try them out. See journal/decisions/reads/relays.md.
	flags.IntVar(&options.Relays, "relays", 0, "how many relays to have, numbered from 1001")
	// Gives the live page something to show. Off, since the samples stay in the log. Use it for a first look.
	flags.BoolVar(&withDemo, "demo", false, "append sample freight traffic")
	flags.BoolVarP(&verbose, "verbose", "v", false, "show the replicas' output here too")
	return command
}

func openDevCluster(command *cobra.Command, options local.Options) (*local.Cluster, error) {
	if highest := 1<<16 - local.PortCount; options.Port < 1 || options.Port > highest {
		return nil, exitError{exitUsage, fmt.Errorf("--port is from 1 to %d", highest)}
	}
	if options.Replicas < 1 || options.Replicas > wire.MaxMembers {
		return nil, exitError{exitUsage, fmt.Errorf("--replicas is from 1 to %d", wire.MaxMembers)}
	}
	if most := local.MaxNodes - options.Replicas; options.Relays < 0 || options.Relays > most {
		return nil, usageErrorf("--relays is from 0 to %d", most)
	}
	cluster, err := local.Open(options)
	if err != nil {
		return nil, err
	}
	given, port, founders := command.Flags().Changed, cluster.Port(), len(cluster.Nodes()[0].Config.Members)
	if given("port") && options.Port != port || given("replicas") && options.Replicas != founders {
		cluster.Close()
		return nil, exitError{exitUsage, fmt.Errorf(
			"%s holds a cluster made with --port %d --replicas %d: leave those flags out, or choose another --dir",
			options.Dir, port, founders)}
	}
	return cluster, nil
}

func runDev(ctx context.Context, out io.Writer, cluster *local.Cluster, dir string, withDemo bool) error {
	// A replica that cannot start is like one that has died, so long as a majority can.
	if err := cluster.Start(); err != nil {
		running := 0
		for _, node := range cluster.Nodes() {
			if node.Running() {
				running++
			}
		}
		if running <= len(cluster.Nodes())/2 {
			return err
		}
		fmt.Fprintln(out, err)
	}
	fmt.Fprintf(out, "Started the replicas in %s. Waiting for them to elect a leader.\n", dir)
	if leader, err := cluster.Leader(ctx); err == nil {
		describeDev(out, cluster, dir, leader)
	}
	var demoErr error
	if withDemo {
		demoErr = demo.Run(ctx, cluster.Addrs())
	} else {
		<-ctx.Done()
	}
	fmt.Fprintln(out, "Stopping. The data stays in", dir)
	return errors.Join(demoErr, cluster.Stop())
}

func describeDev(out io.Writer, cluster *local.Cluster, dir string, leader *local.Node) {
	fmt.Fprintf(out, "\nTideline is ready. Replica %d leads.\n\n", leader.ID())
	for _, node := range cluster.Nodes() {
		fmt.Fprintf(out, "  replica %d  %s\n", node.ID(), node.Config.Addr)
	}
	for _, node := range cluster.Relays() {
		fmt.Fprintf(out, "  relay %d %s\n", node.ID(), node.Config.Addr)
	}
	addrs := cluster.Addrs()
	strings.NewReplacer(
		"TIDELINE", ownName(),
		"ADDRS", strings.Join(addrs[:len(addrs)/2+1], ","),
		"WEB", "http://"+cluster.Nodes()[0].Config.HTTP,
		"STREAM", demo.Stream,
		"LEADER", filepath.Join(dir, leader.String()),
	).WriteString(out, `
Watch it live at WEB

In another terminal, try:

  addr=ADDRS
  TIDELINE status --addr $addr
  echo 'hello' | TIDELINE append --addr $addr --stream STREAM
  TIDELINE read --addr $addr --stream STREAM --follow

Or with nothing but curl:

  curl WEB/v1/append/STREAM -d 'hello'
  curl -N 'WEB/v1/follow?stream=STREAM'

While the first read runs, kill the leader, and bring it back:

  kill -9 $(cat LEADER.pid)
  TIDELINE serve --config LEADER.toml

Ctrl-C stops the cluster.
`)
}

func reportDeath(out io.Writer, dir string, id wire.NodeID, err error) {
	how := "stopped"
	if err != nil {
		how = fmt.Sprintf("died (%v)", err)
	}
	kind := "Replica"
	if id.IsRelay() {
		kind = "Relay"
	}
	fmt.Fprintf(out, "%s %d has %s. To bring it back:\n  %s serve --config %s\n",
		kind, id, how, ownName(), filepath.Join(dir, fmt.Sprintf("node-%d.toml", id)))
}

// ownName is what the user types to run this program.
func ownName() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/tideline"
	}
	return os.Args[0]
}
