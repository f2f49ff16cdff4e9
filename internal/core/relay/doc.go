// Package relay arranges relays and gateways in a tree below the replicas, and sends committed frames down it.
//
// Only committed frames pass, so any node that has them will do as a source, and the tree's shape never affects safety.
// Nothing here is saved or agreed on, and no node knows the whole tree.
//
//	       follower            follower           A relay sends its source a wire.Visit twelve times a second,
//	     /  |  |  \            / | | \            and gets a wire.Beacon back.
//	 relay  .  .   .          .  . .  .           Those at the top also visit every replica.
//	/ | | \                                       The others talk only to their sources and their children.
//
// # Shape
//
// A source has a few usual places (places.go), and about a third of their holders, its branches, may feed others. It refers a
// newcomer for which it has no place, and any other child that has a subtree, to the branch with the smallest
// subtree, so a relay finds its place in a step for each level. A relay that has lost its source asks its ancestors and a few
// others (search.go), and may have an extra place at once. The source then refers its lightest child downward. A relay
// refers its heaviest child upward, if that outweighs an uncle twice. A relay that is referred keeps its source until the
// new one has answered (choice.go). So the depth settles at the logarithm of the number of relays. Each beacon gives the
// path to the top, and nobody follows a node whose path it is on.
//
// A source's usual places are for its own zone. It has one more for each other zone, and replicas refer all but one relay
// of a zone that has no fit replica to that one. So the log enters a zone once.
//
// Gateways form a tree of their own. Edges are leaves, spread evenly over the relays of their zone (edges.go).
//
// # Frames
//
// A source sends each frame once, to one child, which passes it to the others (team.go, passing.go). Those that feed nobody do
// most of that. So every node takes the log in once and sends it about 1.2 times, however many there are.
//
// # Who there is
//
// Each relay reports a bounded, random sample of its subtree, and the replicas pass a sample of the whole back down
// (census.go). Clients choose from that.
//
// journal/decisions/reads/relay-tree.md and teams.md have the reasons and the figures.
package relay
