package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/host"
)

func newInspectCommand() *cobra.Command {
	var asJSON, entries bool
	var from uint64
	command := &cobra.Command{
		Use:   "inspect DIRECTORY",
		Short: "Verify and print a stopped replica's directory",
		Long: `Verify and print a stopped replica's data directory, without changing it. Every frame is read and checked.

It exits with 1 if anything that was synced is damaged. A torn tail is not damage, and neither is a gap that the
replica knows of and was filling in.

With --entries it prints each entry that it can read as 'tideline read --json' does, with "committed" added, and the
report goes to standard error. The cleaner's copies of earlier entries come where they lie, with "copy" added.

Given a file that ends in .set-aside in place of a directory, it prints that file's entries. The replica may be running.`,
		Example: `  tideline inspect /var/lib/tideline
  tideline inspect /var/lib/tideline --entries --from 1000 > saved.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			out, buffer := command.OutOrStdout(), bufio.NewWriter(command.OutOrStdout())
			if strings.HasSuffix(arguments[0], store.SetAsideSuffix) {
				return errors.Join(printSetAside(buffer, arguments[0], from), buffer.Flush())
			}
			if entries {
				out = command.ErrOrStderr()
			} else if command.Flags().Changed("from") {
				return usageErrorf("--from goes with --entries")
			}
			report, err := host.Inspect(arguments[0], func(frame wire.Frame, committed bool) error {
				if err := command.Context().Err(); err != nil || !entries || frame.EndIndex() <= wire.Index(from) {
					return err
				}
				return printFrame(buffer, frame, committed, from)
			})
			if err = errors.Join(err, buffer.Flush()); err != nil {
				return err
			}
			if err = printInspection(out, report, asJSON); err == nil && len(report.Damage) > 0 {
				err = fmt.Errorf("%s is damaged", arguments[0])
			}
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print the report as a JSON object")
	// Saves what a stopped disk holds. Off, since it prints the whole log. Use it before you empty a forked replica.
	command.Flags().BoolVar(&entries, "entries", false, "print the entries, one JSON object a line")
	command.Flags().Uint64Var(&from, "from", 0, "the index of the first entry to print")
	return command
}

func printSetAside(out io.Writer, file string, from uint64) error {
	frames, damage := host.ReadSetAside(file)
	for _, frame := range frames {
		if err := printFrame(out, frame, false, from); err != nil {
			return err
		}
	}
	return damage
}

func printFrame(out io.Writer, frame wire.Frame, committed bool, from uint64) (failure error) {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	printRecords := func(delivery wire.Delivery, isCopy bool) {
		entry := client.Entry{Index: uint64(delivery.Index), Offset: uint64(delivery.Batch.Offset())}
		err := delivery.Batch.Records(func(record wire.Record) {
			entry.Record = client.Record{
				Stream: delivery.Stream, Time: time.UnixMilli(record.Time), Key: record.Key, Value: record.Value,
			}
			for _, header := range record.Headers {
				entry.Headers = append(entry.Headers, client.Header(header))
			}
			if entry.Index >= from && failure == nil {
				failure = encoder.Encode(struct {
					entryJSON
					Committed bool `json:"committed"`
					Copy      bool `json:"copy,omitempty"`
				}{entryAsJSON(entry), committed, isCopy})
			}
			entry.Index, entry.Offset = entry.Index+1, entry.Offset+1
		})
		failure = cmp.Or(failure, err)
	}
	printBatch := func(delivery wire.Delivery, isCopy bool) {
		if !delivery.Batch.IsBlanked() {
			printRecords(delivery, isCopy)
			return
		}
		err := delivery.Batch.Cut(func(wire.Offset, *wire.RawRecord) wire.Cause { return wire.Live }, func(section wire.Section) {
			if section.Cause == wire.Live {
				printRecords(wire.Delivery{Stream: delivery.Stream, Index: delivery.Index + wire.Index(section.Skip), Batch: section.Batch}, isCopy)
			}
		})
		failure = cmp.Or(failure, err)
	}
	err := frame.Walk(func(delivery wire.Delivery) { printBatch(delivery, false) }, func(command wire.Command) {
		if pack, isPack := command.(*wire.Pack); isPack {
			err := packs.Batches(pack, func(delivery wire.Delivery) { printBatch(delivery, true) })
			failure = cmp.Or(failure, err)
		}
	})
	return cmp.Or(failure, err)
}

// inspection is a report as it is printed. Positions are written as segment+byte.
type inspection struct {
	Empty      bool                   `json:"empty"`
	Cluster    wire.ClusterID         `json:"cluster"`
	Node       wire.NodeID            `json:"node"`
	Members    []wire.NodeID          `json:"members"`
	Standing   string                 `json:"standing"`
	Copied     bool                   `json:"copied"`
	Term       wire.Term              `json:"term"`
	Vote       wire.NodeID            `json:"vote"`
	Checkpoint string                 `json:"checkpoint"`
	LastTerm   wire.Term              `json:"last_term"`
	End        string                 `json:"end"`
	Entries    wire.Index             `json:"entries"`
	Committed  wire.Index             `json:"committed"`
	Archived   wire.Segment           `json:"archived_segments"`
	TornTail   bool                   `json:"torn_tail"`
	History    []string               `json:"history"`
	Segments   []rescue.SegmentReport `json:"segments"`
	Gaps       []string               `json:"gaps"`
	SetAside   []string               `json:"set_aside"`
	Damage     []string               `json:"damage"`
}

func inspectionOf(r *rescue.Report) inspection {
	i := inspection{
		Empty: r.Manifest == nil, Members: []wire.NodeID{}, Copied: r.Copied, LastTerm: r.Last.Term, End: r.Last.End.String(),
		Entries: r.Entries, Committed: r.Committed, Archived: r.Archived, TornTail: r.Torn, History: []string{},
		Segments: append([]rescue.SegmentReport{}, r.Segments...), Gaps: []string{}, Damage: append([]string{}, r.Damage...),
		SetAside: append([]string{}, r.SetAside...),
	}
	if m := r.Manifest; m != nil {
		i.Cluster, i.Node, i.Standing, i.Term, i.Vote = m.Cluster, m.Node, m.Hard.Standing.String(), m.Hard.Term, m.Hard.Vote
		i.Checkpoint = fmt.Sprintf("%d bytes, as of %v", m.Checkpoint.Length, m.Checkpoint.LogID.End)
		for _, gap := range m.Missing {
			i.Gaps = append(i.Gaps, fmt.Sprintf("from %v to %v", gap.From, gap.To))
		}
	}
	for _, member := range r.Members {
		i.Members = append(i.Members, member.ID)
	}
	for _, termStart := range r.History {
		i.History = append(i.History, fmt.Sprintf("term %d of cluster %v, from %v", termStart.Term, termStart.Cluster, termStart.Start))
	}
	return i
}

func printInspection(out io.Writer, report *rescue.Report, asJSON bool) error {
	i := inspectionOf(report)
	if asJSON {
		return json.NewEncoder(out).Encode(i)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	rows := func(label string, values ...string) {
		for _, value := range values {
			fmt.Fprintf(table, "%s\t%s\n", label, value)
		}
	}
	if i.Empty {
		rows("log", "none")
	} else {
		rows("replica", fmt.Sprintf("%d of %v in cluster %v", i.Node, i.Members, i.Cluster))
		rows("manifest", fmt.Sprintf("term %d, voted for %d, last %s", i.Term, i.Vote, i.Standing))
		rows("checkpoint", i.Checkpoint)
		rows("history", i.History...)
		for _, s := range i.Segments {
			rows("segment", fmt.Sprintf("%d: %d entries from index %d, in %d frames and %d bytes",
				s.Segment, s.Entries, s.FirstIndex, s.Frames, s.Bytes))
		}
		rows("archive", fmt.Sprintf("has the segments before %d", i.Archived))
		rows("log", fmt.Sprintf("ends in term %d at %s, with %d entries, of which %d are known to be committed",
			i.LastTerm, i.End, i.Entries, i.Committed))
	}
	if i.Copied {
		rows("copy", "these are not the files that the replica wrote, so it will rebuild before it votes")
	}
	if i.TornTail {
		rows("torn tail", "unsynced bytes follow the log, and the replica will cut them off")
	}
	rows("set aside", i.SetAside...)
	rows("gap", i.Gaps...)
	rows("DAMAGE", i.Damage...)
	if len(i.Damage) == 0 {
		rows("damage", "none")
	}
	return table.Flush()
}
