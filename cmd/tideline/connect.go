package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
)

// connection is the flags of every command that talks to a cluster.
type connection struct {
	config client.Config
	credentials
	context     string
	trustRelays bool
}

func (c *connection) addFlags(command *cobra.Command, timeoutHelp string) {
	command.Flags().StringSliceVar(&c.config.Addrs, "addr", nil, "some replicas, as host:port,host:port (default: TIDELINE_ADDR, the current context, or those of 'tideline dev')")
	command.Flags().StringVar(&c.context, "context", "", "the saved context to use: see 'tideline context'")
	command.Flags().DurationVar(&c.config.Timeout, "timeout", 10*time.Second, timeoutHelp)
	command.Flags().StringVar(&c.config.Zone, "zone", os.Getenv("TIDELINE_ZONE"), "prefer the nodes in this zone (default: TIDELINE_ZONE)")
	command.Flags().StringVar(&c.config.Cluster, "cluster", "", "the ID of the only cluster to accept, which a rehearsal requires")
	c.credentials.addFlags(command)
	// Lets a command use and show the relays. Off, since a relay may be less well guarded than the password. Use it if yours
	// are guarded as replicas are. See journal/decisions/security/charging-users.md.
	command.Flags().BoolVar(&c.trustRelays, "relays", false, "with security, log in at relays too, which shows them the password")
}

// with runs some work with a client, and gives its error an exit code and advice.
func (c *connection) with(work func(*client.Client) error) error {
	proof, err := c.resolve()
	switch {
	case err != nil:
		return err
	case len(c.config.Addrs) == 0:
		return usageErrorf("--addr is empty: give the address of one or more replicas, as host:port,host:port")
	case c.config.Timeout <= 0:
		return usageErrorf("--timeout must be more than zero")
	}
	c.config.TLS, c.config.User, c.config.Password, c.config.Token = proof.TLS, proof.User, proof.Password, proof.Token
	c.config.AvoidRelays = (proof.Password != "" || proof.Token != nil) && !c.trustRelays
	c.config.TrustRelays = c.trustRelays
	log, err := client.New(c.config)
	if err != nil {
		return exitError{exitUsage, err}
	}
	defer log.Close()
	return explain(work(log))
}

// resolve fills in what the flags leave out, from a context or else from the environment.
func (c *connection) resolve() (socket.Credentials, error) {
	hasAddr := c.config.Addrs != nil // An empty --addr is more likely a forgotten variable than a wish for another cluster.
	saved, err := chooseContext(c.context, hasAddr)
	switch {
	case err != nil:
		return socket.Credentials{}, err
	case saved == nil:
		if !hasAddr {
			c.config.Addrs = defaultAddrs()
		}
		return c.load()
	case !hasAddr:
		c.config.Addrs = saved.Addrs
	}
	return c.or(saved.login()).read("", "")
}

// defaultAddrs are those in the environment, or else a majority of the replicas that "tideline dev" starts.
func defaultAddrs() (addrs []string) {
	if given, isSet := os.LookupEnv("TIDELINE_ADDR"); isSet {
		return strings.Split(strings.ReplaceAll(given, " ", ""), ",")
	}
	for replica := range 3 {
		addrs = append(addrs, fmt.Sprintf("127.0.0.1:%d", local.DefaultPort+replica))
	}
	return addrs
}

func usageErrorf(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}

// partlyDone is for a failure after the command has changed something. A refusal then speaks only for the last step.
func partlyDone(done string, cause error) error {
	return exitError{exitUnknown, fmt.Errorf("%s, but the next step failed: %w", done, cause)}
}

func explain(err error) error {
	if _, coded := errors.AsType[exitError](err); err == nil || coded {
		return err
	}
	if advice := adviceFor(err); advice != "" {
		err = fmt.Errorf("%w\n%s", err, advice)
	}
	switch {
	case errors.Is(err, client.ErrUnknown):
		return exitError{exitUnknown, err}
	case errors.Is(err, client.ErrRefused):
		return exitError{exitRefused, err}
	}
	return err
}

func adviceFor(err error) string {
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok, errors.Is(err, client.ErrUnchecked):
		return ""
	case errors.Is(err, client.ErrUnknown), errors.Is(err, client.ErrUnavailable):
		return "Check --addr, and see which replicas are up with 'tideline status'."
	case errors.Is(err, client.ErrSequenceGap):
		return fmt.Sprintf("The next number for this client ID is %d: use --seq %[1]d.", failure.LastSequence+1)
	case errors.Is(err, client.ErrConditionFailed):
		return "Nothing was saved. Read what has been added, and then try again."
	case errors.Is(err, client.ErrClientRetired):
		return "A retired ID can never be used again: choose another --client-id."
	case errors.Is(err, client.ErrBeyondEnd):
		return "Choose a smaller index or offset."
	case errors.Is(err, client.ErrGone):
		return "Leave out --from to start at the oldest entry that is kept."
	case errors.Is(err, client.ErrDiskFull):
		return "Free some space on the replicas, delete a topic, or lower retain_mb. Appends resume by themselves."
	case errors.Is(err, client.ErrUnauthenticated):
		return "Check --ca, and --user and --password-file or else --token-file. With --addr, a context's login is used only if --context names it."
	case errors.Is(err, client.ErrDenied):
		return "An operator can see and change a user's rights with 'tideline user'."
	case errors.Is(err, client.ErrUnsafe):
		return "See which replicas are down or behind with 'tideline status'."
	}
	return ""
}
