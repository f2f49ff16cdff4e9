package main

// Users that are added and shut out again while nodes fail. Their logins are tried at every node and door, before and after.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"tideline/client"
)

const deskStream = "desk"

// Grant is one user's right to read and append, from when it was confirmed until its end was asked for, and confirmed.
type Grant struct {
	User, EndedBy        string
	Given, Ending, Ended Time
	Uses                 []*Use
}

// Use is a request that was allowed or denied. One with any other answer is not recorded.
type Use struct {
	Door, Detail    string
	Node            int // Zero if the client chose.
	Begin, End      Time
	Writes, Allowed bool
}

func (g *Grant) password() string { return g.User + "-has-a-long-password" }

func changingUsers(c *cluster) {
	log := c.connect("", 10*time.Second)
	defer log.Close()
	_, err := log.Append(context.Background(), client.Record{Stream: deskStream})
	must(err)
	underClients(c, func(l *load) {
		l.write("admin", 3, (*actor).grantAndEnd)
		l.write("user", 8, (*actor).useGrants)
	}, func(c *cluster) {
		calm := func() { c.settle(); c.sleep(4, 4) }
		// Nodes return without the latest changes, where clients reach them and their peers do not.
		returnApart := func(how harm) func([]*node) {
			return func(n []*node) {
				victims := []*node{n[0], n[1], c.relay()}
				harms := both(how(c, n[0]), how(c, n[1]), how(c, c.relay()))
				calm()
				defer c.unsound("disk not intact", victims...)()
				c.kill(victims...)
				harms()
				c.during(c.isolate(victims...), func() { c.start(victims...); c.sleep(3, 4) })
				c.settle()
			}
		}
		c.inTurn(returnApart(rollback), returnApart(oldCopy), returnApart(wipe))
		topicFaults(c)
		calm()
		emptyEach(c)
		calm()
	})
}

func (a *actor) grantAndEnd() {
	log, kafka, ctx := a.connect("", time.Second), a.franz(a.name, time.Second), context.Background()
	defer log.Close()
	defer kafka.Close()
	// ErrInvalid says that the user exists, or does not, so an earlier try must have done it.
	settle := func(what string, change func() error) bool {
		var err error
		for began, isUnknown := a.now(), false; a.now() < began+time.Minute; time.Sleep(50 * time.Millisecond) {
			if err = change(); err == nil || errors.Is(err, client.ErrInvalid) {
				return a.probe("P183", err == nil || isUnknown, "%s: %v", what, err)
			}
			isUnknown = isUnknown || errors.Is(err, client.ErrUnknown)
		}
		return a.probe("P18", false, "%s had no answer in a minute: %v", what, err)
	}
	for i := 0; a.ctx.Err() == nil; i++ {
		g, rights := &Grant{User: fmt.Sprint("of-", a.name, "-", i), Ending: forever, Ended: forever}, []string{"=" + deskStream}
		if !settle("adding "+g.User, func() error {
			_, err := log.AddUser(ctx, client.User{Name: g.User, Read: rights, Append: rights, NewPassword: g.password()})
			return err
		}) {
			return
		}
		g.Given = a.now()
		record(a.History, &a.Grants, g)
		if a.sleep(0.5, 1.5); a.chance(0.25) {
			continue
		}
		g.Ending, g.EndedBy = a.now(), pick(a, []string{"removal", "removal", "password", "rights", "ACL"})
		if settle(g.EndedBy+" of "+g.User, func() (err error) {
			switch g.EndedBy {
			case "removal":
				err = log.RemoveUser(ctx, g.User)
			case "password":
				_, err = log.ChangeUser(ctx, g.User, func(u *client.User) { u.NewPassword = "another-" + g.password() })
			case "rights":
				_, err = log.ChangeUser(ctx, g.User, func(u *client.User) { u.Read, u.Append = []string{"s1"}, []string{"s1"} })
			case "ACL":
				err = deleteACLs(kafka, g.User)
			}
			return err
		}) {
			g.Ended = a.now()
		}
	}
}

func deleteACLs(kafka *kgo.Client, user string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	response, err := (&kmsg.DeleteACLsRequest{Filters: []kmsg.DeleteACLsRequestFilter{{
		ResourceType: kmsg.ACLResourceTypeAny, ResourcePatternType: kmsg.ACLResourcePatternTypeAny, Principal: new("User:" + user),
		Operation: kmsg.ACLOperationAny, PermissionType: kmsg.ACLPermissionTypeAny,
	}}}).RequestWith(ctx, kafka)
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.Results[0].ErrorCode)
}

func (a *actor) useGrants() {
	for web := a.web(); a.pace(20); {
		a.mu.Lock()
		grants := a.Grants
		if a.mu.Unlock(); len(grants) == 0 {
			continue
		}
		g, n := pick(a, lastOf(grants, pick(a, []int{20, len(grants)}))), pick(a, a.everyone())
		use := &Use{Door: pick(a, []string{"native", "http", "kafka"}), Node: n.id, Begin: a.now(), Writes: a.chance(0.5)}
		var err error
		switch use.Door {
		case "native":
			err = use.byGo(a.cluster, g, n)
		case "http":
			err = use.byHTTP(web, g, n)
		case "kafka":
			err = use.byKafka(a.cluster, g, n)
		}
		denials := []error{client.ErrDenied, client.ErrUnauthenticated, kerr.SaslAuthenticationFailed, kerr.TopicAuthorizationFailed}
		if use.End, use.Allowed, use.Detail = a.now(), err == nil, fmt.Sprint(err); use.Allowed || slices.ContainsFunc(denials, func(denial error) bool { return errors.Is(err, denial) }) {
			record(a.History, &g.Uses, use)
		}
	}
}

func (use *Use) byGo(c *cluster, g *Grant, n *node) error {
	log, err := client.New(client.Config{Addrs: []string{n.native()}, TLS: c.tls, User: g.User, Password: g.password(), TrustRelays: true, Timeout: 500 * time.Millisecond})
	if err != nil {
		return err
	}
	defer log.Close()
	if use.Writes {
		use.Node = 0
		_, err = log.Append(context.Background(), client.Record{Stream: deskStream})
		return err
	}
	for _, err := range log.Read(context.Background(), client.Query{Streams: []string{deskStream}, Node: n.id}) {
		return err
	}
	return errors.New("no entry")
}

func (use *Use) byHTTP(web *web, g *Grant, n *node) error {
	web.user, web.secret = g.User, g.password()
	method, path, body := "GET", "/v1/read?limit=1&stale&stream="+deskStream, ""
	if use.Writes {
		method, path, body = "POST", "/v1/append", `{"entries": [{"stream": "`+deskStream+`"}]}`
	}
	var answer webAnswer
	switch code, _ := web.json(n, 500*time.Millisecond, method, path, []byte(body), &answer); code {
	case 200:
		return nil
	case 401, 403:
		return fmt.Errorf("%w: %d %s", client.ErrDenied, code, answer.Detail)
	}
	return client.ErrUnknown
}

func (use *Use) byKafka(c *cluster, g *Grant, n *node) error {
	versions := kversion.Stable() // Later ones name a topic by its ID.
	versions.SetMaxKeyVersion(int16(kmsg.Fetch), 11)
	versions.SetMaxKeyVersion(int16(kmsg.Produce), 9)
	kafka, err := kgo.NewClient(kgo.SeedBrokers(n.kafka()), kgo.DialTLSConfig(c.tls), kgo.MaxVersions(versions),
		kgo.SASL(scram.Auth{User: g.User, Pass: g.password()}.AsSha256Mechanism()))
	if err != nil {
		return err
	}
	defer kafka.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	if use.Writes {
		batch := kmsg.RecordBatch{FirstTimestamp: time.Now().UnixMilli(), ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1}
		response, err := produceRecords(deskStream, batch, kmsg.Record{}).RequestWith(ctx, kafka.SeedBrokers()[0])
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.PartitionMaxBytes = 1000
	request.Topics = []kmsg.FetchRequestTopic{{Topic: deskStream, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, kafka.SeedBrokers()[0])
	if err != nil || len(response.Topics) == 0 {
		return errors.Join(err, client.ErrUnknown)
	}
	if answer := response.Topics[0].Partitions[0]; len(answer.RecordBatches) == 0 {
		return errors.Join(kerr.ErrorForCode(answer.ErrorCode), client.ErrUnknown)
	}
	return nil
}
