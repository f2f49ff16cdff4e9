package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// segmentsOf bypasses Go's scheduler, for the reason that poll.Direct gives.
func segmentsOf(descriptor int) Segments {
	var info unix.TCPInfo
	length := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return Segments{}
	}
	return Segments{Sent: info.Data_segs_out, Retransmitted: info.Total_retrans, Needless: info.Dsack_dups}
}
