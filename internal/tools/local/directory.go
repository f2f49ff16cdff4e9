package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Wipe kills the replica and leaves it an empty directory.
func (n *Node) Wipe() error {
	n.Kill()
	if err := os.RemoveAll(n.Config.DataDir); err != nil {
		return err
	}
	return os.Mkdir(n.Config.DataDir, 0o755)
}

// CopyData copies the replica's files into a directory, as a backup tool would. If the replica is running then, as
// with such a tool, the copy is not of one instant. Pause it first for one that is.
func (n *Node) CopyData(to string) error { return copyFiles(n.Config.DataDir, to) }

// RestoreData kills the replica and replaces its directory with a file-level copy of another.
func (n *Node) RestoreData(from string) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return copyFiles(from, n.Config.DataDir)
}

func copyFiles(from, to string) error {
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(to, 0o755); err != nil {
		return err
	}
	for _, file := range files {
		// A running replica may remove a file after it was listed.
		err := copyFile(filepath.Join(from, file.Name()), filepath.Join(to, file.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("copying %s: %w", from, err)
		}
	}
	return nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
