//! `disk=3`: a thread of the hub writes each member's own file, and flushes once. The loans' locks are left out.

use crate::base::{MEMBER_FILE, pages};
use std::os::{
    fd::AsRawFd,
    unix::fs::{FileExt, OpenOptionsExt},
};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::{mem, ptr};

pub struct Lender {
    work: Sender<Vec<Vec<u8>>>,
    done: Receiver<Vec<Vec<u8>>>,
    /// The empty buffers, unless the thread has them.
    spare: Option<Vec<Vec<u8>>>,
    pub event: i32,
}

impl Lender {
    /// At most `depth` writes are in flight.
    pub fn open(dir: &str, first: usize, cell: usize, depth: usize) -> Lender {
        let mut files = Vec::from_iter((first..first + cell).map(|member| {
            let file = std::fs::File::options()
                .create(true)
                .write(true)
                .custom_flags(libc::O_DIRECT)
                .open(format!("{dir}/member{member}"))
                .unwrap();
            let buffer = pages::<u8>(MEMBER_FILE, false);
            file.write_all_at(buffer, 0).and_then(|()| file.sync_all()).unwrap();
            (file, buffer, 0usize)
        }));
        let ((work, todo), (finish, done)) = (channel::<Vec<Vec<u8>>>(), channel());
        let (event, mut context) = (unsafe { libc::eventfd(0, libc::EFD_NONBLOCK) }, 0u64);
        assert_eq!(0, unsafe { libc::syscall(libc::SYS_io_setup, cell, &mut context) });
        std::thread::spawn(move || {
            for mut batch in todo {
                let mut ops = Vec::from_iter(files.iter_mut().zip(&mut batch).map(
                    |((file, buffer, offset), bytes)| {
                        let len = (bytes.len() + 4).next_multiple_of(4096);
                        buffer[..4].copy_from_slice(&crc32fast::hash(bytes).to_le_bytes());
                        buffer[4..4 + bytes.len()].copy_from_slice(bytes);
                        bytes.clear();
                        *offset = if *offset + len > MEMBER_FILE { 0 } else { *offset };
                        let mut op: libc::iocb = unsafe { mem::zeroed() };
                        (op.aio_lio_opcode, op.aio_fildes, op.aio_buf) =
                            (1, file.as_raw_fd() as u32, buffer.as_ptr() as u64);
                        (op.aio_nbytes, op.aio_offset) = (len as u64, *offset as i64);
                        *offset += len;
                        op
                    },
                ));
                for some in ops.chunks_mut(depth) {
                    let (mut list, mut events) =
                        (Vec::from_iter(some.iter_mut().map(ptr::from_mut)), vec![[0i64; 4]; some.len()]);
                    assert_eq!(list.len() as i64, unsafe {
                        libc::syscall(libc::SYS_io_submit, context, list.len(), list.as_mut_ptr())
                    });
                    let mut left = list.len();
                    while left > 0 {
                        let count = unsafe {
                            libc::syscall(
                                libc::SYS_io_getevents,
                                context,
                                left,
                                left,
                                events.as_mut_ptr(),
                                0usize,
                            )
                        }
                        .max(0) as usize;
                        assert!(events[..count].iter().all(|event| event[2] > 0), "the disk failed");
                        left -= count;
                    }
                }
                files[0].0.sync_data().unwrap();
                finish.send(batch).unwrap();
                unsafe { libc::eventfd_write(event, 1) };
            }
        });
        Lender { work, done, spare: Some(vec![vec![]; cell]), event }
    }

    /// Takes each member's bytes, unless it is busy. Returns whether it did.
    pub fn write(&mut self, by_member: &mut Vec<Vec<u8>>) -> bool {
        self.spare.take().map(|empty| self.work.send(mem::replace(by_member, empty)).unwrap()).is_some()
    }

    pub fn finished(&mut self) -> bool {
        self.done.try_recv().map(|empty| self.spare = Some(empty)).is_ok()
    }
}
