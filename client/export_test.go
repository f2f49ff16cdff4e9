package client

// Hold takes the client's lock, as a goroutine does that the scheduler then puts aside, and gives each of its
// connections work that needs the lock.
func (c *Client) Hold() (release func()) {
	c.mu.Lock()
	for _, link := range c.links {
		link.duty.Ring()
	}
	return c.mu.Unlock
}

// ReplicaStatusOf is for replicas that no client can dial.
var ReplicaStatusOf = replicaStatusOf
