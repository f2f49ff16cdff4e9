// Package fair divides something scarce among users, so that no few of them can take it all.
//
// A fixed quota cannot do that: if one user may have over half, two have everything. So a user may hold only a multiple
// of what is still free. One alone gets its whole quota, each further greedy user gets the same fraction of what the
// others left, and whoever holds least is the last to be refused.
package fair

// Pool is an amount that users share.
type Pool struct {
	Size  int
	Quota int // What one user may hold while others hold little.
	// The last Kept of the pool is for users who then hold no more than Floor. Fractions alone soon leave nothing: ten greedy
	// users would do.
	Floor, Kept int
}

// Places is a pool of connections or the like, of which a user needs a few to work at all. Each of so many users is sure of
// its floor, unless that would take over half of the pool, or the quota says that one user may have it all.
func Places(size, quota, users int) Pool {
	const highestFloor, leastPart, usualPart, leastUsers = 8, 32, 8, 64
	if quota >= size {
		users = 0
	}
	floor := max(min(size/leastPart/leastUsers, size/usualPart/max(users, 1), highestFloor), 1)
	return Pool{Size: size, Quota: quota, Floor: floor, Kept: max(size/leastPart, min(floor*users, size/2))}
}

// Allows reports whether a user may take more, given what it holds and what all users hold together.
func (p Pool) Allows(more, held, heldByAll int) bool {
	wanted, left := held+more, p.Size-heldByAll-more
	if left < 0 || wanted > p.Quota {
		return false
	}
	if wanted <= p.Floor || left < p.Kept {
		return wanted <= p.Floor
	}
	if left >= (p.Size-p.Quota+1)/2 {
		return true // The pool is not crowded, so a few others take nothing from this user's quota.
	}
	// The last one is for a user that has none.
	return wanted == 1 || int64(wanted)*int64(p.Size-p.Quota) <= int64(left)*int64(p.Quota)
}
