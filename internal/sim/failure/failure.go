// Package failure ends a simulated run at the instant a check fails, from however deep in the run that is.
package failure

import "fmt"

// Check is a rule that the simulator enforces, worded as what should be true.
type Check string

// The simulator's own checks. Those of the clients' history are the promises in package audit.
const (
	NoPanic          Check = "nothing panics"
	Ends             Check = "a run ends"
	NoStorm          Check = "no second holds far more events than the load explains"
	StaysUp          Check = "a replica stops only for a reason"
	Checksummed      Check = "a message decodes if and only if it is intact"
	OneLeader        Check = "a term has at most one leader"
	OneFrame         Check = "a committed position holds one frame"
	CommitIsReal     Check = "a replica takes for committed only what is"
	SyncedAtCommit   Check = "a frame is synced on a majority of disks when it commits"
	SyncedAtReply    Check = "an append is synced on a majority of disks when it is acknowledged"
	StaysSynced      Check = "a committed frame stays on a majority of disks"
	WithinQuota      Check = "a user has no more than its quota, and is refused only at it"
	Inherited        Check = "every majority of new voters holds each committed frame"
	ArchivedIntact   Check = "the archive holds what the log says it does"
	Disposable       Check = "a removed disk may go once the archive has all that it has, and no sooner"
	NoLateWrite      Check = "a call takes effect at most once, and not after its answer or a later call"
	DeletedByRule    Check = "the log deletes nothing unless it was asked to"
	CleanedTruly     Check = "the cleaner copies every live entry as it was, and nothing superseded"
	ErasedForGood    Check = "an erasure ends, and then no disk or object has its bytes"
	SettingsHold     Check = "a topic takes no record that its settings forbid"
	StreamsHold      Check = "a stream goes on from where it ended, wherever its row has been, and not once it is closed"
	RowsSynced       Check = "a file of rows is synced on a majority of disks when the log adopts it"
	CursorsHold      Check = "a cursor moves only from where it is, and no generation comes back"
	Audited          Check = "each change has one event, in its own frame, and no event has a secret"
	UsersHold        Check = "every node comes to go by the log's users, no change undoes a later one, and an admin remains"
	TransactionsHold Check = "a transaction is in the log whole, once and as its producer was told, and counts each input once"
	Bridged          Check = "until an upgrade is finalized, nothing is stored or sent that the release before cannot read"
	FinalizedByAll   Check = "an upgrade is finalized only once every member and relay has run the new release"
	Numbered         Check = "a client's numbers enter the log densely, and none after it is retired"
	StrictWaits      Check = "strict recovery resumes unconfirmed only on the operator's word"
	SaysWhy          Check = "a cluster that waits after reboots says so"
	HeedsEvidence    Check = "evidence of a commit keeps a quorum that lacks it from resuming"
	QuorumHoldsLog   Check = "a quorum that resumes has a copy of every committed frame in its log"
	OnlyProvenAnswer Check = "only a proven replica answers readers"
	NotAccused       Check = "an intact disk is never taken for lost"
	RightAnswer      Check = "a request gets an answer that the log bears out"
	KafkaAnswer      Check = "a Kafka client gets an answer that the log bears out"
	SecondOpinion    Check = "porcupine finds the history linearizable"
	Steady           Check = "while a sound majority stays connected, elections stop and appends are saved"
	Converges        Check = "once all is healed, every replica holds the whole log"
	CommitsOwnTerm   Check = "a leader commits by counting copies only in its own term"
	OneChange        Check = "voters change one at a time, after a commit in the term and of the last change"
	MembersByLog     Check = "a replica goes by the latest membership in its log"
	OneVote          Check = "a replica votes once in a term"
	VotesForLog      Check = "a vote goes only to a log as good as the voter's"
	StepsDown        Check = "a leader that nobody answers steps down"
	Mandated         Check = "a leader has a mandate"
	Patient          Check = "a voter waits out the grace period"
	Acknowledged     Check = "a commit rests on trusted acknowledgements in its term"
	Confirmed        Check = "a majority confirms a current answer after it is asked for"
	Admitted         Check = "a replica is admitted only once it has caught up"
	Witnessed        Check = "a witness reports what it saw"
	OwnMail          Check = "a run answers only what was addressed to it"
	DecidedOnce      Check = "a write is decided once"
	Expands          Check = "an honest compact frame expands to the whole frame"
	InOrder          Check = "the appends of one connection are decided in order"
	Answered         Check = "a node answers each write that it takes once, and in time"
	LossNoticed      Check = "a disk that has forgotten is noticed whenever it can be"
	RevertNoticed    Check = "a reverted replica stops at the first message from one that knows better"
	Recoverable      Check = "a power loss now would keep all that the replica has promised"
	WrittenInOrder   Check = "a frame is written only once its term is saved"
	SnapshotsWhole   Check = "a state that is saved and read back goes on as it would have"
	KeepsAcked       Check = "within a term, a replica keeps what it has acknowledged"
	KeepsNumber      Check = "an append in doubt keeps its number"
	Delivered        Check = "a reader that follows the log gets all of it"
	NotStarved       Check = "a reader with credit is never starved"
	Gains            Check = "a reader that is behind gains on the log"
	WithinCredit     Check = "a reader is sent only what it has asked for"
	Shares           Check = "a replica turns a fetch away only if it lacks the frames or is busy"
	Bounded          Check = "what waits for a disk is bounded"
	Candid           Check = "a relay that hears from no source names no leader"
	Retained         Check = "old segments are archived, deleted and dropped as the operator asked"
	Expected         Check = "the plan's expectations hold"
)

// Failure is a check that failed, and the evidence.
type Failure struct {
	Check    Check  `json:"check"`
	Evidence string `json:"evidence"`
}

func (f *Failure) Error() string { return fmt.Sprintf("broken: %s: %s", f.Check, f.Evidence) }

// Raise panics with a *Failure, which sim.Run recovers.
func Raise(check Check, format string, arguments ...any) {
	panic(&Failure{Check: check, Evidence: fmt.Sprintf(format, arguments...)})
}
