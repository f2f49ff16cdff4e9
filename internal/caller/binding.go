package caller

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/wire"
)

// binding is how far a client that was told no cluster has come in choosing one. Replicas can outlive their cluster, so
// the first to answer only names a candidate. Nothing but pings is sent until the choice is made, which is for good.
type binding struct {
	final bool
	since time.Duration // When the candidate was first met.
}

// accepts reports whether a Welcome is from this client's cluster, which it may first have changed to a successor.
func (c *Caller) accepts(p *peer, welcome *wire.Welcome) bool {
	if c.config.Cluster == 0 || !c.binding.final && slices.Contains(welcome.Forebears, c.config.Cluster) {
		c.config.Cluster, c.binding.since = welcome.Cluster, c.now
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
