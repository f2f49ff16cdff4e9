package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"tideline/client"
)

// printRemoval says nothing unless something is being freed, or waits to be.
func printRemoval(output io.Writer, s client.RemovalStatus) {
	var lines []string
	if s.Erasures > 0 {
		lines = append(lines, fmt.Sprintf("Unfinished erasures: %d. The oldest began at least %v ago, and waits for %s.",
			s.Erasures, time.Duration(s.ErasureSeconds)*time.Second, s.ErasureWait))
	}
	if collection := s.Collection(); collection != "" {
		lines = append(lines, "T"+s.Work()[1:]+" of the log "+collection+".")
	}
	if s.RetentionWait != "" && s.OverdueBytes > 0 {
		lines = append(lines, fmt.Sprintf("Retention is %s behind, and waits for %s.", megabytes(s.OverdueBytes), s.RetentionWait))
	} else if s.RetentionWait != "" {
		lines = append(lines, "Retention deletes nothing, and waits for "+s.RetentionWait+".")
	}
	if len(lines) > 0 {
		fmt.Fprintf(output, "\n%s\n", strings.Join(lines, "\n"))
	}
}
