//! Ctrl-C. While there are stations it ends the run in good order; at other times, at once.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

struct Flags {
    at_once: Arc<AtomicBool>,
    raised: Arc<AtomicBool>,
}

static FLAGS: LazyLock<Flags> = LazyLock::new(|| {
    let flags = Flags { at_once: Arc::new(AtomicBool::new(true)), raised: Arc::default() };
    for signal in [SIGINT, SIGTERM] {
        // Without a handler the signal kills the lab, and the kernel then kills the stations.
        let _ = flag::register_conditional_default(signal, flags.at_once.clone());
        let _ = flag::register(signal, flags.raised.clone());
    }
    flags
});

/// Holds off interrupts until [`check`](Self::check) is called.
pub struct Interrupts(());

impl Interrupts {
    pub fn defer() -> Interrupts {
        FLAGS.at_once.store(false, Ordering::SeqCst);
        Interrupts(())
    }

    pub fn check(&self) -> Result<()> {
        ensure!(
            !FLAGS.raised.load(Ordering::SeqCst),
            "interrupted; the stations have been stopped"
        );
        Ok(())
    }
}

impl Drop for Interrupts {
    fn drop(&mut self) {
        FLAGS.at_once.store(true, Ordering::SeqCst);
    }
}
