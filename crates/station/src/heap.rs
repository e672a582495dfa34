//! How a large model's station uses glibc's heap.
//!
//! A round makes and drops some hundred megabytes of vectors. Left to itself, glibc gives those back to
//! the system at once, and then spends longer on fresh pages than the round does on its arithmetic.
//!
//! But each seal also replaces a fragment, and whatever is kept for longer settles in the holes. glibc would
//! hold on to the rest of those: up to seven bytes a parameter. So free memory goes back whenever the
//! process has grown by a byte a parameter. Oftener would stall the rounds, on a virtual machine most of all.

use std::ffi::c_int;
use std::fs;
use std::time::Duration;

const CHECK_EVERY: Duration = Duration::from_secs(2);

const M_TRIM_THRESHOLD: c_int = -1;
const M_TOP_PAD: c_int = -2;
const M_MMAP_THRESHOLD: c_int = -3;
/// A thread's pool grows by heaps of this size. An empty one is kept only if the padding is as large.
const HEAP_BYTES: c_int = 64 << 20;

#[expect(unsafe_code, reason = "the allocator has no Rust interface for this")]
unsafe extern "C" {
    /// It gives back only pages that are already free, so any thread may call it at any time.
    safe fn malloc_trim(pad: usize) -> c_int;
    safe fn mallopt(parameter: c_int, value: c_int) -> c_int;
}

fn resident_bytes() -> Option<usize> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kilobytes = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(1024 * kilobytes.parse::<usize>().ok()?)
}

/// Runs for as long as the station's runtime does.
pub async fn keep_trimmed(parameters: usize) {
    mallopt(M_TOP_PAD, HEAP_BYTES);
    mallopt(M_TRIM_THRESHOLD, 2 * HEAP_BYTES);
    // Setting either stops this one from rising by itself. It is where it would have risen to.
    mallopt(M_MMAP_THRESHOLD, HEAP_BYTES / 2);
    let mut least = 0;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        match resident_bytes() {
            Some(bytes) if bytes < least + parameters => least = least.min(bytes),
            _ => {
                tokio::task::spawn_blocking(|| malloc_trim(0)).await.ok();
                least = resident_bytes().unwrap_or(0);
            }
        }
    }
}
