package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/tools/local/localtest"
)

const byCertificate, byPassword = "127.0.0.2", "127.0.0.3"

func startWithListeners(t *testing.T) *cluster {
	return startCluster(t, func(settings *config.Config) {
		securitytest.AddListener(settings, "services", byCertificate, config.ByCertificate)
		securitytest.AddListener(settings, "outside", byPassword, "")
	})
}

// at is one of a node's addresses, on a listener's host.
func at(host, own string) string { return strings.Replace(own, "127.0.0.1", host, 1) }

// onlyTo stands for a network from which only one listener can be reached.
func (c *cluster) onlyTo(host string) socket.Dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, host+":") {
			c.t.Errorf("a client of %s was sent to %s", host, address)
		}
		return socket.DialTCP(ctx, address)
	}
}

func (c *cluster) holding(certificatePath, keyPath string) *tls.Config {
	settings := c.Admin().TLS.Clone()
	localtest.Must(c.t, security.Present(settings, certificatePath, keyPath))
	return settings
}

func (c *cluster) franzAt(host string, settings *tls.Config, options ...kgo.Opt) *kgo.Client {
	settings = settings.Clone()
	settings.ServerName = host
	kafka := localtest.Get(kgo.NewClient(append([]kgo.Opt{kgo.SeedBrokers(at(host, c.Node(1).Config.Kafka), at(host, c.Node(2).Config.Kafka)),
		kgo.MetadataMinAge(50 * time.Millisecond), kgo.AllowAutoTopicCreation(),
		kgo.Dialer(func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := c.onlyTo(host)(ctx, address)
			if err != nil {
				return nil, err
			}
			return tls.Client(connection, settings), nil
		})}, options...)...))(c.t)
	c.t.Cleanup(kafka.Close)
	return kafka
}

func TestClientsStayOnTheirListenersAcrossALeadersKill(t *testing.T) {
	c := startWithListeners(t)
	badge := c.holding(c.files().Client("alice"))
	writer := localtest.Get(client.New(client.Config{
		Addrs: []string{at(byCertificate, c.Node(1).Config.Addr)}, TLS: badge, Dial: c.onlyTo(byCertificate), Timeout: localtest.Patience,
	}))(t)
	defer writer.Close()
	localtest.Get(writer.Append(c.ctx, record("a.1", "0")))(t)
	groups := []*kgo.Client{
		c.franzAt(byCertificate, badge, kgo.ConsumeTopics("a.1"), kgo.ConsumerGroup("a.services")),
		c.franzAt(byPassword, c.Admin().TLS, kgo.ConsumeTopics("a.1"), kgo.ConsumerGroup("a.outside"), kgo.SASL(mechanisms("alice", c.passwords["alice"])[0])),
	}
	awaitAll := func(value string) {
		for _, group := range groups {
			c.eventually("a group reads "+value, func() bool {
				return slices.ContainsFunc(group.PollFetches(c.ctx).Records(), func(r *kgo.Record) bool { return string(r.Value) == value })
			})
		}
	}
	awaitAll("0")
	c.leader().Kill()
	localtest.Get(writer.Append(c.ctx, record("a.1", "1")))(t)
	awaitAll("1")
}

func TestACertificateGivesItsUsersRightsAtEveryDoor(t *testing.T) {
	c := startWithListeners(t)
	node := c.Node(1).Config
	certificate, key := c.files().Client("alice")
	badge := c.holding(certificate, key)
	environment := []string{
		"TIDELINE_ADDR=" + at(byCertificate, node.Addr), "TIDELINE_CA=" + filepath.Join(c.dir, security.AuthorityFile),
		"TIDELINE_CERT_FILE=" + certificate, "TIDELINE_KEY_FILE=" + key,
	}
	for stream, want := range map[string]int{"a.native": 0, "b.native": 3} {
		if code, _, said := run(t, environment, "v\n", "append", "--stream", stream, "--timeout", "2m"); code != want {
			t.Errorf("an append to %s ended with %d: %s", stream, code, said)
		}
	}
	kafka := c.franzAt(byCertificate, badge)
	c.expect("her own topic", c.produce(kafka, "a.kafka", "v"), nil)
	c.expect("another's", c.produce(kafka, "b.kafka", "v"), kerr.TopicAuthorizationFailed)
	c.holds("a.native=v a.kafka=v")

	get := func(settings *tls.Config, host, path string) string {
		response := localtest.Get(c.browser(settings).Get("https://" + at(host, node.HTTP) + path))(t)
		defer response.Body.Close()
		return fmt.Sprint(response.StatusCode, " ", string(localtest.Get(io.ReadAll(response.Body))(t)))
	}
	if status := get(badge, byCertificate, "/v1/status"); !strings.HasPrefix(status, "200") || strings.Contains(status, "127.0.0.1") {
		t.Errorf("the status is %s", status)
	}
	expired := func(certificate *x509.Certificate) { certificate.NotAfter = time.Now().Add(-time.Minute) }
	for _, try := range []struct {
		settings         *tls.Config
		host, path, want string
		status           int
	}{
		{badge, byCertificate, "/v1/read?stream=a.native", "a.native", http.StatusOK},
		{badge, byCertificate, "/v1/read?stream=b.native", "no right", http.StatusForbidden},
		{badge, byPassword, "/v1/status", "password", http.StatusUnauthorized},
		{c.Admin().TLS, byCertificate, "/healthz", "", http.StatusOK},
		{c.Admin().TLS, byCertificate, "/v1/status", "is missing", http.StatusUnauthorized},
		{c.holding(c.foreign().Client("alice")), byCertificate, "/v1/status", "authority", http.StatusUnauthorized},
		{c.holding(c.files().Client("alice", expired)), byCertificate, "/v1/status", "expired", http.StatusUnauthorized},
		{c.holding(c.files().Client("mallory")), byCertificate, "/v1/status", "no user", http.StatusUnauthorized},
		{c.presenting(node), byCertificate, "/v1/status", "a node's", http.StatusUnauthorized},
	} {
		var got string
		c.eventually("the node knows the users", func() bool { got = get(try.settings, try.host, try.path); return !strings.HasPrefix(got, "503") })
		if !strings.HasPrefix(got, fmt.Sprint(try.status)) || !strings.Contains(got, try.want) {
			t.Errorf("%s got %s, want %d and %q", try.path, got, try.status, try.want)
		}
	}
	if err := c.franzAt(byCertificate, c.holding(c.foreign().Client("alice"))).Ping(c.ctx); err == nil {
		t.Error("Kafka's door took another authority's certificate")
	}
	c.user("remove", "alice")
	c.eventually("her certificate is no login", func() bool { return strings.HasPrefix(get(badge, byCertificate, "/v1/status"), "401") })
}
