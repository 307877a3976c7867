// How libldfs_preload.so makes a read-only shared mapping.
//
// The kernel refuses every shared mapping of a descriptor with direct I/O, and its only alternative
// admits writable ones too. So the library announces a mapping on the application's descriptor, and
// reopens that read-only. The mount gives the new descriptor the same open file description, but no
// direct I/O. The kernel can map it, and lets no mprotect() make that mapping writable.
#pragma once

#include <fcntl.h>
#include <sys/ioctl.h>

namespace ldfs::preload {

// Fails with EACCES unless the descriptor can read.
inline constexpr unsigned kAnnounceMapping = _IO(0xd7, 0x69);
// They tell the reopen from the thread's other opens, such as those of a signal handler.
inline constexpr int kMappingOpenFlags = O_RDONLY | O_ASYNC | O_DSYNC | O_NONBLOCK;

// Follows a private mapping. The mount then serves the descriptor's page reads, even if /proc
// shows neither the caller's system call nor its memory map.
inline constexpr unsigned kAnnouncePrivateMapping = _IO(0xd7, 0x60);

}  // namespace ldfs::preload
