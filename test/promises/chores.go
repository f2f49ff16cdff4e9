package main

// An operator's chores, and more of what the documents say of single requests.

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// newAuthority restarts no node until the old authority is gone. The leader changes and connections break between the steps.
func newAuthority(c *cluster) {
	n := c.ranked()
	old := keyOf(n[4])
	old.ServerName, old.RootCAs = "peer.tideline.invalid", c.tls.RootCAs
	if !c.opens(old, n[0]) {
		panic(unstaged("a member's key opens nothing"))
	}
	takeIn := func() {
		c.sleep(4, 4)
		for _, each := range c.everyone() {
			sh("ip netns exec n%d ss -K -t state established >/dev/null 2>&1 || true", each.slot)
		}
		c.handover(c.ranked()[1])
		c.settle()
	}
	c.fault("new authority")
	sh("cat next/ca.crt >>setup/ca.crt")
	takeIn()
	for i, each := range c.everyone() {
		if c.mustCommand("certify", "--config", each.config(), "--authority", "next"); i == 2 {
			takeIn()
		}
	}
	takeIn()
	sh("cp next/ca.crt setup/ca.crt")
	takeIn()
	for _, at := range c.everyone() {
		c.probe("P127", !c.opens(old, at), "node %v accepted a key of the old authority", at)
		_, code := c.command(10*time.Second, "", "read", "--addr", at.native(), "--node", at.String(), "--stream", "never", "--linearizable")
		c.probe("P127", code == 0, "node %v served no client that trusts only the new authority", at)
	}
	for _, each := range c.everyone() {
		c.restart(each, c.plan.settings+"\nproof_key_generation = 1")
	}
	c.powerOff(n...)
	c.start(n[2:]...)
	c.long()
	c.start(n...)
}

func refusals(c *cluster) {
	n, admin := c.ranked()[1], c.franz("admin", 0)
	defer admin.Close()
	for name, value := range map[string]string{"cleanup.policy": "compact", "leader.replication.throttled.replicas": "*", "retention.ms": "-1"} {
		request := &kmsg.CreateTopicsRequest{TimeoutMillis: 5000, Topics: []kmsg.CreateTopicsRequestTopic{{
			Topic: "odd", NumPartitions: 1, ReplicationFactor: -1, Configs: []kmsg.CreateTopicsRequestTopicConfig{{Name: name, Value: &value}},
		}}}
		code := c.askKafka(admin, request).(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode
		c.probe("P131", code != 0 && firstOffset(c, admin, "odd") == -1, "a topic with %s=%s got code %d", name, value, code)
	}
	response, err := admin.SeedBrokers()[0].Request(context.Background(), &kmsg.InitProducerIDRequest{TransactionalID: new("t"), ProducerID: -1, ProducerEpoch: -1})
	must(err)
	code := response.(*kmsg.InitProducerIDResponse).ErrorCode
	c.probe("P131", code == kerr.InvalidTransactionTimeout.Code, "a transactional producer with no timeout got code %d", code)

	for _, path := range []string{"/v1/read?limit=1", "/v1/status", "/metrics", "/"} {
		request, _ := http.NewRequest("GET", "http://"+n.ip+":7160"+path, nil)
		request.Host = "rebound.example:7160"
		answer, err := c.web().http.Do(request)
		must(err)
		answer.Body.Close()
		c.probe("P133", answer.StatusCode >= 400, "%s under another name got status %d", path, answer.StatusCode)
	}
	quietFollow(c, n)

	c.restart(n, c.plan.settings+"\npid_file = 'pid'")
	contents("setup/pid")
	c.stop(n)
	_, err = os.Stat("setup/pid")
	c.probe("P136", n.process.ProcessState.Success() && err != nil, "after SIGTERM a replica ended with %v, or left its pid_file", n.process.ProcessState)
	c.configure(n, c.plan.settings+"\nstrict_recovry = true")
	out, exit := c.command(10*time.Second, "", "serve", "--config", n.config())
	c.probe("P136", exit > 0 && strings.Contains(out, "strict_recovry"), "with an unknown key, serve exited with %d: %s", exit, out)
}

func quietFollow(c *cluster, n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), 13*time.Second)
	defer cancel()
	response, err := c.web().send(ctx, n, "GET", "/v1/follow?stream=never", nil)
	must(err)
	defer response.Body.Close()
	var heard string
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		heard += "\n" + lines.Text()
	}
	first, _, _ := strings.Cut(heard, "\n\n")
	isPlace := strings.Contains(first, "\nid:") && strings.Contains(first, "\nevent: place") && strings.Contains(first+"\n", "\ndata: {}\n")
	c.probe("P135", isPlace && strings.Count(heard, "\ndata:") == 1 && strings.Count(heard, "\n:") >= 2, "in 13 s a quiet follow had %q", heard)
}
