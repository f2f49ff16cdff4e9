package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tideline/internal/core/replica"
)

func TestTheUnitRestartsNoMachineThatMayHaveBeenReplaced(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/tideline@.service")
	if err != nil {
		t.Fatal(err)
	}
	for halt, staysDown := range map[error]bool{
		fmt.Errorf("%w: two machines are running", replica.ErrReplaced): true,
		replica.ErrReverted:         true,
		errors.New("a sync failed"): false,
	} {
		serve := &cobra.Command{RunE: func(*cobra.Command, []string) error { return classifyHalt(halt) }}
		classifyErrors(serve)
		code := exitCodeOf(serve.RunE(serve, nil))
		if strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", code)) != staysDown {
			t.Errorf("after %q the exit code is %d, and the unit should leave it stopped: %v", halt, code, staysDown)
		}
	}
}
