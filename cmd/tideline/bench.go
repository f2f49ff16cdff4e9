package main

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tideline/internal/tools/bench"
	"tideline/internal/tools/bench/workload"
)

type benchCommand struct {
	bench.Options
	credentials                              credentials
	jsonPath, htmlPath, svgPath, profilePath string
	startAt                                  int64
}

func newBenchCommand() *cobra.Command {
	var b benchCommand
	command := &cobra.Command{
		Use:   "bench WORKLOAD [--addr A,B] [--json FILE]",
		Short: "Run a workload against real processes, audit it, and report the figures",
		Long: "Run a workload file, as workloads/README.md describes them, against five replicas started for the purpose\n" +
			"or against a running cluster. Everything that the clients send and get is audited against the log's promises.\n" +
			"A run that fails its audit has no figures, and exits with 1.",
		Example: `  tideline bench workloads/smoke.toml
  tideline bench workloads/failover.toml --dir /mnt/ssd --html failover.html
  tideline bench workloads/flood.toml --addr 10.0.0.1:7100 --json flood.json
  tideline bench workloads/harrowgate.toml --addr 10.0.0.1:7100 --part 2/3 --meet 10.0.1.1:7000`,
		Args: cobra.ExactArgs(1),
		RunE: b.run,
	}
	flags := command.Flags()
	flags.StringSliceVar(&b.Addrs, "addr", nil, "a running cluster, as host:port,host:port; the entries stay in it")
	b.credentials.addFlags(command)
	// Shows what security costs: about a fifth more processor time at like rates, on the former write path. Off, so that a
	// run measures the log alone. Use it to size a secured cluster. See journal/measurements/measurements-before-proxies.md.
	flags.BoolVar(&b.TLS, "tls", false, "start the replicas with security: TLS everywhere, and a login for each client")
	// Gives tmpfs the syncs of a real disk, whose host may throttle it within a minute. Off, so that a run measures the disk that it
	// is given. Use it to compare versions. See journal/measurements/where-the-time-goes.md.
	flags.Uint16Var(&b.SyncMS, "sync-ms", 0, "make every sync of the nodes' data and anchors end this many milliseconds later")
	// Relays take readers off the replicas. None by default, since here they share the one machine. Use it to try a workload
	// with relays. See journal/decisions/reads/relays.md.
	flags.IntVar(&b.Relays, "relays", 0, "start this many relays too")
	// Off, since a relay may be less well guarded than the password. See journal/bugs/security/K30-a-login-for-any-relay.md.
	flags.BoolVar(&b.TrustRelays, "trust-relays", false, "with --addr and a login, use and audit the relays too, which shows them the password")
	flags.StringVar(&b.Zone, "zone", "", "with --addr: the zone that the clients are in")
	// Gives figures that compare with Kafka's own. Off, since the native protocol is the usual one. Use it for Kafka's clients
	// or servers. See journal/measurements/kafka-speed.md.
	flags.BoolVar(&b.Kafka, "kafka", false, "use the Kafka protocol; --addr may then name any server that speaks it")
	flags.Var(&b.Part, "part", "run this share of the clients; start each part with the same workload, --addr and --meet")
	flags.StringVar(&b.Meet, "meet", "", "the host:port where part 1, which audits and reports, listens for the others")
	// Lets a workload with faults run on a cluster that the benchmark cannot break. Off, since nobody may be there to make
	// them. Use it with a script that does. See journal/measurements/measurements-before-proxies.md.
	flags.BoolVar(&b.FaultsByHand, "faults-by-hand", false, "with --addr: mark the faults, and leave doing them to you")
	flags.Int64Var(&b.startAt, "start-at", 0, "end the warm-up at this Unix time, from which the faults' at_s count")
	flags.StringVar(&b.jsonPath, "json", "", "also write the report to this file as JSON")
	flags.StringVar(&b.htmlPath, "html", "", "also write the report to this file as a web page, with charts")
	flags.StringVar(&b.svgPath, "svg", "", "also write those charts alone to this file")
	flags.Uint64Var(&b.Seed, "seed", 0, "repeat an earlier run's data and arrivals (default: new ones)")
	flags.StringVar(&b.Dir, "dir", "", "where to make the run's directory (default: the system's temporary one)")
	flags.StringVar(&b.ArchiveDir, "archive-dir", "", "where to make the run's archive, if not beside the replicas' data")
	flags.BoolVar(&b.Keep, "keep", false, "leave the replicas' data and logs behind")
	flags.StringVar(&b.profilePath, "cpu-profile", "", "write the load generator's own CPU profile to this file")
	command.MarkFlagsMutuallyExclusive("addr", "keep")
	return command
}

func (b *benchCommand) run(command *cobra.Command, arguments []string) (err error) {
	if b.Workload, err = workload.Load(arguments[0]); err == nil {
		err = b.Check()
	}
	if err != nil {
		return exitError{exitUsage, err}
	}
	for _, name := range []string{"ca", "user", "password-file"} {
		if command.Flags().Changed(name) && len(b.Addrs) == 0 {
			return usageErrorf("--%s goes with --addr; --tls secures the replicas that the run starts", name)
		}
	}
	if b.Credentials, err = b.credentials.load(); err != nil {
		return err
	}
	if !command.Flags().Changed("seed") {
		b.Seed = uint64(rand.Uint32())
	}
	if b.startAt != 0 {
		b.StartAt = time.Unix(b.startAt, 0)
	}
	b.Name, b.Progress = filepath.Base(arguments[0]), command.ErrOrStderr()
	// Emptying the files now finds a bad path before the run, and leaves no earlier result to be taken for this one.
	for _, path := range []string{b.jsonPath, b.htmlPath, b.svgPath, b.profilePath} {
		if err := writeTo(path, func(io.Writer) error { return nil }); err != nil {
			return exitError{exitUsage, err}
		}
	}
	var profile bytes.Buffer
	if b.profilePath != "" {
		b.Profile = &profile
	}
	result := bench.Run(command.Context(), b.Options)
	err = errors.Join(result.WriteText(command.OutOrStdout()),
		writeTo(b.profilePath, func(out io.Writer) error { _, err := profile.WriteTo(out); return err }),
		writeTo(b.jsonPath, result.WriteJSON), writeTo(b.htmlPath, result.WriteHTML), writeTo(b.svgPath, result.WriteSVG))
	if !result.AuditOK {
		return errors.Join(err, errors.New("the benchmark failed. "+result.Failure()))
	}
	return err
}

// writeTo replaces a file, unless there is no path.
func writeTo(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
