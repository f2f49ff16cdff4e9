package wire

// These commands and bodies move quiet streams' rows between memory and sorted files. See package coldrows.

const (
	tagTurnRows = iota + 234
	tagAdoptRows
	tagMergeRuns
	tagLoadRows
	tagExpireStreams
	tagRowsBuilt
	tagRowsFetch
	tagRowsFetched
	tagShelveRows
)

// RowFileID names a file of rows, and proves its content.
type RowFileID struct {
	Number uint64
	Hash   Hash // Of its root block, which has the hashes of the blocks beneath it.
}

// RowFile describes an immutable file of rows, which are sorted by name. Package rowfile defines its bytes.
type RowFile struct {
	RowFileID
	Bytes, RootBytes uint64
	Rows             uint64
	First, Last      string
	HasTrims         bool // Some stream in it has lost its oldest entries.
}

// TurnRows drops the older generation of rows from memory, since a file has them, and begins a new one.
type TurnRows struct {
	FileBytes  uint64 // The usual size of a file. It is in the log because all replicas must build the same bytes.
	KeepsYoung bool   // It only drops the older one.
}

// AdoptRows records that a majority has built a file that was due.
type AdoptRows struct {
	File     RowFile
	Archives bool // The cluster has an archive, where a restore may need the files that this one replaces.
}

// MergeRuns begins to merge some neighbouring runs of files.
type MergeRuns struct {
	Newest    uint64 // The number of the newest run's first file.
	Runs      uint32
	FileBytes uint64
}

// LoadRows brings rows back into memory ahead of the commands that use them, so that no replica reads a disk to apply the log.
type LoadRows struct{ Rows []LoadedRow }

// LoadedRow is a row as the files have it.
type LoadedRow struct {
	Name  string
	Value []byte
}

// ExpireStreams shrinks the rows of streams whose entries retention has all deleted.
type ExpireStreams struct{ Names []string }

// ShelveRows moves some idle client IDs, producers or groups' offsets among streams' rows, and so toward the files. It has the leader's
// rows, since those of an upgraded log may differ between replicas, and the files must not.
type ShelveRows struct{ Rows []LoadedRow }

// RowsBuilt tells the leader that the sender has a file that is due on its disk.
type RowsBuilt struct{ File RowFile }

// RowsFetch asks any replica for part of a file.
type RowsFetch struct {
	ID     uint64 // Comes back in the answer.
	File   RowFileID
	At     uint64
	Length uint32
}

// RowsFetched answers a RowsFetch. The sender has not checked the data, and gives none if it has none.
type RowsFetched struct {
	ID   uint64
	Data []byte
}

func (*TurnRows) commandTag() uint8      { return tagTurnRows }
func (*AdoptRows) commandTag() uint8     { return tagAdoptRows }
func (*MergeRuns) commandTag() uint8     { return tagMergeRuns }
func (*LoadRows) commandTag() uint8      { return tagLoadRows }
func (*ExpireStreams) commandTag() uint8 { return tagExpireStreams }
func (*ShelveRows) commandTag() uint8    { return tagShelveRows }
func (*RowsBuilt) bodyTag() uint8        { return tagRowsBuilt }
func (*RowsFetch) bodyTag() uint8        { return tagRowsFetch }
func (*RowsFetched) bodyTag() uint8      { return tagRowsFetched }

func freshRowsCommand(tag uint8) Command {
	switch tag {
	case tagTurnRows:
		return new(TurnRows)
	case tagAdoptRows:
		return new(AdoptRows)
	case tagMergeRuns:
		return new(MergeRuns)
	case tagLoadRows:
		return new(LoadRows)
	case tagShelveRows:
		return new(ShelveRows)
	case tagExpireStreams:
		return new(ExpireStreams)
	}
	return nil
}

func freshRowsBody(tag uint8) Body {
	switch tag {
	case tagRowsBuilt:
		return new(RowsBuilt)
	case tagRowsFetch:
		return new(RowsFetch)
	case tagRowsFetched:
		return new(RowsFetched)
	}
	return nil
}

// Size is no less than the row takes in a frame.
func (r *LoadedRow) Size() int {
	const framing = 6
	return framing + len(r.Name) + len(r.Value)
}

func (l *LoadRows) size() (bytes int) {
	const framing = 8
	for i := range l.Rows {
		bytes += l.Rows[i].Size()
	}
	return framing + bytes
}

func (id *RowFileID) Fields(c *Codec) {
	Uint(c, &id.Number)
	id.Hash.Fields(c)
}

func (f *RowFile) Fields(c *Codec) {
	f.RowFileID.Fields(c)
	Uint(c, &f.Bytes)
	Uint(c, &f.RootBytes)
	Uint(c, &f.Rows)
	c.Text(&f.First)
	c.Text(&f.Last)
	c.Bool(&f.HasTrims)
}

func (t *TurnRows) Fields(c *Codec) {
	Uint(c, &t.FileBytes)
	c.Bool(&t.KeepsYoung)
}

func (a *AdoptRows) Fields(c *Codec) {
	a.File.Fields(c)
	c.Bool(&a.Archives)
}

func (m *MergeRuns) Fields(c *Codec) {
	Uint(c, &m.Newest)
	Uint(c, &m.Runs)
	Uint(c, &m.FileBytes)
}

func (l *LoadRows) Fields(c *Codec) { List(c, &l.Rows) }

func (r *LoadedRow) Fields(c *Codec) {
	c.Text(&r.Name)
	c.Bytes(&r.Value)
}

func (e *ExpireStreams) Fields(c *Codec) { Each(c, &e.Names, (*Codec).Text) }

func (s *ShelveRows) Fields(c *Codec) { List(c, &s.Rows) }

func (b *RowsBuilt) Fields(c *Codec) { b.File.Fields(c) }

func (f *RowsFetch) Fields(c *Codec) {
	Uint(c, &f.ID)
	f.File.Fields(c)
	Uint(c, &f.At)
	Uint(c, &f.Length)
}

func (f *RowsFetched) Fields(c *Codec) {
	Uint(c, &f.ID)
	c.Bytes(&f.Data)
}
