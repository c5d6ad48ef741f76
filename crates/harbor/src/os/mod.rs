//! What Harbor needs of Linux beyond the standard library. Nothing here knows the protocol.

mod accept;
mod boot;
mod clock;
mod cpu_load;
mod descriptor_table;
mod epoll;
mod forks;
mod locks;
mod mounts;
mod own_user;
mod pool;
mod private_file;
mod queued_stderr;
mod resolver;
mod ring;
mod standard_streams;
mod syncs;
mod system_calls;
mod thread;
mod wakeup;
mod withheld;

pub(crate) use accept::accept;
pub(crate) use boot::{boot_name, kernel_name, millis_since_boot};
#[cfg(feature = "faults")]
pub(crate) use clock::uptime;
pub(crate) use clock::{Clock, sharpen_timers};
pub(crate) use cpu_load::CpuLoad;
pub(crate) use descriptor_table::reserve_descriptors;
pub(crate) use epoll::{EACH_SIGNAL, Epoll, Events, READABLE, Readiness, WRITABLE};
pub use forks::{PerProcess, ProcessMark};
pub use locks::Mutex;
pub(crate) use locks::{Condvar, MutexGuard};
pub(crate) use mounts::Mounts;
pub use mounts::free_disk_bytes;
pub(crate) use own_user::is_own_user;
pub(crate) use pool::{BlockingPool, SpareTask};
pub(crate) use private_file::{is_file_or_draft, open_in, write_private, write_private_in};
pub use queued_stderr::QueuedStderr;
pub(crate) use resolver::Resolver;
pub(crate) use ring::{RingReader, RingWatch, RingWriter};
pub use standard_streams::fill_standard_streams;
pub(crate) use syncs::{Syncs, may_be_on_ext4, sync_all, touch};
pub(crate) use system_calls::{count_system_call, note_count_of_system_calls, system_calls};
pub(crate) use thread::{Activity, OsThread};
pub(crate) use wakeup::{EventFd, TimerFd};
pub(crate) use withheld::{WithheldFile, withhold_socket};
