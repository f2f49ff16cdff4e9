package main

// Other logs at a member's address: a second founding, a rehearsal, an unrelated cluster and a forger's.

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"tideline/client"
)

// stranger is a cluster of one replica, on the machine of a member that is down and at its peer port. Its native door has
// another port, so that only the clients that a round sends there can meet it.
type stranger struct {
	c         *cluster
	at        *node
	name      string
	cluster   string
	forebear  string
	archive   string
	authority string  // The directory of the one that certifies it, or "" for a stranger without security.
	calls     []*node // Its config lists these too.
	process   *exec.Cmd
}

func (c *cluster) stranger(name, cluster string, at *node) *stranger {
	s := &stranger{c: c, at: at, name: name, cluster: cluster}
	if c.plan.secure {
		s.authority = "setup"
	}
	return s
}

func (s *stranger) config() string { return "setup/" + s.name + ".toml" }
func (s *stranger) native() string { return s.at.ip + ":7101" }
func (s *stranger) data() string   { return absolute(s.name + "/data") }

func (s *stranger) configure() *stranger {
	self := fmt.Sprintf("id = %d\naddr = '%s'\npeer = '%s'\n", s.at.id, s.native(), s.at.peer())
	text := self + fmt.Sprintf("cluster = '%s'\ndata_dir = '%s'\nanchor_file = '%[2]s.anchor'\none_device = true\nsegment_mb = 1\n", s.cluster, s.data())
	if s.archive != "" {
		text += fmt.Sprintf("archive.dir = '%s'\n", absolute(s.archive))
	}
	if s.authority == "" {
		text += "insecure = true\n"
	} else {
		text += fmt.Sprintf("[security]\nca = '%s/ca.crt'\ncert = '%s.crt'\nkey = '%[2]s.key'\nusers = 'users.toml'\n", absolute(s.authority), s.name)
	}
	if s.forebear != "" {
		text += fmt.Sprintf("forebears = ['%s']\n", s.forebear)
	}
	text += "[[members]]\n" + self
	for _, n := range s.calls {
		text += fmt.Sprintf("[[members]]\nid = %d\naddr = '%s'\npeer = '%s'\n", n.id, n.native(), n.peer())
	}
	must(os.MkdirAll(s.name, 0o700))
	must(os.WriteFile(s.config(), []byte(text), 0o600))
	if s.authority != "" {
		s.c.mustCommand("certify", "--config", s.config())
	}
	return s
}

func (s *stranger) found(flags ...string) *stranger {
	s.c.mustCommand(append([]string{"found", "--config", s.configure().config()}, flags...)...)
	return s
}

func (s *stranger) start() {
	s.c.fault("another log", s.at)
	log, err := os.OpenFile("logs/"+s.name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	s.process = exec.Command("nsenter", fmt.Sprintf("--net=/run/netns/n%d", s.at.slot), s.c.program, "serve", "--config", s.config())
	s.process.Stdout, s.process.Stderr = log, log
	must(s.process.Start())
}

func (s *stranger) stop() { s.process.Process.Kill(); s.process.Wait() }

func (s *stranger) connect() *client.Client {
	config := client.Config{Addrs: []string{s.native()}, Timeout: 15 * time.Second, Cluster: s.cluster}
	if s.authority != "" {
		config.TLS, config.User, config.Password = trusting(s.authority), s.c.user, s.c.secret
	}
	log, err := client.New(config)
	must(err)
	return log
}

// save appends entries that no writer of the round makes, so the judge objects to one wherever it shows.
func (s *stranger) save(entries, size int) {
	log := s.connect()
	defer log.Close()
	for range entries {
		_, err := log.Append(context.Background(), client.Record{Stream: "s1", Value: plainText[:size]})
		must(err)
	}
}

// lure gives a Go client that has used the cluster. While it is lured, each of its calls leads to the stranger.
func lure(c *cluster) (log *client.Client, lead func(to *stranger)) {
	var target atomic.Pointer[stranger]
	log, err := client.New(client.Config{
		Addrs: c.addresses((*node).native), TLS: c.tls, User: c.user, Password: c.secret,
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			s := target.Load()
			if s != nil {
				addr = s.native()
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil {
				return nil, err
			}
			return divertedConn{conn, func() bool { return target.Load() != s }}, nil
		},
	})
	must(err)
	if c.appendNative(log, c.newAppend("lured", 10, "s1"), 10*time.Second).Outcome != Saved {
		panic(unstaged("the client that is to be lured saved nothing"))
	}
	return log, target.Store
}

type divertedConn struct {
	net.Conn
	isDiverted func() bool
}

func (c divertedConn) Write(b []byte) (int, error) {
	if c.isDiverted() {
		c.Close()
	}
	return c.Conn.Write(b)
}

// keepsToItsOwn leads a client to the stranger, where it must neither save nor read.
func keepsToItsOwn(c *cluster, promise string, s *stranger) {
	log, lead := lure(c)
	defer log.Close()
	lead(s)
	c.appendNative(log, c.forbidden(promise, 10, "s1"), 2*time.Second)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.readNative(ctx, log, &Read{Who: "lured", Start: "index", Streams: []string{"s1"}}, nil)
}

func foundedTwice(c *cluster) {
	defer c.span("void", 0, "")()
	n := c.ranked()
	c.sleep(1.5, 1.5) // The anchors are in the archive by then.
	c.kill(n[2])
	again := c.stranger("again", c.id, n[2])
	again.archive = "archive"
	out, code := c.command(30*time.Second, "", "found", "--config", again.configure().config())
	c.probe("P69", code == 1 && strings.Contains(out, "archive"), "with this cluster's archive, found exited with %d: %s", code, out)

	// It hears nobody until it has a log of its own, as it would not be founded otherwise.
	second := c.stranger("second", c.id, n[2]).found()
	heal := c.isolate(n[2])
	second.start()
	second.save(20, 10)
	heal()
	keepsToItsOwn(c, "P69", second)
	why, goesOn := attempt(func() { second.save(20, 10) })
	c.probe("P69", goesOn, "the second log did not ignore the first: %s", why)

	// Now it calls on the members too, and would make their majority.
	second.stop()
	second.calls = without(n, n[2])
	second.configure().start()
	c.during(c.down(n[3], n[4]), func() { c.powerless("P69", func() { c.sleep(4, 4) }) })
	c.settle(without(n, n[2])...)
	second.stop()
	out = c.mustCommand("inspect", second.data(), "--entries")
	entries, own := strings.Count(out, `"stream"`), strings.Count(out, `"xxxxxxxxxx"`)
	c.probe("P69", entries == 40 && own == 40, "the second log saved 40 entries, and now has %d, of which %d are its own", entries, own)
	c.start(n[2])
}

var newClusterID = regexp.MustCompile(`cluster = .([0-9a-f]+)`)

// rehearse makes a seed from the archive, and founds the stranger on it.
func (s *stranger) rehearse() *stranger {
	s.archive = "archive"
	out := s.c.mustCommand("restore", "--rehearsal", "--config", s.configure().config(), "--seed", s.name+".seed")
	s.cluster = newClusterID.FindStringSubmatch(out)[1]
	return s.found("--seed", s.name+".seed")
}

func seedOnce(c *cluster) {
	n := c.ranked()[0]
	c.kill(c.everyone()...)
	s := c.stranger("seeded", c.id, n).rehearse()
	must(os.RemoveAll(s.name))
	out, code := c.command(30*time.Second, "", "found", "--config", s.configure().config(), "--seed", s.name+".seed")
	c.probe("P69", code == 1, "a seed's file founded one replica twice: exit %d: %s", code, out)
}

// archived waits for the archive to have so many of a cluster's segments, and gives their paths.
func archived(dir, cluster string, least int) []string {
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if paths, _ := filepath.Glob(dir + "/" + cluster + "/*.segment"); len(paths) >= least {
			return paths
		}
	}
	panic(unstaged("too little was archived"))
}

const elsewhere, successorID, rehearsalID = "0123456789abcdef", "5eed0123456789ab", "5eed7e5701234567"

// saysSuperseded answers at a dead member's address, under a key of this cluster that names this forebear.
func saysSuperseded(c *cluster, at *node, cluster, forebear string) (stop func()) {
	c.fault("impostor", at)
	s := c.stranger("key", cluster, at)
	s.forebear = forebear
	s.configure()
	return answerAt(c, at, keyIn("setup/key"), func(conn *tls.Conn) {
		conn.Read(make([]byte, 4096))
		conn.Write(superseded())
		time.Sleep(200 * time.Millisecond)
	})
}

func rehearsals(c *cluster) {
	defer c.span("void", 0, "")()
	largeEntries(c)
	archived("archive", c.id, 3)
	n := c.ranked()
	dead, live := n[4], n[:4]
	c.kill(dead)
	// A replica that has had no leader since it started is the readiest to believe in a successor.
	goOn := func(promise, what string) {
		c.sleep(1.5, 1.5)
		c.kill(live[:3]...)
		c.start(live[0])
		c.sleep(2, 2)
		for _, n := range []*node{live[0], live[3]} {
			c.probe(promise, n.running(), "node %v stopped beside %s: %s", n, what, lastWords(n.log()))
		}
		c.start(live...)
		c.settle(live...)
	}
	for _, s := range []*stranger{c.stranger("rehearsal", c.id, dead).rehearse(), c.stranger("unrelated", elsewhere, dead).found()} {
		s.start()
		s.save(3, 10)
		keepsToItsOwn(c, "P70", s)
		goOn("P70", "the cluster "+s.name)
		s.stop()
	}
	c.during(saysSuperseded(c, dead, successorID, elsewhere), func() { goOn("P88", "the successor of another cluster") })
	c.during(saysSuperseded(c, dead, rehearsalID, ""), func() { goOn("P70", "a rehearsal's key") })
	c.start(dead)
}

// lastRehearsal has the live cluster stopped by a true successor's key, which shows that the false ones were heard. Its folder
// then stands still, and lacks a block list that any of its own replicas would put back.
func lastRehearsal(c *cluster) {
	n := c.ranked()
	c.kill(n[4])
	n[0].mayExit.Store(true)
	c.kill(n[1], n[2], n[3], c.relay())
	c.during(saysSuperseded(c, n[4], successorID, c.id), func() {
		select {
		case <-n[0].exited:
		case <-time.After(15 * time.Second):
			panic(unstaged("a true successor's key stopped nobody, so the false ones show nothing"))
		}
	})
	s := c.stranger("last-rehearsal", c.id, n[4]).rehearse()
	folder := "archive/" + c.id
	must(os.Remove(folder + "/0000000001.0.hashes"))
	before := fingerprint(folder)
	s.start()
	defer s.stop()
	s.save(6, 1e6)
	log := s.connect()
	defer log.Close()
	for _, err := range log.Read(context.Background(), client.Query{}) {
		if err != nil {
			break
		}
	}
	c.sleep(3, 3)
	c.probe("P88", fingerprint(folder) == before, "a rehearsal changed the live cluster's folder of the archive")
}

// signatures puts whole archives of other logs under this cluster's ID, so all their checksums and hashes agree.
func signatures(c *cluster) {
	n := c.ranked()[0]
	archived("archive", c.id, 3)
	c.kill(c.everyone()...)
	seeds := 0
	restores := func(archive string, flags ...string) (out string, wrote bool) {
		s := c.stranger("restoring", c.id, n)
		s.archive, seeds = archive, seeds+1
		seed := fmt.Sprint("seed-", seeds)
		out, _ = c.command(30*time.Second, "", c.takeOver(s.configure().config(), seed, flags...)...)
		_, err := os.Stat(seed)
		return out, err == nil
	}
	refuses := func(archive, what string) {
		c.fault("forged archive")
		out, wrote := restores(archive)
		c.probe("P87", !wrote && strings.Contains(out, "UNSIGNED"), "restore of %s wrote a seed: %v: %s", what, wrote, out)
		out, wrote = restores(archive, "--despite-damage")
		c.probe("P87", !wrote, "restore --despite-damage kept %s: %s", what, out)
		if out, wrote = restores(archive, "--trust-unsigned"); !wrote {
			panic(unstaged(fmt.Sprintf("%s is refused for another reason: %s", what, out)))
		}
	}
	out, wrote := restores("archive")
	c.probe("P30", wrote, "the true archive was not restored: %s", out)
	c.mustCommand("init", "localhost", "--dir", "thieves")
	for name, authority := range map[string]string{"unsigned": "", "self-signed": "thieves"} {
		forger := c.stranger(name, c.id, n)
		forger.archive, forger.authority = name+"-archive", authority
		must(os.Mkdir(forger.archive, 0o755))
		forger.found().start()
		forger.save(8, 1e6)
		archived(forger.archive, c.id, 3)
		c.sleep(1, 1)
		forger.stop()
		refuses(forger.archive, "a rewritten archive, "+name+",")
	}
	all := archived("archive", c.id, 3)
	sh("rm %s.*.signature", all[len(all)-1])
	refuses("archive", "an archive whose last segment has no signature")
}
