//! Handing freed memory back to the system.
//!
//! Each seal replaces a fragment, and whatever is kept for longer settles in the holes. glibc would
//! hold on to the rest of them: up to seven bytes a parameter.

use std::time::Duration;

const TRIM_EVERY: Duration = Duration::from_secs(5);

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "the allocator has no Rust interface for this")]
unsafe extern "C" {
    /// It gives back only pages that are already free, so any thread may call it at any time.
    safe fn malloc_trim(pad: usize) -> std::ffi::c_int;
}

/// Runs for as long as the station's runtime does.
pub async fn keep_trimmed() {
    loop {
        tokio::time::sleep(TRIM_EVERY).await;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        tokio::task::spawn_blocking(|| malloc_trim(0)).await.ok();
    }
}
