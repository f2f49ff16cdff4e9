package caller

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// binding is how far a client that was told no cluster has come in choosing one. Replicas can outlive their cluster, so
// the first to answer only names a candidate. Nothing but pings is sent until the choice is made, which is for good.
type binding struct {
	final bool
	since time.Duration // When the candidate was first met.
	// founding is that of the log which the client uses, or 0. The cluster's ID may have been given to another by mistake.
	founding wire.Founding
	removed  []wire.NodeID // From that log. See removed.go.
}

// accepts reports whether a Welcome is from this client's cluster, which it may first have changed to a successor.
func (c *Caller) accepts(p *peer, welcome *wire.Welcome) bool {
	if !welcome.Cluster.Serves(c.config.Cluster) {
		c.turnedAway(p, &wire.Result{Code: wire.WrongCluster, Detail: fmt.Sprintf("it belongs to a rehearsal, which a client "+
			"uses only if Config.Cluster or --cluster is %v", welcome.Cluster)})
		return false
	}
	if c.config.Cluster == 0 || !c.binding.final && slices.Contains(welcome.Forebears, c.config.Cluster) {
		c.config.Cluster, c.binding.since = welcome.Cluster, c.now
		c.binding.founding, c.binding.removed = 0, nil
		for _, other := range c.peers {
			if other != p && other.welcome != nil {
				c.lose(other, "its cluster is dead")
			}
		}
	}
	if welcome.Cluster != c.config.Cluster {
		// Its Hello named no cluster, so the replica could not tell.
		detail := fmt.Sprintf("it belongs to cluster %v, not %v", welcome.Cluster, c.config.Cluster)
		c.turnedAway(p, &wire.Result{Code: wire.WrongCluster, Detail: detail})
	}
	return welcome.Cluster == c.config.Cluster
}

// acceptsFounding reports whether a Pong is from this client's log. That is the log of the first node that could serve it.
func (c *Caller) acceptsFounding(p *peer, pong *wire.Pong) bool {
	b := &c.binding
	couldServe := pong.Leader != 0 || pong.Reading || pong.Forwards
	if b.founding == 0 && couldServe {
		b.founding = pong.Founding
		for _, other := range c.peers {
			if other != p && other.view != nil && other.view.Founding.Contradicts(b.founding) {
				c.lose(other, "it has another log")
			}
		}
	}
	if !pong.Founding.Contradicts(b.founding) {
		return true
	}
	c.turnedAway(p, &wire.Result{Code: wire.WrongCluster, Detail: fmt.Sprintf("cluster %v has been founded twice: the log that "+
		"this client has used began in term %d, and this node's in term %d", c.config.Cluster, b.founding, pong.Founding)})
	return false
}

// bind makes the choice final once the candidate shows that it lives, by having a leader. Without one, every known
// address first gets its chance to name a successor. It reports whether calls may go ahead.
func (c *Caller) bind() bool {
	b := &c.binding
	if b.final || !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.view != nil }) {
		return true // With no view there is nowhere to send a call, and the calls drive the search.
	}
	if b.final = c.config.OnlySeed || c.latestTerm() != 0; b.final {
		return true
	}
	awaited := false
	for _, p := range c.peers {
		if p.view == nil && p.failure == "" && !c.aside(p) {
			c.visit(p)
			awaited = true
		}
	}
	b.final = !awaited || c.due(b.since+suspectAfter)
	return b.final
}

// insistsOn is the cluster for a Hello to name.
func (c *Caller) insistsOn() wire.ClusterID {
	if c.binding.final {
		return c.config.Cluster
	}
	return 0
}
