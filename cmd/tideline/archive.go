package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"tideline/client"
)

const damageAdvice = `A replica that is running mends what it has a good copy of, even as it is removed. If this goes on, run
'tideline mend --addr A,B --config F' on the machine of a disk that is to be kept, or put the object back from a backup of the
archive. If no copy is left anywhere, see 'tideline give-up'.`

// printArchive is the part of `status` about the archive, and the disks that it may need.
func printArchive(output io.Writer, status client.Status) {
	archive := status.Archive
	if archive.Segments > 0 || archive.LagSeconds > 0 {
		lag := fmt.Sprintf("lags by %d s", archive.LagSeconds)
		if !archive.LagIsKnown {
			lag = "its lag is unknown"
			if archive.LagSeconds > 0 {
				lag += fmt.Sprintf(", but at least %d s", archive.LagSeconds)
			}
		}
		fmt.Fprintf(output, "\nThe archive has %d segments, and %s. The scrubber has %d left to read in this pass.\n",
			archive.Segments, lag, archive.Unscrubbed)
	}
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.Archive.Stall != "" {
			fmt.Fprintf(output, "The archive is stalled at replica %d: %s\n", node.ID, node.Status.Archive.Stall)
		}
	}
	if len(archive.Damaged) > 0 {
		fmt.Fprintf(output, "Segments %v are DAMAGED in the archive.\n%s\n", archive.Damaged, damageAdvice)
	}
	if len(archive.Disks) > 0 {
		fmt.Fprintln(output)
	}
	for _, disk := range archive.Disks {
		fmt.Fprintln(output, disk)
	}
}

// awaitDisposable waits until the disk of a removed replica may go. It fails if only the operator can bring that about.
func awaitDisposable(ctx context.Context, log *client.Client, id int, progress io.Writer) error {
	const lookEvery, reportEvery, mendPatience = 100 * time.Millisecond, 2 * time.Second, 10 * time.Second
	verdict, reportedAt, movedAt := client.DiskVerdict{ID: id}, time.Now(), time.Now()
	for {
		status, _ := log.Status(ctx)
		if at := slices.IndexFunc(status.Archive.Disks, func(disk client.DiskVerdict) bool { return disk.ID == id }); at >= 0 {
			latest := status.Archive.Disks[at]
			if latest.Unread != verdict.Unread || !slices.Equal(latest.Damaged, verdict.Damaged) || latest.Checking && len(latest.Damaged) == 0 {
				movedAt = time.Now()
			}
			verdict = latest
		}
		patience := mendPatience
		if verdict.Unread > 0 {
			patience *= 30 // The log records progress only now and then.
		}
		switch {
		case verdict.Disposable:
			_, err := fmt.Fprintln(progress, verdict)
			return err
		case len(verdict.Damaged) > 0 && time.Since(movedAt) > patience:
			return fmt.Errorf("%v, which are damaged in the archive.\n%s", verdict, damageAdvice)
		case verdict.Checking && len(verdict.Damaged) == 0 && len(status.Losses()) > 0:
			return fmt.Errorf("keep the disk of replica %d: it may have the last good copy of %v", id, status.Losses()[0])
		case verdict.Unread == 0 && time.Since(movedAt) > 6*patience:
			return fmt.Errorf("the cluster is not checking its other copies, so it may lack a leader, room or an [archive]; %s", keepAdvice(id))
		case time.Since(reportedAt) >= reportEvery:
			fmt.Fprintf(progress, "%v%s\n", verdict, describeStall(status))
			reportedAt = time.Now()
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting; %s", keepAdvice(id))
		}
	}
}

func keepAdvice(id int) string {
	return fmt.Sprintf("keep the disk of replica %d until 'tideline status' says that it may go", id)
}

func describeStall(status client.Status) string {
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.Archive.Stall != "" {
			return fmt.Sprintf("; replica %d %s", node.ID, node.Status.Archive.Stall)
		}
	}
	return ""
}
