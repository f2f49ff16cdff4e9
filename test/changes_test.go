package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestCommandsChangeTopicsAndGroups(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Secure: true}), t}
	dir := filepath.Dir(c.Node(1).ConfigPath)
	try := func(line string) outcome {
		return c.command("a\nb\nc\n", append(strings.Fields(line), "--ca", filepath.Join(dir, security.AuthorityFile),
			"--user", security.Admin, "--password-file", filepath.Join(dir, security.AdminPasswordFile))...)
	}
	for _, step := range [][2]string{
		{"topic create orders --partitions 2 retention.ms=900000", ""},
		{"topic grow orders --partitions 3", ""},
		{"append --topic orders --partition 2", ""},
		{"topics", "orders 3 3 retention.ms=900000"},
		{"group set billing --topic orders --to-end --json", `"offsets":{"0":0,"1":0,"2":3}`},
		{"group set billing --topic orders --since 1h --json", `"2":0`},
		{"trim orders --partition 2 --before 1 --json", `"first_offset":1`},
		{"group set billing --topic orders --to-start --json", `"2":1`},
		{"group set billing --topic orders --partition 2 --to 0", "in partition 2 it is at offset 1"},
		{"group set billing --topic orders --partition 2 --to 2", "in partition 2 it is at offset 2"},
		{"groups billing", "orders 2 2 1"},
		{"group delete billing --json", `"deleted":true`},
	} {
		if said := strings.Join(strings.Fields(try(step[0]).done()), " "); !strings.Contains(said, step[1]) {
			t.Errorf("%s said %q", step[0], said)
		}
	}
	try("groups billing").fails(3, "no group")
	try("group delete billing").fails(3, "does not exist")
	try("group set billing --topic orders --to 2").fails(3, "partition 0 ends at offset 0")
	try("topic create orders").fails(3, "already exists")
	try("topic delete orders").done()
	try("group set billing --topic orders --to-end").fails(3, "no topic")
}

func TestAGroupWithMembersIsNotChanged(t *testing.T) {
	c := startCluster(t)
	c.command("a\n", "append", "--topic", "orders").done()
	consumer, err := kgo.NewClient(kgo.SeedBrokers(c.leader().Config.Kafka), kgo.ConsumeTopics("orders"), kgo.ConsumerGroup("billing"))
	must(t, err)
	defer consumer.Close()
	must(t, consumer.PollFetches(patient(t)).Err())
	c.command("", "group", "set", "billing", "--topic", "orders", "--to-end").fails(3, "stop its consumers")
	c.command("", "group", "delete", "billing").fails(3, "stop its consumers")
}
