package socket

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// infoOf is zero if the kernel has none. It bypasses Go's scheduler, for the reason that poll.Direct gives.
func infoOf(descriptor int) (info unix.TCPInfo) {
	length := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	return info
}

func segmentsOf(descriptor int) Segments {
	info := infoOf(descriptor)
	return Segments{Sent: info.Data_segs_out, Retransmitted: info.Total_retrans, Needless: info.Dsack_dups}
}

func sinceLastData(descriptor int) time.Duration {
	return time.Duration(infoOf(descriptor).Last_data_recv) * time.Millisecond
}
