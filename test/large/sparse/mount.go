// Package sparse is a file system for logs that are nearly all zeros. It passes everything through to a directory, except that of
// a segment it stores only the pieces of 64 bytes that have something else.
//
// Holes in ordinary files are too coarse. An entry has at most 1 MiB and a header that is not zeros, so five copies of 2 TiB would
// keep over 40 GiB of pages. Here they take about 2. See journal/measurements/the-briefs-sizes.md.
package sparse

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Mount shows the directory `stored` at `at`. That needs root, or fusermount. This process must not itself use the mount, or it
// could not be killed meanwhile.
func Mount(stored, at string) (unmount func() error, err error) {
	const detach = 2                // MNT_DETACH.
	_ = syscall.Unmount(at, detach) // A run that was killed leaves its mount behind.
	for _, dir := range []string{stored, at} {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return nil, err
		}
	}
	root, err := fs.NewLoopbackRoot(stored)
	if err != nil {
		return nil, err
	}
	server, err := fs.Mount(at, &node{LoopbackNode: root.(*fs.LoopbackNode)}, &fs.Options{MountOptions: fuse.MountOptions{
		Name: "sparse", DirectMount: true, MaxWrite: 1 << 20, DisableXAttrs: true, DisableReadDirPlus: true,
		DisableSplice: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	}})
	if err != nil {
		return nil, err
	}
	return server.Unmount, nil
}

type node struct {
	*fs.LoopbackNode

	mutex   sync.Mutex
	handles int
	content *content // Of a segment, while it has handles.
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{LoopbackNode: child.(*fs.LoopbackNode)}
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, plain, _, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	file, errno := child.Operations().(*node).wrap(ctx, plain, filepath.Join(n.storedPath(), name))
	return child, file, fuse.FOPEN_DIRECT_IO, errno
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	plain, _, errno := n.LoopbackNode.Open(ctx, flags)
	if errno != 0 {
		return nil, 0, errno
	}
	file, errno := n.wrap(ctx, plain, n.storedPath())
	return file, fuse.FOPEN_DIRECT_IO, errno
}

func (n *node) storedPath() string { return filepath.Join(n.RootData.Path, n.Path(nil)) }

func (n *node) wrap(ctx context.Context, plain fs.FileHandle, path string) (fs.FileHandle, syscall.Errno) {
	file := plain.(*fs.LoopbackFile)
	if !strings.HasSuffix(path, ".segment") {
		return file, 0
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.handles == 0 {
		var err error
		if n.content, err = openContent(path); err != nil {
			file.Release(ctx)
			return nil, fs.ToErrno(err)
		}
	}
	n.handles++
	return &segment{file, n, n.content}, 0
}

// segment is one handle.
type segment struct {
	*fs.LoopbackFile
	node    *node
	content *content
}

func (s *segment) PassthroughFd() (int, bool) { return 0, false }

func (s *segment) Read(_ context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData(s.content.read(into, offset)), 0
}

func (s *segment) Write(_ context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(data)), fs.ToErrno(s.content.write(data, offset))
}

func (s *segment) Allocate(_ context.Context, offset, length uint64, _ uint32) syscall.Errno {
	return fs.ToErrno(s.content.extend(int64(offset + length)))
}

func (s *segment) Setattr(ctx context.Context, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if size, isSet := in.GetSize(); isSet {
		if err := s.content.truncate(int64(size)); err != nil {
			return fs.ToErrno(err)
		}
	}
	return s.LoopbackFile.Setattr(ctx, in, out)
}

func (s *segment) Release(ctx context.Context) syscall.Errno {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	if s.node.handles--; s.node.handles == 0 {
		s.content.file.Close()
		s.node.content = nil
	}
	return s.LoopbackFile.Release(ctx)
}
