package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tideline/client"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// The first bystander shares this process, so it also waits for the attacker's goroutines and collector. A second has a
// process of its own, as a real one would.
const standByCommand = "stand-by"

// startStandingBy starts that process. The function waits for its report.
func (t *target) startStandingBy(dir string, user socket.Credentials, length time.Duration) func() string {
	var report strings.Builder
	child := exec.Command(must(os.Executable()), "-for", length.String(), standByCommand,
		filepath.Join(dir, "ca.crt"), strings.Join(t.Addrs(), ","), user.User, user.Password)
	child.Stdout, child.Stderr = &report, &report
	must(0, child.Start())
	return func() string {
		child.Wait()
		return report.String()
	}
}

func standBy(arguments []string, length time.Duration) {
	bystander := must(client.New(client.Config{
		TLS: must(security.Trusting(arguments[0])), Addrs: strings.Split(arguments[1], ","), User: arguments[2], Password: arguments[3],
	}))
	defer bystander.Close()
	ctx, cancel := context.WithTimeout(context.Background(), length+5*time.Second)
	defer cancel()
	var longest time.Duration
	var appends, failed int
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if appendOne(ctx, bystander) != nil {
			failed++
		}
		appends++
		longest = max(longest, time.Since(began))
	}
	fmt.Printf("%d appends, %d failed, longest %d ms", appends, failed, longest.Milliseconds())
}
