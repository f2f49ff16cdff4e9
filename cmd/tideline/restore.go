package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/server/host"
	"tideline/internal/server/security"
)

const seedHelp = `

Give it a config with the dead cluster's ID and the new cluster's [[members]]. It changes no replica and replaces nothing in
the archive. It says what is kept and what is lost, writes a seed for a cluster with a new ID, and prints the next steps.
Unless it is a rehearsal, it records that in the archive, after which no earlier seed of this log can be used.
docs/runbook.md has the whole procedure.`

var errUnsigned = errors.New("no seed was written, because the unsigned objects may be forged: put back their true versions, " +
	"or move them away and lose their entries. If the authority has been replaced, add the former one to security.ca. " +
	"Without security, put the replicas' " + security.ArchiveKeyFile + " beside the config. Add --trust-unsigned only if that is lost, " +
	"or you know that they were archived by a release that did not sign")

// risk is the flag without which no rescue takes a cluster's place.
const risk = "may-lose-acknowledged-appends"

func newRestoreCommand() *cobra.Command {
	var options host.Rescue
	var replaced string
	command := withSeed(&cobra.Command{
		Use:   "restore --config FILE --seed FILE [--replace CLUSTER --" + risk + "]",
		Short: "Begin a new cluster from the archive, as a rehearsal or in the place of one that has lost every disk",
		Long: "Begin a new cluster from the archive of another. Without --replace that is a rehearsal, which is harmless: the\n" +
			"old cluster lives on, and the new one serves only clients that name it.\n\n" +
			"With --replace, the new cluster takes the old one's place, and stops its replicas. Entries that had not reached\n" +
			"the archive are lost. If any replica's disk survives, 'tideline force-restart' loses less." + seedHelp,
		Example: "  tideline restore --config /etc/tideline.toml --seed trial.seed\n" +
			"  tideline restore --config /etc/tideline.toml --seed new.seed --replace 9f3c2a1b7d4e8f60 --" + risk,
	}, &options, func(settings config.Config) (*rescue.Salvage, error) {
		var named wire.ClusterID
		if replaced != "" && (named.UnmarshalText([]byte(replaced)) != nil || named != settings.Cluster) {
			return nil, usageErrorf("--replace names %q, but the config is for cluster %v", replaced, settings.Cluster)
		}
		return host.SalvageArchive(settings, options)
	})
	// Make the new cluster the old one's successor. Off, since a cluster that is only paused or cut off cannot be told from a dead one.
	// Use them once no disk can come back. See journal/decisions/archive/a-restore-is-a-rehearsal.md.
	command.Flags().StringVar(&replaced, "replace", "", "take the place of the cluster with this ID, and stop its replicas")
	accepted := command.Flags().Bool(risk, false, "accept the risk (required with --replace)")
	command.PreRunE = func(*cobra.Command, []string) error {
		switch {
		case replaced != "" && options.IsRehearsal:
			return usageErrorf("a rehearsal replaces no cluster: give either --rehearsal or --replace")
		case replaced != "" && !*accepted:
			return usageErrorf("this loses the appends that had not reached the archive, though clients were told that they were "+
				"saved. If cluster %s or any of its disks can come back, do not replace it. If not, add --%s", replaced, risk)
		case replaced == "" && (*accepted || options.ReplaceRunning || command.Flags().Changed("predecessor")):
			return usageErrorf("to take a cluster's place, name it with --replace CLUSTER, and add --%s", risk)
		}
		options.IsRehearsal = replaced == ""
		return nil
	}
	return command
}

func newForceRestartCommand() *cobra.Command {
	var options host.Rescue
	var others []string
	var aside string
	command := withSeed(&cobra.Command{
		Use:   "force-restart --config FILE --seed FILE --" + risk,
		Short: "Begin a new cluster from the best survivor of one that has lost a majority of its disks",
		Long: "Begin a new cluster from the best survivor of one that has lost a majority of its disks. Run it on that\n" +
			"survivor, which may be a relay, with every replica stopped. Appends that only the lost disks held are lost.\n\n" +
			"Damage on the survivor is mended from the archive, and from any directory given by --with. If whole entries\n" +
			"lie beyond damage that remains, no seed is written until --set-aside names a file to save them in." + seedHelp,
		Example: "  tideline force-restart --config /etc/tideline.toml --seed new.seed --" + risk,
	}, &options, func(settings config.Config) (*rescue.Salvage, error) {
		if aside == "" {
			return host.SalvageSurvivors(settings, options, others, nil)
		}
		return salvageAndSetAside(settings, options, others, aside)
	})
	// Lets a cluster go on without a majority of its disks. Off, so that nobody loses appends by accident. Use it once those
	// disks cannot come back. See journal/decisions/archive/disaster-recovery.md.
	accepted := command.Flags().Bool(risk, false, "accept the risk (required)")
	command.Flags().StringArrayVar(&others, "with", nil, "also read another survivor's data directory, or a copy of it")
	// Gives a seed though whole entries lie beyond damage. Unset, since they leave the log. Use it if no other survivor can
	// mend the damage. See journal/bugs/consensus/12-stranded-entries.md.
	command.Flags().StringVar(&aside, "set-aside", "", "give up the entries beyond damage, and write them to this new file")
	// Keeps entries that nothing ties to the rest. Off, since it can join two sides of a fork. Use it only if you know that no
	// source was reverted or forked. See journal/bugs/archive/W21-two-logs-joined-into-one.md.
	command.Flags().BoolVar(&options.TrustUnchecked, "trust-unchecked", false,
		"mend the archive, and join sources, even where nothing shows that they are one log")
	// Keeps what only a survivor holds. Off, since its frames may be a reverted leader's. Use it only if you know that the archive
	// has the wrong side of a fork. See journal/bugs/archive/L61-doubted-frames-beside-the-archives.md.
	command.Flags().BoolVar(&options.KeepDoubted, "keep-doubted", false, "keep a survivor's frames in doubt, though the archive has others there")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*accepted {
			return usageErrorf("this may lose appends that clients were told were saved. If the missing disks can come "+
				"back, wait for them. If not, add --%s", risk)
		}
		if aside != "" && !command.Flags().Changed("despite-damage") {
			return usageErrorf("--set-aside goes with --despite-damage")
		}
		return nil
	}
	return command
}

// salvageAndSetAside writes the stranded entries as 'inspect --entries' would, and has synced them when it returns.
func salvageAndSetAside(settings config.Config, options host.Rescue, others []string, path string) (salvage *rescue.Salvage, err error) {
	err = writeNew(path, func(out io.Writer) error {
		var failure error
		salvage, err = host.SalvageSurvivors(settings, options, others, func(frame wire.Frame) {
			failure = cmp.Or(failure, printFrame(out, frame, false, 0))
		})
		return cmp.Or(err, failure)
	})
	return salvage, err
}

// withSeed completes a command that salvages a log and writes the seed of a new cluster.
func withSeed(command *cobra.Command, options *host.Rescue, find func(config.Config) (*rescue.Salvage, error)) *cobra.Command {
	path := command.Flags().String("seed", "", "the file to write, which must not exist")
	command.MarkFlagRequired("seed")
	// Gives a seed from damaged sources. Off, since what is damaged may be lost. Use it once you have read the report and
	// cannot mend it. See journal/decisions/archive/disaster-recovery.md.
	command.Flags().BoolVar(&options.DespiteDamage, "despite-damage", false, "go on even if the disk or the archive is damaged")
	// Finds rot before the new cluster relies on it. Off, since it reads the whole archive. Use it if there is time, and in
	// rehearsals. Neither gain nor time was measured. See journal/bugs/archive/L16-forced-restart-keeps-all.md.
	command.Flags().BoolVar(&options.ReadArchive, "read-archive", false, "read every archived segment, to find damage in the older ones")
	command.Flags().Uint32Var(&options.ReadFrom, "read-from", 0, "with --read-archive, go on from this segment, as an earlier run said")
	// Restores an archive that is older than its signatures. Off, since anyone who could write there could forge it. Use it
	// only for objects of a release that did not sign, or whose key is lost. See
	// journal/bugs/archive/W11-what-only-the-archive-knows.md.
	trustUnsigned := command.Flags().Bool("trust-unsigned", false, "keep archived objects that no replica has signed, though they may be forged")
	// Makes a trial harmless to the live cluster. A restore is one anyway, unless it has --replace. Use it for a forced restart
	// whenever the old cluster is to live on. See journal/bugs/archive/S2-false-successor.md.
	command.Flags().BoolVar(&options.IsRehearsal, "rehearsal", false, "the old cluster lives on, and the new one must never stop it")
	// Lets a standby take over from a region that is cut off, and still writes to the archive. Off, since a mistaken restore would stop
	// a live cluster. Use it when you cannot reach the old replicas to stop them. See journal/decisions/archive/a-pulse-in-the-archive.md.
	command.Flags().BoolVar(&options.ReplaceRunning, "replace-running", false, "go on though the old cluster, which is out of reach, still writes to the archive")
	command.MarkFlagsMutuallyExclusive("rehearsal", "replace-running")
	named := command.Flags().StringSlice("predecessor", nil, "also stop the replicas of this cluster, which the archive has no record of")
	return withConfig(command, func(command *cobra.Command, settings config.Config) error {
		predecessors := make([]wire.ClusterID, len(*named))
		for i, id := range *named {
			if predecessors[i].UnmarshalText([]byte(id)) != nil || predecessors[i] == 0 {
				return usageErrorf("--predecessor takes a cluster's ID, not %q", id)
			}
		}
		if options.ReadFrom > 0 && !options.ReadArchive {
			return usageErrorf("--read-from goes with --read-archive")
		}
		if options.IsRehearsal && displacesRelay(settings) {
			return usageErrorf("a rehearsal must not take the place of relay %d, which the live cluster and its clients rely on. "+
				"Give the [[members]] addresses of their own, and point data_dir at a copy of the relay's directory", settings.ID)
		}
		options.Progress = readingProgress(command.ErrOrStderr())
		salvage, err := find(settings)
		if err != nil {
			return err
		}
		salvage.AddPredecessors(predecessors...)
		describeLoss(command.OutOrStdout(), salvage, *options)
		describeSignatures(command.OutOrStdout(), salvage)
		if len(salvage.Unsigned) > 0 && !*trustUnsigned {
			return errUnsigned
		}
		if err := salvage.CheckHoldersStay(settings.WireMembers()); err != nil {
			return err
		}
		if salvage.Stranded > 0 && !salvage.IsSetAside() {
			return errors.New("no seed was written, because whole entries would be lost: mend the damage from another " +
				"survivor with --with DIRECTORY, or give them up with --despite-damage --set-aside FILE")
		}
		if len(salvage.Damage) > 0 && !options.DespiteDamage {
			return errors.New("no seed was written, because of the damage: mend it, or add --despite-damage")
		}
		cluster := config.NewSeededID(salvage.Cluster)
		if options.IsRehearsal {
			cluster = config.NewRehearsalID()
		}
		var seed *rescue.Seed
		// The file comes first, since a path that is refused must not overtake the seed that is there.
		err = writeNew(*path, func(out io.Writer) (err error) {
			if seed, err = host.MakeSeed(settings, *options, salvage, cluster); err == nil {
				_, err = out.Write(seed.Encode())
			}
			return err
		})
		if err != nil {
			return err
		}
		describeNextSteps(command.OutOrStdout(), *path, seed, salvage.Predecessors, settings)
		describeGivenUpSegments(command.OutOrStdout(), salvage, seed)
		describeUnplaced(command.OutOrStdout(), salvage.Unplaced, seed)
		return nil
	})
}

// displacesRelay reports whether a relay's config gives one of its own addresses to a member.
func displacesRelay(settings config.Config) bool {
	return settings.ID.IsRelay() && slices.ContainsFunc(settings.Members, func(m config.Member) bool {
		return m.Addr == settings.Addr || m.Peer == settings.Peer || m.Kafka != "" && m.Kafka == settings.Kafka ||
			m.HTTP != "" && m.HTTP == settings.HTTP
	})
}

// writeNew never replaces a file: replicas may have been founded from a seed, and entries set aside are nowhere else.
func writeNew(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	if err := errors.Join(write(buffer), buffer.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return disk.SyncPath(filepath.Dir(path))
}

func readingProgress(out io.Writer) func(next, end wire.Segment, isSound bool) {
	toldAt := time.Now()
	return func(next, end wire.Segment, isSound bool) {
		if time.Since(toldAt) < 5*time.Second {
			return
		}
		toldAt = time.Now()
		if isSound {
			fmt.Fprintf(out, "read up to segment %d of %d; --read-from %[1]d would go on from there\n", next, end)
		} else {
			fmt.Fprintf(out, "read up to segment %d of %d, and found damage\n", next, end)
		}
	}
}

func describeLoss(out io.Writer, salvage *rescue.Salvage, options host.Rescue) {
	log := salvage.State
	fmt.Fprintf(out, "Cluster %v was read from %s.\n\n", salvage.Cluster, salvage.Source)
	kept, _ := salvage.Kept()
	describeKept(out, salvage)
	if salvage.Uncertain > 0 {
		fmt.Fprintf(out, "         The last %d of them may never have been acknowledged, and others may have been in their place.\n", salvage.Uncertain)
	}
	if kept < log.Entries() {
		fmt.Fprintf(out, `GIVEN UP are the entries from index %d before index %d. Their indexes and offsets stay taken.
         A read that reaches them fails, and must start again after them.
`, kept, log.Entries())
	}
	fmt.Fprintf(out, "LOST     every entry from index %d on, if there were any, even those that were acknowledged and read.\n", salvage.LostFrom())
	if salvage.LastTime != 0 && salvage.Uncertain == 0 {
		fmt.Fprintf(out, "         Those were appended from %s on, by the old leader's clock.\n", time.UnixMilli(salvage.LastTime).UTC().Format(time.RFC3339Nano))
	}
	if salvage.Uncertain > 0 {
		fmt.Fprintf(out, "         The only exceptions are any that are among those last %d, which nothing here can tell.\n", salvage.Uncertain)
	}
	if users := salvage.LaterUsers(); len(users.Put)+len(users.Remove) > 0 {
		fmt.Fprintf(out, "USERS    are as the old leader last noted them in the archive: %d added or changed since that index, and %d removed.\n", len(users.Put), len(users.Remove))
	}
	clients := "of the old cluster must be restarted. Native ones are turned away; Kafka's cannot be, so stop them first."
	if options.IsRehearsal {
		clients = "must name the rehearsal's ID: in --cluster, Config.Cluster, the header Tideline-Cluster, or Kafka's client.id."
	}
	fmt.Fprintf(out, `         New entries get none of their indexes and offsets, since those leap by a multiple of 10^12.
CLIENTS  %s
         Every issued client ID has expired. A named ID goes on from the last of its numbers that was kept.
`, clients)
	if kept < log.Entries() {
		fmt.Fprintln(out, "         One that has had so many appends given up that this number is not remembered is retired.")
	}
	for _, node := range salvage.Holders() {
		fmt.Fprintf(out, "NEEDED   is the directory of %s. Keep it until 'tideline status' shows nothing to fill in.\n", rescue.Name(node))
	}
	if log.Archived > log.Deleted && !options.ReadArchive {
		fmt.Fprintln(out, "UNREAD   are the archive's older segments, of which only the newest 32,768 are sure to have been listed. --read-archive checks them.")
	} else if options.ReadFrom > 0 {
		fmt.Fprintf(out, "UNREAD   in this run are the segments before %d.\n", options.ReadFrom)
	}
	if salvage.PutBack > 0 {
		fmt.Fprintf(out, "MENDED   %d segments that the archive lacked, by uploading them again.\n", salvage.PutBack)
	}
	if len(salvage.PutBackUnchecked) > 0 {
		fmt.Fprintf(out, "         Segments %v went with unchecked frames, on your word alone.\n", salvage.PutBackUnchecked)
	}
	if salvage.JoinedUnchecked > 0 {
		fmt.Fprintf(out, "JOINED   are the log before %v and the log after it, on your word alone.\n", salvage.JoinedUnchecked)
	}
	if len(salvage.OutOfReach) > 0 {
		fmt.Fprintf(out, "UNUSED   are the archive's segments %v, since one is missing or damaged. They were committed, and go beyond what is kept.\n",
			salvage.OutOfReach)
	}
	for _, name := range salvage.OtherCopies {
		fmt.Fprintf(out, "UNUSED   is %s. The log records other bytes for it, as when two replicas of an earlier\n"+
			"         release both uploaded it. A replay gives the same log and streams, so nothing is lost.\n", name)
	}
	for _, damage := range salvage.Damage {
		fmt.Fprintf(out, "DAMAGE   %s\n", damage)
	}
	for _, entries := range salvage.InDoubt {
		fmt.Fprintf(out, "DOUBTED  are the entries from index %d before index %d. If their replica was reverted with its memory,\n"+
			"         others were acknowledged in their place. Add another survivor with --with if there is one.\n", entries.From, entries.To)
	}
	if salvage.EmptyInDoubt > 0 {
		fmt.Fprintf(out, "DOUBTED  are %d frames without entries. If their replica was reverted with its memory, others were\n"+
			"         committed in their place. Add another survivor with --with if there is one.\n", salvage.EmptyInDoubt)
	}
	for _, node := range salvage.Uncompared {
		fmt.Fprintf(out, "DOUBTED  is the end of replica %d's log, which cannot be compared since that part was given up. It is not kept.\n", node)
	}
	if salvage.Stranded > 0 {
		fmt.Fprintf(out, "STRANDED %d whole entries lie beyond the damage, and cannot be in the new log.\n", salvage.Stranded)
	}
}

// describeGivenUpSegments is only for a seed that has been written. Until then the old cluster may live on, and need them.
func describeGivenUpSegments(out io.Writer, salvage *rescue.Salvage, seed *rescue.Seed) {
	if salvage.Tail == nil || len(salvage.OutOfReach) == 0 {
		return
	}
	if seed.Cluster.IsRehearsal() {
		fmt.Fprintf(out, "\nLeave segments %v in the archive. The live cluster needs them, though this rehearsal gives them up.\n",
			salvage.OutOfReach)
		return
	}
	fmt.Fprintf(out, "\nThe seed gives up segments %v. Move them out of the archive and keep them, or the new cluster will archive nothing.\n",
		salvage.OutOfReach)
}

func describeSignatures(out io.Writer, salvage *rescue.Salvage) {
	for _, object := range salvage.Unsigned {
		fmt.Fprintf(out, "UNSIGNED %s\n", object)
	}
}

func describeNextSteps(out io.Writer, path string, seed *rescue.Seed, predecessors []wire.ClusterID, settings config.Config) {
	if seed.Cluster.IsRehearsal() {
		fmt.Fprintf(out, "\nThis is a rehearsal. It will stop no replica of cluster %v, so never use it in that one's place.\n"+
			"To take its place, run 'restore' with --replace %[1]v --%s, or 'force-restart' without --rehearsal.\n", seed.Dead, risk)
	} else {
		fmt.Fprintf(out, "\nThe new cluster will stop any replica of %v that reaches it. If one of those is to live on, "+
			"make another seed with --rehearsal.\n", predecessors)
	}
	fmt.Fprintf(out, "\nNo replica has changed yet. To go on, copy %s to each of\n\n", path)
	for _, member := range settings.Members {
		fmt.Fprintf(out, "  replica %d at %s", member.ID, member.Addr)
		if relay := seed.RelayOf(member.ID, settings.WireMembers()); relay != 0 {
			fmt.Fprintf(out, ", whose data_dir must be the directory of relay %d", relay)
		}
		fmt.Fprintln(out)
	}
	var certify string
	if settings.Security != nil {
		certify = ", and give it a certificate for that ID with 'tideline certify'"
	}
	if settings.Security != nil && !seed.Cluster.IsRehearsal() {
		var quoted []string
		for _, dead := range predecessors {
			quoted = append(quoted, strconv.Quote(dead.String()))
		}
		certify = fmt.Sprintf(", and forebears = [%s] in its [security]%s", strings.Join(quoted, ", "), certify)
	}
	fmt.Fprintf(out, `
and on each of them:

  1. put cluster = %q in its config%s
  2. tideline found --config FILE --seed %s
  3. tideline serve --config FILE
`, seed.Cluster, certify, path)
}

// describeUnplaced leaves those with no record to the operator, since a cluster that merely shares the archive must not be stopped.
func describeUnplaced(out io.Writer, unplaced []wire.ClusterID, seed *rescue.Seed) {
	for _, cluster := range unplaced {
		if config.IsSuccessor(cluster) && !seed.Cluster.IsRehearsal() {
			fmt.Fprintf(out, "\nCluster %v also began from a seed, and the archive does not say from which log. If it carried on from %v,\n"+
				"make another seed with --predecessor %[1]v, so that its replicas are stopped too.\n", cluster, seed.Dead)
		}
	}
}

func describeKept(out io.Writer, salvage *rescue.Salvage) {
	log := salvage.State
	kept, end := salvage.Kept()
	term := log.LogID.Term
	if salvage.Tail != nil {
		term = log.History.TermStartBefore(end).Term
	}
	fmt.Fprintf(out, "KEPT     the first %d entries, to term %d and position %v.\n", log.Rescues.Count(kept), term, end)
	if tail := salvage.Tail; tail != nil && tail.Copied != (rescue.Entries{}) {
		fmt.Fprintf(out, `EXCEPT   some or all of those from index %d before index %d, whose only copy is given up.
         Earlier ones may be readable only by a read of the whole log.
`, tail.Copied.From, tail.Copied.To)
	}
}
