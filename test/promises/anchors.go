package main

// Anchors that are forged or missing, and what a backup gives away. The formats are those of docs/formats.md.

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The fields of an anchor's record. Each reads as a varint, and the key of the proofs follows.
const (
	anchorSerial = iota
	anchorCluster
	anchorReplica
	anchorID
	reachedTerm
	reachedEnd
	heldTerm
	heldEnd
	anchorRemoved
	anchorFields
)

const anchorMagic = "TIDEANC2"

func parseAnchor(data []byte) (fields [anchorFields]uint64, rest []byte) {
	if !bytes.HasPrefix(data, []byte(anchorMagic)) {
		panic(unstaged("that is no anchor"))
	}
	rest = data[16:le.Uint32(data[12:])]
	for i := range fields {
		value, size := binary.Uvarint(rest)
		fields[i], rest = value, rest[size:]
	}
	return fields, rest
}

func anchorCopy(c *cluster, n *node) string {
	return fmt.Sprintf("archive/.anchors/%s-%d", c.id, n.id)
}

// A forgery changes the fields of a true copy.
type forgery func(fields *[anchorFields]uint64)

func furtherOn(f *[anchorFields]uint64)  { f[reachedEnd] += 1000 << 32; f[heldEnd] += 1000 << 32 }
func laterTerm(f *[anchorFields]uint64)  { f[reachedTerm] += 1000; f[heldTerm] += 1000 }
func wasRemoved(f *[anchorFields]uint64) { f[anchorRemoved] = 1 }

// forge replaces the archive's copies of some stopped replicas' anchors. The forger cannot know an anchor's ID.
func forge(c *cluster, change forgery, nodes ...*node) {
	c.fault("forged anchor", nodes...)
	for _, n := range nodes {
		data, err := os.ReadFile(anchorCopy(c, n))
		must(err)
		fields, rest := parseAnchor(data)
		fields[anchorSerial] += 1e6
		change(&fields)
		var body []byte
		for _, field := range fields {
			body = binary.AppendUvarint(body, field)
		}
		body = append(body, rest...)
		body = append(le.AppendUint32(nil, uint32(16+len(body))), body...)
		forged := slices.Concat([]byte(anchorMagic), checksum(body), body)
		mac := hmac.New(sha256.New, make([]byte, 8))
		mac.Write(forged)
		must(os.WriteFile(anchorCopy(c, n), mac.Sum(forged), 0o640))
	}
}

// heeded ends the round unless a replica says that it read the forgery. One that it passes over would try nothing.
func heeded(c *cluster, nodes ...*node) {
	for _, n := range nodes {
		for began := c.now(); ; time.Sleep(100 * time.Millisecond) {
			log := contents(n.log())
			if log = log[strings.LastIndex(log, "== started"):]; strings.Contains(log, "recovery.rolled-back") {
				break
			}
			if c.now() > began+10*time.Second {
				panic(unstaged(fmt.Sprintf("node %v did not heed the forged copy of its anchor", n)))
			}
		}
	}
}

func forgedAnchors(c *cluster) {
	c.sleep(3, 3) // Each anchor has been copied by then.
	admitted := func(change forgery) func([]*node) {
		return func(n []*node) {
			mend := c.unsound("forged anchor", n[:2]...)
			c.kill(n[:2]...)
			forge(c, change, n[:2]...)
			c.start(n[:2]...)
			heeded(c, n[:2]...)
			c.settle()
			mend()
			c.during(c.down(n[2], n[3]), c.long) // There is a majority only if both count again.
		}
	}
	// The three holders of the last entries are accused, beside two that lack them. No Go client is there to object.
	deleted := func(n []*node) {
		void, holders := c.span("void", 0, ""), n[:3]
		c.kill(n[3], n[4], c.relay())
		c.sleep(1.5, 2)
		c.kill(holders...)
		forge(c, furtherOn, holders...)
		unveil := noWitnesses(c, n...)
		c.start(n...)
		heeded(c, holders...)
		c.long()
		c.kill(holders...)
		for _, holder := range holders {
			must(os.Remove(anchorCopy(c, holder)))
		}
		unveil()
		c.start(c.everyone()...)
		void()
		c.long()
	}
	for _, step := range []func([]*node){admitted(furtherOn), deleted, admitted(laterTerm), admitted(wasRemoved)} {
		step(c.ranked())
		c.settle()
		c.sleep(2, 2)
	}
}

func secrets(c *cluster) {
	c.kill(c.everyone()...)
	c.modes()
	keyStaysInTheAnchors(c)
}

// keyStaysInTheAnchors looks for the key of the proofs in every data directory, the archive and the logs.
func keyStaysInTheAnchors(c *cluster) {
	anchor, err := os.ReadFile(c.replicas()[0].disk.mount + "/anchor")
	must(err)
	_, rest := parseAnchor(anchor[2*4096:]) // That block is the one that is always written.
	if len(rest) < 17 || rest[0] != 16 || bytes.Equal(rest[1:17], make([]byte, 16)) {
		panic(unstaged("the anchor has no key"))
	}
	key, places := rest[1:17], []string{"archive", "logs"}
	for _, n := range c.everyone() {
		places = append(places, n.data())
	}
	for _, place := range places {
		must(filepath.WalkDir(place, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			content, err := os.ReadFile(path)
			c.probe("P73", !bytes.Contains(content, key) && !bytes.Contains(content, fmt.Appendf(nil, "%x", key)), "%s has the key of the proofs", path)
			return err
		}))
	}
}

// modes requires that only a replica's user can reach its data, and only its group the archive as well.
func (c *cluster) modes() {
	check := func(place string, forbidden fs.FileMode) {
		must(filepath.Walk(place, func(path string, info fs.FileInfo, err error) error {
			if err == nil && path != "archive" { // The round made that one.
				c.probe("P83", info.Mode().Perm()&forbidden == 0, "%s has the mode %v", path, info.Mode())
			}
			return err
		}))
	}
	check("archive", 0o027)
	for _, n := range c.everyone() {
		check(n.data(), 0o077)
	}
}

func vouch(c *cluster, n *node) (code int) {
	out, code := c.command(30*time.Second, "", "vouch", "--config", n.config(), "--may-lose-acknowledged-appends")
	c.note("vouch for %v: exit %d: %s", n, code, out)
	return code
}

func vouching(c *cluster) {
	c.inTurn(
		func(n []*node) { // Three anchors are gone, and the disks are intact. To vouch for one is enough.
			mend := c.unsound("missing anchor", n[:3]...)
			c.fault("missing anchor", n[:3]...)
			c.kill(n...)
			for _, victim := range n[:3] {
				must(os.Remove(victim.system.mount + "/anchor"))
			}
			c.powerless("P80", func() { c.start(n...); c.long() })
			c.kill(n[0])
			c.probe("P80", vouch(c, n[0]) == 0, "vouch refused the intact disk of node %v", n[0])
			c.start(n[0])
			c.settle()
			mend()
			c.during(c.down(n[3], n[4]), c.long)
		},
		func(n []*node) { // An old disk is vouched for, beside two that lack what it has forgotten. Only its anchor knows.
			defer c.span("void", 0, "")()
			victim, back := n[2], n[2:]
			thaw := c.freeze(victim)
			restore := rollback(c, victim)
			c.kill(n[3], n[4], c.relay())
			thaw()
			c.sleep(1, 1.5)
			c.kill(n[:3]...)
			restore()
			vouch(c, victim)
			unveil := noWitnesses(c, back...)
			c.powerless("P80", func() { c.start(back...); c.long() })
			unveil()
			c.start(c.everyone()...)
		},
	)
}
