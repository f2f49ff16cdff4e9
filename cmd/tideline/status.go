package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newStatusCommand() *cobra.Command {
	var cluster connection
	var asJSON bool
	command := &cobra.Command{
		Use:   "status --addr A,B",
		Short: "Show who leads, and how each replica is doing",
		Long: `Ask every replica and relay about itself. One that does not answer within a second has the role "unreachable".
The command fails only if no replica answers. With --json, "leader" is 0 while there is none,
and "waiting" says why, if the replicas know.`,
		Example: `  tideline status --addr 127.0.0.1:7100
  tideline status --addr 127.0.0.1:7100 --json | jq .leader`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.with(func(log *client.Client) error {
				status, err := log.Status(command.Context())
				switch {
				case errors.Is(err, client.ErrUnauthenticated):
					return exitError{exitFailed, fmt.Errorf("%w\n%s", err, adviceFor(err))}
				case err != nil:
					return exitError{exitFailed, fmt.Errorf("%w\nCheck --addr, and that the replicas are running.", err)}
				}
				if asJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(statusAsJSON(status))
				}
				return printStatus(command.OutOrStdout(), status)
			})
		},
	}
	cluster.addFlags(command, "how long to wait for the first replica")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

const unreachable = "unreachable"

func printStatus(output io.Writer, status client.Status) error {
	leader := "no leader: one is elected once a majority of the replicas are in touch"
	if status.Leader != 0 {
		leader = fmt.Sprintf("replica %d leads", status.Leader)
	}
	if status.Wait != nil {
		leader = fmt.Sprintf("no leader: %v", status.Wait)
	}
	fmt.Fprintf(output, "cluster %s, %s\n\n", status.Cluster, leader)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tADDRESS\tROLE\tDISK\tTERM\tENTRIES\tFREE\tRELEASE\tNOTES")
	for _, node := range status.Nodes {
		if s := node.Status; s != nil {
			disk, entries, free := s.Standing, fmt.Sprint(s.Entries), "-"
			if s.Room.IsMeasured {
				free = fmt.Sprintf("%.1f GB", float64(s.Room.FreeBytes)/1e9)
			}
			if wire.NodeID(node.ID).IsGateway() {
				disk, entries = "-", "-"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\n",
				node.ID, node.Addr, s.Role, disk, s.Term, entries, free, cmp.Or(node.Release, "-"), notesOn(node, status))
		} else if errors.Is(node.Err, client.ErrRelayAvoided) {
			fmt.Fprintf(table, "%d\t%s\t%s\t-\t-\t-\t-\t-\tnot asked: --relays shows it the password\n", node.ID, node.Addr, wire.Relay)
		} else {
			fmt.Fprintf(table, "%d\t%s\t%s\t-\t-\t-\t-\t%s\t\n", node.ID, node.Addr, unreachable, cmp.Or(node.Release, "-"))
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if warning := placementOf(status); warning != "" {
		fmt.Fprintf(output, "\n%s\n", warning)
	}
	printUpgrade(output, status)
	printArchive(output, status)
	printRemoval(output, status.Removal)
	return printSharedAnchors(output, status)
}

func printSharedAnchors(output io.Writer, status client.Status) (err error) {
	var sharing []string
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.AnchorSharesDevice {
			sharing = append(sharing, fmt.Sprint(node.ID))
		}
	}
	if len(sharing) > 0 {
		_, err = fmt.Fprintf(output, "\nThe anchor shares a device with the data on: %s.\n%s\n", strings.Join(sharing, ", "), sharedAnchorAdvice)
	}
	return err
}

func notesOn(node client.Node, cluster client.Status) string {
	var notes []string
	if node.Status.Zone != "" {
		notes = append(notes, "zone "+node.Status.Zone)
	}
	if wire.NodeID(node.ID).IsEdge() {
		notes = append(notes, fmt.Sprintf("edge of %d", node.Status.Source))
	} else if wire.NodeID(node.ID).IsGateway() {
		notes = append(notes, "gateway: keeps no log")
	} else if node.Status.Source != 0 {
		notes = append(notes, fmt.Sprintf("follows %d", node.Status.Source))
	}
	if node.Status.LagIsUnknown {
		notes = append(notes, "lag unknown")
	} else if isRelay(node) && node.Status.Standing == wire.Proven.String() {
		notes = append(notes, fmt.Sprintf("lags by up to %.1f s", node.Status.Lag.Seconds()))
	}
	if node.Status.Leader == 0 && isRelay(node) {
		notes = append(notes, "not keeping up with a leader")
	} else if wait := node.Status.Wait; wait != nil && len(wait.For) > 0 {
		notes = append(notes, "waits for "+wire.NameReplicas(wait.For))
	} else if node.Status.Leader == 0 {
		notes = append(notes, "not in touch with a leader")
	}
	if node.Replaces != 0 {
		notes = append(notes, fmt.Sprintf("will replace %d", node.Replaces))
	}
	if missing := node.Status.MissingBytes; missing > 0 {
		notes = append(notes, fmt.Sprintf("%s to fill in", megabytes(missing)))
	}
	if len(node.Status.Unfound) > 0 {
		notes = append(notes, fmt.Sprintf("cannot find %v", node.Status.Unfound[0]))
	}
	if node.Status.DiskFull {
		notes = append(notes, "disk full")
	} else if room := node.Status.Room; room.IsLow && room.LastsSeconds > 0 {
		notes = append(notes, fmt.Sprintf("disk full in %v at this pace", time.Duration(room.LastsSeconds)*time.Second))
	} else if room.IsLow {
		notes = append(notes, "disk nearly full")
	}
	if node.Status.DiskRationed {
		notes = append(notes, "disks nearly full: it refuses a user's writes")
	}
	if node.Status.NoMemoryMark {
		notes = append(notes, "no memory mark: a restart counts as a reboot")
	}
	if node.Status.Unconfirmed > 0 {
		notes = append(notes, fmt.Sprintf("unconfirmed resumes: %d", node.Status.Unconfirmed))
	}
	if model := modelOf(cluster); node.Status.UsersDigest != model.Status.UsersDigest {
		notes = append(notes, fmt.Sprintf("users differ from those of %d", model.ID))
	}
	return strings.Join(notes, ", ")
}

// modelOf is the node that the others are compared with: the leader, or else the first that answered.
func modelOf(cluster client.Status) (model client.Node) {
	for _, node := range cluster.Nodes {
		if node.Status != nil && (model.Status == nil || node.ID == cluster.Leader) {
			model = node
		}
	}
	return model
}

// allRelays asks the relays for one another, if there are more than one node's status names.
func allRelays(ctx context.Context, log *client.Client, one *client.ReplicaStatus) (relays []client.Member, err error) {
	if one.Population <= len(one.Relays) {
		return one.Relays, nil
	}
	status, err := log.Status(ctx)
	for _, node := range status.Nodes {
		if isRelay(node) {
			relays = append(relays, node.Member)
		}
	}
	return relays, err
}

func isRelay(node client.Node) bool { return wire.NodeID(node.ID).IsRelay() }

func megabytes(bytes uint64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

type statusJSON struct {
	Cluster string     `json:"cluster"`
	Log     string     `json:"log"`
	Leader  int        `json:"leader"`
	Format  int        `json:"format"`
	Nodes   []nodeJSON `json:"nodes"`
	Waiting *waitJSON  `json:"waiting,omitempty"`

	Archive   client.ArchiveStatus `json:"archive"`
	Removal   client.RemovalStatus `json:"removal"`
	Placement string               `json:"placement_warning,omitempty"`
}

type waitJSON struct {
	Cause     string `json:"cause"`
	For       []int  `json:"for"`
	Resumable bool   `json:"resumable"`
	Detail    string `json:"detail"`
}

func waitAsJSON(wait *client.Wait) *waitJSON {
	if wait == nil {
		return nil
	}
	return &waitJSON{wait.Cause, append([]int{}, wait.For...), wait.Resumable, wait.String()}
}

type nodeJSON struct {
	ID      int    `json:"id"`
	Role    string `json:"role"`
	Addr    string `json:"addr"`
	Peer    string `json:"peer"`
	Kafka   string `json:"kafka"`
	HTTP    string `json:"http"`
	Voter   bool   `json:"voter"`
	Release string `json:"release,omitempty"`
	Error   string `json:"error,omitempty"`
	*reportJSON
}

// reportJSON is left out for a replica that did not answer.
type reportJSON struct {
	NewestFormat int     `json:"newest_format"`
	Standing     string  `json:"standing"`
	Term         uint64  `json:"term"`
	Leader       int     `json:"leader"`
	Source       int     `json:"source,omitempty"`
	Depth        int     `json:"depth,omitempty"`
	Lag          float64 `json:"lag_seconds,omitempty"`
	LagIsUnknown bool    `json:"lag_unknown,omitempty"`
	Zone         string  `json:"zone,omitempty"`
	Entries      uint64  `json:"entries"`
	Streams      uint64  `json:"streams"`
	Clients      uint64  `json:"clients"`
	MissingBytes uint64  `json:"missing_bytes"`
	FirstLocal   uint64  `json:"first_local_segment"`
	Archived     uint64  `json:"archived_segments"`
	ArchiveStall string  `json:"archive_stall,omitempty"`
	DiskFull     bool    `json:"disk_full"`
	DiskRationed bool    `json:"disk_rationed"`
	Unconfirmed  uint64  `json:"unconfirmed_resumes"`
	UsersDigest  uint32  `json:"users_digest,omitempty"`
	SharedAnchor bool    `json:"anchor_shares_device"`
	NoMemoryMark bool    `json:"no_memory_mark"`

	Room    *roomJSON `json:"room,omitempty"`
	Absent  []int     `json:"absent_voters,omitempty"`
	Waiting *waitJSON `json:"waiting,omitempty"`
}

type roomJSON struct {
	FreeBytes    uint64 `json:"free_bytes"`
	LastsSeconds uint64 `json:"lasts_seconds,omitempty"`
	IsLow        bool   `json:"low"`
}

func statusAsJSON(status client.Status) statusJSON {
	object := statusJSON{Cluster: status.Cluster, Log: status.Log, Leader: status.Leader, Nodes: []nodeJSON{}, Waiting: waitAsJSON(status.Wait)}
	object.Format, _ = status.Formats()
	object.Archive, object.Removal, object.Placement = status.Archive, status.Removal, placementOf(status)
	for _, node := range status.Nodes {
		row := nodeJSON{
			ID: node.ID, Role: unreachable, Addr: node.Addr, Peer: node.Peer, Kafka: node.Kafka, HTTP: node.HTTP,
			Voter: !node.Learner && !isRelay(node), Release: node.Release,
		}
		if s := node.Status; s != nil {
			row.Role, row.reportJSON = s.Role, &reportJSON{
				Standing: s.Standing, Term: s.Term, Leader: s.Leader, Entries: s.Entries, Streams: s.Streams,
				Clients: s.Clients, MissingBytes: s.MissingBytes, FirstLocal: s.FirstLocal, Archived: s.Archived,
				DiskFull: s.DiskFull, DiskRationed: s.DiskRationed, Unconfirmed: s.Unconfirmed, Source: s.Source, UsersDigest: s.UsersDigest,
				SharedAnchor: s.AnchorSharesDevice, NoMemoryMark: s.NoMemoryMark, Absent: s.Absent, Waiting: waitAsJSON(s.Wait),
				ArchiveStall: s.Archive.Stall, Depth: s.Depth, LagIsUnknown: s.LagIsUnknown, Zone: s.Zone, NewestFormat: s.NewestFormat,
			}
			if s.Room.IsMeasured {
				row.Room = &roomJSON{s.Room.FreeBytes, s.Room.LastsSeconds, s.Room.IsLow}
			}
			if !s.LagIsUnknown {
				row.Lag = s.Lag.Seconds()
			}
		} else {
			row.Error = node.Err.Error()
		}
		if errors.Is(node.Err, client.ErrRelayAvoided) {
			row.Role = wire.Relay.String()
		}
		object.Nodes = append(object.Nodes, row)
	}
	return object
}
