//! Drivers that run the protocol on real sockets and disks.
