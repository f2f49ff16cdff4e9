package security

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// cluster is three running replicas that have security. Alice may read and append to "a.", and use groups "a.". Bob
// has the same for "b.". Both may append to "shared", and neither may read it.
type cluster struct {
	*local.Cluster
	t         *testing.T
	ctx       context.Context // Ends only a test that hangs.
	dir       string
	passwords map[string]string
}

func startCluster(t *testing.T, changes ...func(*config.Config)) *cluster {
	t.Parallel()
	c := &cluster{t: t, Cluster: localtest.Start(t, local.Options{Secure: true, Replicas: 3,
		Configure: func(settings *config.Config) {
			settings.SegmentMB = 2
			for _, change := range changes {
				change(settings)
			}
		}})}
	c.ctx, c.dir = patient(t), filepath.Dir(c.Node(1).ConfigPath)
	c.passwords = map[string]string{"admin": c.Admin().Password}
	for _, name := range []string{"alice", "bob"} {
		own := name[:1] + "."
		c.passwords[name] = c.user("add", name, "--read", own, "--append", own+",shared*", "--groups", own)
	}
	t.Cleanup(c.checkNoSecretIsLogged)
	return c
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	t.Cleanup(cancel)
	return ctx
}

func errorOf[T any](_ T, err error) error { return err }

// expect requires that an error is the one wanted, which may be none.
func (c *cluster) expect(what string, err, want error) {
	c.t.Helper()
	if !errors.Is(err, want) {
		c.t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

func (c *cluster) awaitLogs(phrase string) {
	c.t.Helper()
	for _, node := range c.Nodes() {
		c.eventually(node.String()+" logs "+phrase, func() bool { return strings.Contains(node.Log(), phrase) })
	}
}

func (c *cluster) checkNoSecretIsLogged() {
	text := string(localtest.Get(os.ReadFile(filepath.Join(c.dir, security.UsersFile)))(c.t))
	for _, node := range c.Nodes() {
		text += node.Log()
	}
	for name, password := range c.passwords {
		if strings.Contains(text, password) {
			c.t.Errorf("the password of %s is in a log or in the file of users", name)
		}
	}
}

// run runs the program with more environment, and returns its exit code and all that it printed.
func run(t *testing.T, environment []string, input string, arguments ...string) (code int, out, complaints string) {
	t.Helper()
	command := exec.CommandContext(patient(t), localtest.Binary(t), arguments...)
	var stdout, stderr strings.Builder
	command.Env = append(os.Environ(), environment...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(stdout.String()), stderr.String()
}

func succeed(t *testing.T, environment []string, arguments ...string) string {
	t.Helper()
	code, out, complaints := run(t, environment, "", arguments...)
	if code != 0 {
		t.Fatalf("%v: exit code %d: %s", arguments, code, complaints)
	}
	return out
}

func (c *cluster) user(arguments ...string) string {
	return succeed(c.t, c.environmentOf("admin"), slices.Concat([]string{"user"}, arguments, []string{"--timeout", "2m"})...)
}

func (c *cluster) environmentOf(user string) []string {
	return []string{
		"TIDELINE_ADDR=" + strings.Join(c.Addrs(), ","), "TIDELINE_CA=" + filepath.Join(c.dir, security.AuthorityFile),
		"TIDELINE_USER=" + user, "TIDELINE_PASSWORD=" + c.passwords[user],
	}
}

func (c *cluster) leader() *local.Node { return localtest.Get(c.Settle(c.ctx))(c.t) }

func (c *cluster) connect(settings client.Config) *client.Client {
	settings.Addrs = c.Addrs()
	log := localtest.Get(client.New(settings))(c.t)
	c.t.Cleanup(func() { log.Close() })
	return log
}

func (c *cluster) as(user, clientID string) *client.Client {
	return c.connect(client.Config{TLS: c.Admin().TLS, User: user, Password: c.passwords[user], ClientID: clientID, TrustRelays: true})
}

// values is everything in the log, as "stream=value stream=value".
func (c *cluster) values() string {
	var values []string
	for entry, err := range c.as("admin", "").Read(c.ctx, client.Query{Linearizable: true}) {
		localtest.Must(c.t, err)
		values = append(values, entry.Stream+"="+string(entry.Value))
	}
	return strings.Join(values, " ")
}

func (c *cluster) holds(want string) {
	c.t.Helper()
	if got := c.values(); got != want {
		c.t.Errorf("the log holds %q, want %q", got, want)
	}
}

// files is the cluster's own authority, for making certificates.
func (c *cluster) files() securitytest.Cluster {
	return securitytest.Cluster{T: c.t, Dir: c.dir, ID: c.Node(1).Config.Cluster}
}

// foreign is another authority, which claims the same cluster.
func (c *cluster) foreign() securitytest.Cluster { return securitytest.NewCluster(c.t, c.files().ID) }

func (c *cluster) trustingAnother() *tls.Config {
	return localtest.Get(security.Trusting(filepath.Join(c.foreign().Dir, security.AuthorityFile)))(c.t)
}

// presenting trusts the cluster, and offers a replica's certificate.
func (c *cluster) presenting(replica config.Config) *tls.Config {
	settings, pair := c.Admin().TLS.Clone(), localtest.Get(tls.LoadX509KeyPair(replica.Security.Cert, replica.Security.Key))(c.t)
	settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	return settings
}
