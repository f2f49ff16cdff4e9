package rescue

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/sim/disk"
)

// secure restarts the replicas with keys from a new authority, and returns that.
func (s *site) secure() securitytest.Cluster {
	authority := securitytest.NewCluster(s.T, s.id)
	s.signer = func(cluster wire.ClusterID, node wire.NodeID) store.Signer {
		authority.ID = cluster
		return authority.Keyring(node)
	}
	s.restartAll()
	return authority
}

// unsigned is what a check under an authority finds in a salvage.
func (s *site) unsigned(salvage *Salvage, authority securitytest.Cluster) []string {
	s.Helper()
	authorities, err := security.ReadAuthorities(filepath.Join(authority.Dir, security.AuthorityFile))
	must(s.T, err)
	must(s.T, salvage.CheckSignatures(authorities.Verify))
	return salvage.Unsigned
}

func newSecureSite(t *testing.T, entries int) (*site, securitytest.Cluster) {
	s := newSite(t, disk.NewArchive(1), 0)
	authority := s.secure()
	s.append(entries)
	return s, authority
}

func isSignature(name string) bool { return strings.HasSuffix(name, store.SignatureSuffix) }

// replaceSignatures keeps the name of each signature, and gives it the contents of one that another archive has for that object.
func (s *site) replaceSignatures(from *disk.Archive) {
	objectOf := func(signature string) []string { return strings.Split(signature, ".")[:2] }
	for _, name := range s.archive.Names() {
		for _, other := range from.Names() {
			if isSignature(name) && isSignature(other) && slices.Equal(objectOf(name), objectOf(other)) {
				must(s.T, s.archive.Put(name, from.Stored(other, 0, math.MaxInt)))
			}
		}
	}
}

// The forger runs a cluster of his own under the same ID, and puts its archive in place of the real one.
func TestRestoreNoticesAnArchiveThatWasRewrittenConsistently(t *testing.T) {
	s, authority := newSecureSite(t, 40)
	s.die(0, 1, 2, 3, 4)
	if unsigned := s.unsigned(s.fromArchive(), authority); unsigned != nil {
		t.Fatalf("the true archive has %q", unsigned)
	}
	real, sibling, stranger := s.archive, authority, securitytest.NewCluster(t, s.id)
	sibling.ID++
	for what, signer := range map[string]store.Signer{
		"no key":                      nil,
		"another authority's key":     stranger.Keyring(1),
		"a relay's key":               authority.Keyring(wire.FirstRelay),
		"another cluster's key":       sibling.Keyring(1),
		"the real cluster's own work": stranger.Keyring(1),
	} {
		forged := newSite(t, disk.NewArchive(1), 0)
		forged.signer = func(wire.ClusterID, wire.NodeID) store.Signer { return signer }
		forged.restartAll()
		forged.write(&wire.ClientRequest{Action: wire.OpenID})
		forged.append(36)
		s.archive = forged.archive
		if strings.HasPrefix(what, "the real") {
			s.replaceSignatures(real)
		}
		if got := s.fromArchive(); got.Damage != nil || s.unsigned(got, authority) == nil {
			t.Errorf("signed with %s, the forgery passes, or is only damaged: %q", what, got.Damage)
		}
	}
}

// The editor changes one segment, and removes its block list, its signature and all that could record its hash.
func TestRestoreNoticesAnEditOfAnySegmentThatItReads(t *testing.T) {
	s, authority := newSecureSite(t, 40)
	s.die(0, 1, 2, 3, 4)
	intact, end := s.archive, s.fromArchive().State.Archived
	for segment := wire.Segment(2); segment < end; segment++ {
		s.archive = intact
		s.removeObjects(func(name string) bool {
			return isHashes(name) || name > s.objectOf(segment) && strings.HasPrefix(name, s.id.String())
		})
		s.editKeepingCRCs(segment)
		got := s.fromArchive()
		unsigned := s.unsigned(got, authority)
		if got.State.LogID.End == segment.Start() { // An index block in it gave the edit away, so it was not kept.
			unsigned = got.Damage
		}
		if len(unsigned) != 1 || !strings.HasPrefix(unsigned[0], s.objectOf(segment)) {
			t.Errorf("with segment %d edited, the check found %q", segment, unsigned)
		}
	}
}

// The state has the hashes of all older segments, so to forge it is to forge any of those.
func TestRestoreNoticesAForgedStateThatNoSegmentRecords(t *testing.T) {
	s, authority := newSecureSite(t, 100)
	s.die(0, 1, 2, 3, 4)
	found := s.fromArchive().State
	found.Hashes = hashtree.Forest{}
	name := store.StateName(s.id, (found.LogID.End - 1).Segment())
	must(t, s.archive.Put(name, found.Freeze().Encode()))
	if unsigned := s.unsigned(s.fromArchive(), authority); len(unsigned) != 1 || !strings.HasPrefix(unsigned[0], name) {
		t.Errorf("with %s forged, the check found %q", name, unsigned)
	}
}

// Wherever the archive ends, the last state and segments have signatures of their own. The short lives leave clusters
// whose newest usable state is a forebear's.
func TestATrueArchivePassesThroughOneRestoreAfterAnother(t *testing.T) {
	s, authority := newSecureSite(t, 1)
	for _, life := range []int{8, 5, 48, 4, 4, 4, 6} {
		s.append(life)
		s.die(0, 1, 2, 3, 4)
		salvage := s.fromArchive()
		if unsigned := s.unsigned(salvage, authority); unsigned != nil || !salvage.TakesArchivesWord() {
			t.Fatalf("the check found %q", unsigned)
		}
		s.carryOn(salvage)
	}
}

// Both clusters have one authority. The forger files a state of the other under this one, which makes the other its forebear.
func TestAnotherClustersTrueArchiveDoesNotPassForAForebears(t *testing.T) {
	s, authority := newSecureSite(t, 40)
	s.die(0, 1, 2, 3, 4)
	found := s.fromArchive().State
	s.id += 1 << 32
	last := len(found.History) - 1
	found.History = append(found.History, wire.TermStart{Cluster: s.id, Term: found.History[last].Term + 1, Start: found.LogID.End})
	found.LogID = wire.LogID{Term: found.History[last+1].Term, End: found.LogID.End + wire.BlockBytes}
	must(t, s.archive.Put(store.StateName(s.id, found.LogID.End.Segment()), found.Freeze().Encode()))
	if got := s.fromArchive(); got.State.Entries() == 0 || s.unsigned(got, authority) == nil {
		t.Errorf("%d entries of the other cluster are kept, and pass", got.State.Entries())
	}
}

// So it is after an upgrade from a release that did not sign, and after the authority is replaced.
func TestLaterSignaturesCoverWhatWasArchivedBefore(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	for range 2 {
		authority := s.secure()
		before := s.fromArchive()
		if s.unsigned(before, authority) == nil || before.Damage != nil || len(s.values)-countOf(before) >= entriesPerSegment {
			t.Fatalf("what this authority never signed passes, or is not all kept: %q", before.Damage)
		}
		s.append(3 * entriesPerSegment)
		if unsigned := s.unsigned(s.fromArchive(), authority); unsigned != nil {
			t.Fatalf("three segments later the check found %q", unsigned)
		}
	}
}

// No survivor's hash contradicts what lies beyond its own log.
func TestAForcedRestartNeedsSignaturesBeyondTheSurvivorsLog(t *testing.T) {
	s, authority := newSecureSite(t, 30)
	s.Members = slices.Delete(s.Members, 1, 2)
	s.append(41)
	s.die(2, 3, 4)
	if unsigned := s.unsigned(s.fromSurvivor(1), authority); unsigned != nil {
		t.Fatalf("the true archive has %q", unsigned)
	}
	s.removeObjects(isSignature)
	if unsigned := s.unsigned(s.fromSurvivor(0), authority); unsigned != nil {
		t.Errorf("a survivor has the same, and the check found %q", unsigned)
	}
	s.editKeepingCRCs(s.fromArchive().State.Archived - 1)
	s.removeObjects(isHashes)
	if got := s.fromSurvivor(1); got.Damage != nil || s.unsigned(got, authority) == nil {
		t.Errorf("the edit passes, or is only damage: %q", got.Damage)
	}
}

// But for the anchors, what is left is just what the archive held a little earlier.
func TestRestoreNoticesThatTheNewestSegmentsWereDeleted(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	anchor := s.Members[2].Anchor()
	must(t, s.archive.Put(store.AnchorName(store.Owner{Cluster: s.id, Node: 3})))
	restore := func() *Salvage {
		salvage := s.fromArchive()
		salvage.CompareWithAnchors(func(store.Owner) (store.Anchor, error) { return anchor, nil })
		return salvage
	}
	s.die(0, 1, 2, 3, 4)
	whole := restore()
	first, _ := strings.CutSuffix(s.objectOf(whole.State.Archived-1), "segment")
	s.removeObjects(func(name string) bool { return name >= first && strings.HasPrefix(name, s.id.String()) })
	if got := restore(); whole.Damage != nil || len(got.Damage) != 1 || !strings.Contains(got.Damage[0], "anchors") {
		t.Errorf("a restore reports %q of the whole archive, and %q without its last segment", whole.Damage, got.Damage)
	}
}

// The forger runs a cluster of his own under the same ID, and puts its archive in place of the real one. Neither has security.
func TestRestoreNoticesARewrittenArchiveWithoutSecurity(t *testing.T) {
	withKeyIn := func(dir string, entries int) *Salvage {
		s := newSite(t, disk.NewArchive(1), 0)
		s.signer = func(cluster wire.ClusterID, node wire.NodeID) store.Signer {
			signer, err := security.OpenArchiveSigner(config.Config{Dir: dir, Cluster: cluster, Member: config.Member{ID: node}})
			must(t, err)
			return signer
		}
		s.restartAll()
		s.append(entries)
		return s.fromArchive()
	}
	dir := t.TempDir()
	own, forged := withKeyIn(dir, 40), withKeyIn(t.TempDir(), 60)
	keys, err := security.ReadArchiveKeys(dir)
	must(t, errors.Join(err, own.CheckSignatures(keys.Verify), forged.CheckSignatures(keys.Verify)))
	if own.Unsigned != nil || forged.Unsigned == nil {
		t.Errorf("unsigned are %q in the true archive, and %q in the forged one", own.Unsigned, forged.Unsigned)
	}
}
