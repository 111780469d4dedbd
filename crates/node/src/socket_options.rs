//! Socket options of Linux for which no library has a safe wrapper.

use std::io;
use std::os::fd::AsRawFd;

use nix::libc;
use socket2::SockRef;

/// The first `N` bytes of a socket option, if it has so many.
pub fn read_option<const N: usize>(socket: SockRef, level: i32, name: i32) -> Option<[u8; N]> {
    let (mut raw, mut len) = ([0_u8; N], N as libc::socklen_t);
    // No safe wrapper in `rustix`, `nix` or `socket2` offers the options that we read.
    #[allow(unsafe_code)]
    // SAFETY: the kernel writes at most `len` bytes to `raw`, and any bytes are valid there.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, name, raw.as_mut_ptr().cast(), &mut len)
    };
    (status == 0 && len as usize == N).then_some(raw)
}

pub fn write_option<T>(socket: &SockRef, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    #[allow(unsafe_code)]
    // SAFETY: the kernel only reads, and no more than `len` bytes, which is the size of the value.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, len) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
