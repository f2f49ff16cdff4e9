package store

// preloadAlignment is the size of the hashed blocks of a segment of up to 128 MiB, or a multiple of it.
const preloadAlignment = 16 << 10

// preloaded is an archive with one range already fetched. Nothing has checked those bytes yet.
type preloaded struct {
	Archive
	name     string
	from, to int64
	data     []byte
	err      error
}

// preload fetches the blocks that should enclose a range, without waiting for the block list that gives their size.
func preload(archive Archive, name string, offset int64, length int) Archive {
	p := &preloaded{Archive: archive, name: name, from: offset / preloadAlignment * preloadAlignment}
	p.to = (offset + int64(length) + preloadAlignment - 1) / preloadAlignment * preloadAlignment
	p.data, p.err = archive.Get(name, p.from, int(p.to-p.from))
	return p
}

func (p *preloaded) Get(name string, offset int64, length int) ([]byte, error) {
	if name != p.name || offset < p.from || offset+int64(length) > p.to {
		return p.Archive.Get(name, offset, length)
	}
	rest := p.data[min(len(p.data), int(offset-p.from)):]
	return rest[:min(len(rest), length)], p.err
}
