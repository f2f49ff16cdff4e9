package security

import (
	"errors"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestANodeThatHasNotHeardWhoTheUsersAreDeniesNothing(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.Nodes() {
		node.Kill()
	}
	localtest.Must(t, c.Node(1).Start())
	log := c.connect(client.Config{TLS: c.Admin().TLS, User: "alice", Password: c.passwords["alice"], Timeout: 2 * time.Second})
	var err error
	for _, err = range log.Read(t.Context(), client.Query{Streams: []string{"granted-meanwhile"}}) {
	}
	if !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the read ended with %v", err)
	}
}
