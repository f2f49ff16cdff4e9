// Assay audits a Tideline cluster from the outside. It is not part of the tideline program. See README.md.
//
//	assay record --addr A,B --dir history --machine 1 --duration 5m --rate 50000
//	assay check --dir history --faults faults.json
//	assay fleet serve|record|check --hosts hosts.txt --clusters 200
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tideline/assay/check"
	"tideline/assay/record"
)

func main() {
	root := &cobra.Command{Use: "assay", Short: "Audit a Tideline cluster from the outside", SilenceUsage: true}
	root.AddCommand(recordCommand(), checkCommand(), fleetCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func recordCommand() *cobra.Command {
	var load record.Load
	var duration time.Duration
	var authority string
	command := &cobra.Command{
		Use:   "record --addr A,B",
		Short: "Load a new cluster, and record all that is sent and answered",
		RunE: func(command *cobra.Command, _ []string) error {
			if authority != "" {
				certificates, err := os.ReadFile(authority)
				if err != nil {
					return err
				}
				load.TLS, load.Password = &tls.Config{RootCAs: x509.NewCertPool()}, os.Getenv("TIDELINE_PASSWORD")
				load.TLS.RootCAs.AppendCertsFromPEM(certificates)
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			return record.Run(ctx, load)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&load.Addrs, "addr", nil, "replicas to start from")
	// Checks writes through relays. Unset, since a cluster may have none. Set it if the faults leave one sound.
	flags.StringSliceVar(&load.RelayAddrs, "relay-addr", nil, "add writers that can reach only these relays")
	// Checks the other two doors. Off, since a cluster may lack them. Set it if it has both. See journal/audit-doors-and-fleet.md.
	flags.IntVar(&load.DoorRate, "door-rate", 0, "use the HTTP and Kafka doors too, with so many Kafka appends a second")
	// Has the log tell one machine's producers apart. Off, since producers usually share a default client.id. Use it to check
	// the other case.
	flags.BoolVar(&load.OwnClientIDs, "own-client-ids", false, "give each Kafka producer a client.id of its own")
	// Checks a cluster through TLS and a login. Unset, since one without security speaks no TLS. No gain to measure. No
	// journal entry covers it.
	flags.StringVar(&authority, "ca", "", "the authority's certificate, for a cluster that has security")
	flags.StringVar(&load.User, "user", "", "with --ca, a user with every right, whose password is TIDELINE_PASSWORD")
	flags.StringVar(&load.Dir, "dir", "history", "where to write the history")
	flags.Uint32Var(&load.Machine, "machine", 0, "a small number that no other recorder of this history has")
	flags.Uint64Var(&load.Seed, "seed", 1, "the seed of the workload's choices")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to append")
	flags.IntVar(&load.Rate, "rate", 50_000, "appends a second")
	flags.IntVar(&load.Writers, "writers", 100, "clients that share the rate")
	flags.IntVar(&load.Followers, "followers", 300, "clients that follow one stream each")
	flags.Uint64Var(&load.Reread, "reread", 100_000, "how many of the last entries every replica must serve at the end")
	command.MarkFlagRequired("addr")
	return command
}

func checkCommand() *cobra.Command {
	return judgeCommand("check.Fault", func(dir string, faults []check.Fault, skew time.Duration) (any, bool, error) {
		report, err := check.History(dir, faults, skew)
		return report, len(report.Broken) == 0, err
	})
}

func judgeCommand[Fault any](faultType string,
	judge func(dir string, faults []Fault, skew time.Duration) (report any, passed bool, err error)) *cobra.Command {
	var dir, schedule string
	var skew time.Duration
	command := &cobra.Command{
		Use:   "check",
		Short: "Hold what was recorded to the promises, and exit with 1 if it breaks one",
		RunE: func(command *cobra.Command, _ []string) error {
			faults, err := readFaults[Fault](schedule)
			if err != nil {
				return err
			}
			report, passed, err := judge(dir, faults, skew)
			if err != nil {
				return err
			}
			if !passed {
				err = errors.New("the history does not pass")
			}
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
		},
	}
	flags := command.Flags()
	flags.StringVar(&dir, "dir", "history", "the recorders' files")
	flags.StringVar(&schedule, "faults", "", "a JSON list of "+faultType+" (default: there were none)")
	flags.DurationVar(&skew, "skew", 100*time.Millisecond, "how far the machines' clocks may differ")
	return command
}

func readFaults[Fault any](path string) (faults []Fault, err error) {
	if path == "" {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &faults)
	return faults, err
}
