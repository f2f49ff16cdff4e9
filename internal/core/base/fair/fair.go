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
	// Modest, unless it is 0, keeps the last thirty-second of the pool for users who then hold no more than this. Fractions
	// alone soon leave nothing: ten greedy users would do.
	Modest int
}

// Places is a pool of connections or the like, of which a user needs a few to work at all.
func Places(size, quota int) Pool {
	const mostModest, modestUsers = 8, 64
	return Pool{Size: size, Quota: quota, Modest: min(max(size/keptPart/modestUsers, 1), mostModest)}
}

const keptPart = 32

// Allows reports whether a user may take more, given what it holds and what all users hold together.
func (p Pool) Allows(more, held, heldByAll int) bool {
	wanted, left := held+more, p.Size-heldByAll-more
	if left < 0 || wanted > p.Quota {
		return false
	}
	if p.Modest > 0 && wanted > p.Modest && left < p.Size/keptPart {
		return false
	}
	if left >= (p.Size-p.Quota+1)/2 {
		return true // The pool is not crowded, so a few others take nothing from this user's quota.
	}
	// The last one is for a user that has none.
	return wanted == 1 || int64(wanted)*int64(p.Size-p.Quota) <= int64(left)*int64(p.Quota)
}
