//! Standard output and standard error, for a thread that must not wait for whoever reads them.

use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Beyond this many bytes that wait for the reader, further lines are dropped.
const MAX_WAITING_LEN: usize = 1 << 20;
/// How long `flush` waits for a reader that may never come.
const FLUSH_LIMIT: Duration = Duration::from_secs(1);

/// The process's standard output.
pub static STDOUT: Outlet = Outlet::new(|bytes| io::stdout().write_all(bytes));
/// The process's standard error.
pub static STDERR: Outlet = Outlet::new(|bytes| io::stderr().write_all(bytes));

/// Takes lines at once, and has another thread write them. A full pipe then costs only lines.
pub struct Outlet {
    sink: fn(&[u8]) -> io::Result<()>,
    queue: Mutex<Queue>,
}

struct Queue {
    waiting: Vec<u8>,
    dropped: u64,
    /// The process that has a thread at work on the queue. A fork does not inherit that thread.
    writer: Option<u32>,
}

impl Outlet {
    const fn new(sink: fn(&[u8]) -> io::Result<()>) -> Outlet {
        Outlet { sink, queue: Mutex::new(Queue { waiting: Vec::new(), dropped: 0, writer: None }) }
    }

    /// Queues a line, which includes its newline.
    pub fn put(&'static self, line: &[u8]) {
        let (mut queue, process) = (self.queue.lock(), Some(std::process::id()));
        if queue.waiting.len() > MAX_WAITING_LEN {
            queue.dropped += 1;
        } else {
            queue.waiting.extend_from_slice(line);
        }
        if queue.writer != process {
            let writer = thread::Builder::new().name("log".to_owned()).spawn(|| self.drain());
            queue.writer = writer.ok().and(process);
        }
    }

    /// Gives the reader a moment to take what is waiting. Call it before the process ends.
    pub fn flush(&self) {
        let began = Instant::now();
        while self.queue.lock().writer.is_some() && began.elapsed() < FLUSH_LIMIT {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn drain(&self) {
        loop {
            let mut queue = self.queue.lock();
            if queue.waiting.is_empty() {
                return queue.writer = None;
            }
            let lines = std::mem::take(&mut queue.waiting);
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            // Line by line, since other processes may share the pipe.
            for line in lines.split_inclusive(|byte| *byte == b'\n') {
                (self.sink)(line).ok();
            }
            if dropped > 0 {
                tracing::warn!(count = dropped, "lines were dropped, since nobody was reading");
            }
        }
    }
}

impl Write for &'static Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.put(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_costs_the_newest_lines_and_no_time() {
        static READ: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        static OUTLET: Outlet = Outlet::new(|line| READ.lock().write_all(line));
        let line = |number: usize| format!("{number:999}\n").into_bytes();
        let stalled = READ.lock();
        (0..5000).for_each(|number| OUTLET.put(&line(number)));
        drop(stalled);
        while OUTLET.queue.lock().writer.is_some() {
            OUTLET.flush();
        }
        let read = READ.lock();
        assert!((MAX_WAITING_LEN..3 * MAX_WAITING_LEN).contains(&read.len()));
        assert!(read.starts_with(&(0..1000).flat_map(line).collect::<Vec<_>>()));
    }
}
