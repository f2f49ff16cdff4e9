// Package powerloss lets a test see what real file code would leave behind after a power loss.
//
// The simulator checks that the store asks for the right syncs. This checks the code beneath it, which must turn each
// request into a system call that really makes the data durable. The test runs in a child process, whose system calls
// the parent watches with ptrace. The parent keeps the least that POSIX guarantees:
//
//   - A file holds what it held when its last successful fsync or fdatasync began, or nothing if there was none.
//     Over that lie the bytes of any later write with RWF_DSYNC.
//   - A directory lists what it listed when its last successful fsync began.
//
// Nothing else counts: not a direct write, which may rest in the drive's cache, nor sync_file_range, nor a sync of
// another file. The package needs Linux 5.3 or later, and no privileges.
package powerloss
