// Package store keeps a replica's log on its disk, and finds it again after a crash. It is pure: it reaches the
// machine only through [Disk] and [Archive], from inside a [Job].
//
// A directory holds five kinds of file:
//
//	manifest              who owns the directory, the term and vote, and how far the log is surely durable
//	generation-N          named for the manifest's generation, which gives away a backup that is copied over the rest
//	checkpoint-0, -1      the state as of a committed mark, written in turn; the manifest says which is current
//	0000000000.segment    frames, each in a slot at the position that its leader chose
//	index-N-….set-aside   frames that an unconfirmed election replaced, kept for the operator (rare)
//
// [Store] is one ordered queue for all changes to the log and the manifest. Frames leave it in flushes, each one synced write and
// several at once (flush.go). The anchor follows them (anchoring.go). All else leaves it in seals, one at a time, behind the frames that came before (sealing.go). Frames
// overtake a manifest unless it holds a vote, a standing or a cut. So what a restart finds is a prefix of what was asked for.
//
// [Recover] reads the checkpoint and the frames after it, so its work does not grow with the log. Older frames are
// verified whenever they are read. A stretch that is absent or has failed a check is listed in the manifest as
// missing until package upkeep has filled it in.
//
// The files of dropped segments are used again (reuse.go), so a gap may hold any old bytes. A frame that is found there
// counts only with the directory's seal (seal.go).
package store
