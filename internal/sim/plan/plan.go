// Package plan says what a simulated run is to be. A run depends on its plan and on nothing else.
//
// [Draw] turns a seed into a plan, and a person can write one too. Either way it is a narrated script:
//
//	set seed 7
//	set strict-recovery true
//
//	# Lose a machine between a write and its sync.
//	expect 20 appends
//	await disk flush/sync within 1s
//	cut power to it for 2s
//	expect 1 appends
//
// Steps run in order. Only wait, await and expect take time: a fault begins at once, and lasts for its "for" or else
// until the next heal. A step that makes no sense when its turn comes, such as a crash of the leader when there is
// none, is skipped. So any subset of a plan's steps is also a plan, which is what lets a failure be shrunk.
package plan

import "time"

// Plan is a cluster, its traffic, and what is done to it.
type Plan struct {
	Settings
	Steps []Step
}

// WithSeed is the same plan, with other luck.
func (p *Plan) WithSeed(seed uint64) *Plan {
	other := *p
	other.Seed = seed
	return &other
}

// Step is one line of a script. Its verb says which of the other fields it has.
type Step struct {
	Note      string // The comment above it.
	Verb      Verb
	Who, Whom Target
	What      string
	N         int
	Time      time.Duration
	For       time.Duration // Any fault may be given a length.
}

// Target picks replicas or clients at the moment that a step runs. It is a list, joined by commas, of replicas'
// numbers and of the words below.
type Target string

// The words of a target.
const (
	Leader    Target = "leader"     // The running leader with the highest term.
	Follower  Target = "follower"   // One other voter.
	Neighbour Target = "neighbour"  // The next such voter after that one.
	Learner   Target = "learner"    // The replicas that are joining.
	Relays    Target = "relays"     // Every relay. They are numbered from 1001.
	Source    Target = "source"     // What the first relay copies from.
	It        Target = "it"         // Where the last await was met.
	Other     Target = "other"      // The other end of the message that met it.
	All       Target = "all"        // Every replica and relay.
	Others    Target = "others"     // As WHOM: all of those that are not in WHO.
	Clients   Target = "clients"    // Both zones of clients.
	East      Target = "east"       // The zone of half the clients, and of the one that makes expected appends.
	West      Target = "west"       // The zone of the rest.
	Twin      Target = "twin"       // The second machine of a replica.
	Doubled   Target = "doubled"    // Its first.
	OutsiderA Target = "outsider-a" // The first voter that the last rescue left out.
	OutsiderB Target = "outsider-b" // The second.
)

// Verb is a kind of step, spelled as its pattern. The words in capitals stand for fields.
type Verb string

// Steps that let time pass. An await that is not met in time just ends, and "it" is then nobody.
const (
	Wait         Verb = "wait TIME"
	AwaitNotice  Verb = "await notice WHAT within TIME"
	AwaitMessage Verb = "await message WHAT within TIME" // Its sending. WHAT is a type of package wire.
	AwaitDisk    Verb = "await disk WHAT within TIME"    // Its beginning. WHAT is a job's kind, a verb, or "job/verb".
)

// Faults of processes and clocks.
const (
	Crash       Verb = "crash WHO"
	CutPower    Verb = "cut power to WHO"
	Shutdown    Verb = "shut down WHO"
	Start       Verb = "start WHO"
	Freeze      Verb = "freeze WHO"
	Starve      Verb = "starve WHO to N percent of each TIME" // Each is frozen for the rest, out of step with the others.
	Drift       Verb = "drift the clock of WHO by N thousandths"
	Leap        Verb = "leap the clock of WHO by TIME"
	Skew        Verb = "skew the date of WHO by TIME"
	HoldJobs    Verb = "hold the WHAT jobs of WHO by TIME" // The replica hears up to that late that each has ended.
	CrashClient Verb = "crash client N"
	Quiet       Verb = "quiet the clients"
	Lie         Verb = "show false proofs to WHO" // Of commits that have not happened.
)

// Faults of the network. Those that name only WHO affect all of its links.
const (
	Cut              Verb = "cut WHO from WHOM"
	Mute             Verb = "mute WHO to WHOM"
	Stall            Verb = "stall WHO to WHOM"
	Flap             Verb = "flap WHO from WHOM every TIME"
	Filter           Verb = "drop WHAT from WHO"
	Hold             Verb = "hold WHAT from WHO by TIME"
	Forge            Verb = "forge N percent of the bundles of WHO" // And of its copies, compact frames and repairs.
	Lose             Verb = "lose N percent at WHO"
	Garble           Verb = "garble N percent at WHO"
	Duplicate        Verb = "duplicate N percent at WHO"
	Reorder          Verb = "reorder N percent at WHO"
	Echo             Verb = "echo N percent at WHO"
	Delay            Verb = "delay WHO by TIME"
	Throttle         Verb = "throttle WHO to N bytes a second"
	BreakConnections Verb = "break connections to WHO"
)

// Faults of devices.
const (
	SlowDisk      Verb = "slow the disk of WHO by TIME"
	HangDisk      Verb = "hang the disk of WHO"
	HangAnchor    Verb = "hang the anchor of WHO"
	FailDisk      Verb = "fail the next WHAT of WHO"             // WHAT is as for an await.
	Cramp         Verb = "find no room for the next WHAT of WHO" // A write too, as on a file system that copies on write.
	FillDisk      Verb = "fill the disk of WHO"
	FailArchive   Verb = "fail N percent of the archive"
	FillArchive   Verb = "fill the archive" // Only the smallest objects fit.
	SlowArchive   Verb = "slow the archive by TIME"
	WrongArchive  Verb = "falsify N percent of the archive"
	DamageArchive Verb = "flip a bit in the archive at N"
	SpoilArchive  Verb = "spoil a byte in the archive at N" // Reads of it fail.
	// Rot damages a frame of an archived segment that a replica has too. RotStates damages every archived state, for good.
	Rot       Verb = "rot an object that WHO keeps at N"
	RotStates Verb = "rot the archived states at N"
	// Unmount leaves a machine with a directory of its own in the archive's place.
	Unmount Verb = "unmount the archive of WHO"
)

// Faults of what a disk holds. They are skipped if they would impair a majority. Those that replace the whole
// directory stop the replica first. Of the rest, WHAT is log, tail, manifest, floor, checkpoint or rows, and N picks the spot.
const (
	BackUp       Verb = "back up WHO"
	Wipe         Verb = "wipe WHO"
	CopyBack     Verb = "restore WHO from a file copy"
	RollBack     Verb = "roll back WHO" // The whole machine: its disk and its anchor.
	RollBackDisk Verb = "roll back the disk of WHO"
	LoseAnchor   Verb = "lose the anchor of WHO"
	SwapDisk     Verb = "give WHO the directory of WHOM"
	AlienDisk    Verb = "give WHO a directory of another cluster"
	FlipBit      Verb = "flip a bit in the WHAT of WHO at N"
	Stale        Verb = "make a block stale in the WHAT of WHO at N"
	Misdirect    Verb = "misdirect a block into the WHAT of WHO at N"
	// RollBackVolumes takes back the disk and the anchor under a running kernel. Where no memory mark could tell, it is RollBackDisk.
	RollBackVolumes Verb = "roll back the volumes of WHO"
	// CopyOver leaves the files their identities. With an odd N it deletes those that the backup lacks.
	CopyOver Verb = "copy the backup of WHO over its files at N"
	// Spoil makes reads of a block fail. Given a length the fault passes, and otherwise what the block held is gone.
	Spoil Verb = "spoil a block in the WHAT of WHO at N"
	// DamageIndex flips a bit in each block of the streams' indexes, which other damage to the log seldom hits.
	DamageIndex Verb = "damage the index blocks of WHO at N"
	// Scatter damages a different frame, from before the checkpoint, on each disk. It may be done to a majority.
	Scatter Verb = "scatter damage over WHO at N"
)

// An operator's mistakes. They are skipped unless the plan sets by-outcome, or if they would impair a majority.
const (
	// Double starts a twin: a second machine with the same ID and address. Its disk is WHAT: empty, founded, a clone of the
	// first one's, or an image of that with its anchor. There is one twin at a time.
	Double Verb = "double WHO with a disk that is WHAT"
	// Route says whose messages go to the twin, of those that are cut from both machines or from neither.
	Route Verb = "route WHO to the twin"
	// Retire stops one of the two for good. With an odd N the twin is the one that is kept, and restarts in the other's place.
	Retire Verb = "retire a twin at N"
	// Refound empties a directory and founds it again. With an odd N the anchor is lost too.
	Refound Verb = "found WHO again at N"
	// Snapshot takes an image of every machine, with its memory.
	Snapshot Verb = "snapshot the machines"
	// Revert has a machine go on from the last snapshot. With an odd N its steady clock leaps to the present. See Signalled.
	Revert Verb = "revert WHO at N"
)

// Signalled is added to the N of a Revert to have the hypervisor tell the machine of it.
const Signalled = 2

// What an operator does.
const (
	Replay   Verb = "replay the log of WHO"  // From its start, in the background.
	Follow   Verb = "follow a stream at WHO" // For the rest of the run.
	HandOver Verb = "hand over to WHO"
	Add      Verb = "add a replica"
	Remove   Verb = "remove WHO"
	Replace  Verb = "replace WHO"
	// These are skipped unless the plan sets old-release. What is installed runs from a node's next start.
	Upgrade   Verb = "install the new release on WHO"
	Downgrade Verb = "install the old release on WHO"
	Finalize  Verb = "finalize"
	// Outgrow gives the operator's word that old disks will not return, even if replicas have been removed.
	Outgrow Verb = "add a replica that old disks may fork"
	// Resume is `tideline resume`, as an honest operator runs it: never for a machine that was restored, or that has a twin.
	Resume Verb = "resume"
	// ResumeWith is as honest, and less careful: it names these runs whatever they report, Lost ones too.
	ResumeWith Verb = "resume with WHO"
	// Heal ends every fault but damage to what disks hold, and starts every replica.
	Heal Verb = "heal"
	// Rescue heals a bare majority of intact voters and their links to one another and to the clients. It prefers to
	// leave out WHO. All other faults then stay for good, and the five seconds of promise 5 begin.
	Rescue Verb = "rescue a majority without WHO"
	// RescueBehind also heals the relay WHOM and its links to the majority. Clients can then reach that relay alone.
	RescueBehind Verb = "rescue a majority without WHO behind WHOM"
)

// Expectations. A run fails if one is not met.
const (
	ExpectAppends       Verb = "expect N appends"             // New ones, each within 5 seconds.
	ExpectAppendsOrWait Verb = "expect N appends or a wait"   // One that the replicas explain. The operator resumes, if that is honest.
	ExpectSlowAppend    Verb = "expect an append within TIME" // A new one, where promise 5 does not apply.
	ExpectResumption    Verb = "expect appends to resume"     // Within 5 seconds of the last rescue.
	ExpectSteadiness    Verb = "expect steadiness over TIME"  // After a resumption: appends go on, and elections stop.
	ExpectRecovery      Verb = "expect recovery"              // By outcome: an append is saved, if need be with the runbook's help.
	ExpectNoElection    Verb = "expect no election in TIME"
	ExpectNewLeader     Verb = "expect a new leader within TIME"
	ExpectNoAppend      Verb = "expect no append in TIME"   // None that begins now is acknowledged.
	ExpectNotice        Verb = "expect notice WHAT"         // So far in the run, or within 5 seconds. Of a list with commas, any one.
	ExpectState         Verb = "expect WHO to be WHAT"      // Within 5 seconds: a standing, a role, refused or forked.
	ExpectUnconfirmed   Verb = "expect an unconfirmed term" // So far in the run.
	ExpectLoss          Verb = "expect an excused loss"     // So far in the run, or within 5 seconds.
	ExpectConvergence   Verb = "expect convergence"         // Every member is proven, holds the log, and serves it.
	// These two ask to finalize, again and again: for 2 seconds, and for up to 15.
	ExpectUnfinalized Verb = "expect finalizing to be refused"
	ExpectFinalized   Verb = "expect finalizing to succeed"
	// ExpectConvergenceAt reads the log back from only some members. All must still hold it.
	ExpectConvergenceAt Verb = "expect convergence and read from WHO"
	// ExpectDisposal mends the archive from removed disks if the leader lists damage. It also awaits a sound state.
	ExpectDisposal Verb = "expect old disks to become disposable"
	// These need a plan with trims. The first takes the topic's settings away, and ends early if the disks are full.
	ExpectBulk     Verb = "expect N large appends to the trimmed topic"
	ExpectDeletion Verb = "expect the trimmed topic to be deleted"
	// ExpectRemoval is of the erasures so far, and of all that the archive now has beyond its limit. The load goes on.
	ExpectRemoval Verb = "expect removal to keep up within TIME"
	// These found a new cluster from copies of the devices as they are now, and read its log. The run goes on.
	ExpectRestore Verb = "expect a restore to keep the archived log"
	ExpectForce   Verb = "expect a forced restart to keep the log of WHO"
	// ExpectMended reads the survivors only together, so that none need be whole.
	ExpectMended   Verb = "expect a forced restart to piece together the log of WHO"
	ExpectSetAside Verb = "expect a forced restart to set aside the end of the log of WHO"
	// ExpectRescue is both a restore, unless nothing is archived, and a forced restart from the leader.
	ExpectRescue Verb = "expect whatever is owed to outlive a disaster"
)

// Expectations of a quantity, which must be at least N. With a time of 0s it must be so at this very instant.
const (
	ExpectRate           Verb = "expect N entries a second over TIME"         // Acknowledged to clients.
	ExpectUncommitted    Verb = "expect N entries uncommitted within TIME"    // In the latest leader's log.
	ExpectUnacknowledged Verb = "expect N entries unacknowledged within TIME" // In that log, and their clients not told.
	ExpectUnsynced       Verb = "expect WHO to have N bytes unsynced within TIME"
	ExpectBehind         Verb = "expect WHO to lack N entries within TIME" // Committed ones, on its disk.
	ExpectConflict       Verb = "expect WHO to hold N conflicting entries within TIME"
	// ExpectPrompt watches the appends that begin in the next second.
	ExpectPrompt Verb = "expect N percent of appends to take at most TIME"
	// ExpectSettled counts how often a client sends an append to another node than its last. Here N is the most allowed.
	ExpectSettled Verb = "expect at most N moves in TIME"
	// ExpectLate counts messages of an earlier term, or results that say "saved", that arrive while another leads.
	ExpectLate Verb = "expect WHO to deliver N late WHAT within TIME"
)

// Verbs lists every verb.
func Verbs() []Verb {
	return []Verb{
		Wait, AwaitNotice, AwaitMessage, AwaitDisk,
		Crash, CutPower, Shutdown, Start, Freeze, Starve, Drift, Leap, Skew, HoldJobs, CrashClient, Quiet, Lie,
		Cut, Mute, Stall, Flap, Filter, Hold, Forge, Lose, Garble, Duplicate, Reorder, Echo, Delay, Throttle, BreakConnections,
		SlowDisk, HangDisk, HangAnchor, FailDisk, Cramp, FillDisk, FailArchive, SlowArchive, WrongArchive, DamageArchive,
		SpoilArchive, Rot, RotStates, Unmount, FillArchive,
		BackUp, Wipe, CopyBack, CopyOver, RollBack, RollBackDisk, RollBackVolumes, LoseAnchor, SwapDisk, AlienDisk,
		FlipBit, Stale, Misdirect, Spoil, DamageIndex, Scatter,
		Double, Route, Retire, Refound, Snapshot, Revert,
		Replay, Follow, HandOver, Add, Outgrow, Remove, Replace, Resume, ResumeWith, Heal, Rescue, RescueBehind,
		ExpectAppends, ExpectSlowAppend, ExpectResumption, ExpectNoAppend, ExpectNotice, ExpectState, ExpectUnconfirmed, ExpectLoss,
		ExpectConvergence, ExpectConvergenceAt, ExpectRestore, ExpectForce, ExpectMended, ExpectSetAside, ExpectRescue,
		ExpectAppendsOrWait, ExpectRecovery, ExpectSteadiness, ExpectNoElection, ExpectNewLeader,
		ExpectRate, ExpectUncommitted, ExpectUnacknowledged, ExpectUnsynced, ExpectBehind, ExpectConflict, ExpectLate,
		ExpectPrompt, ExpectSettled, ExpectDisposal, ExpectBulk, ExpectDeletion, ExpectRemoval,
		Upgrade, Downgrade, Finalize, ExpectUnfinalized, ExpectFinalized,
	}
}
