//! A process's use of the machine, as the kernel counts it.

use std::fs;

/// Processor time and memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub rss_mb: f64,
    pub max_rss_mb: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Usage {
        let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
        let (stat, status) = (read("stat"), read("status"));
        // The user and system times are the 12th and 13th fields after the name's closing bracket.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let ticks: f64 = fields.skip(11).take(2).filter_map(|n| n.parse::<f64>().ok()).sum();
        let mb = |key: &str| {
            let line = status.lines().find_map(|line| line.strip_prefix(key))?;
            Some(line.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0 / 1e6)
        };
        Usage {
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            rss_mb: mb("VmRSS:").unwrap_or(0.0),
            max_rss_mb: mb("VmHWM:").unwrap_or(0.0),
        }
    }

    /// The use of a station whose earlier processes used `self`, and whose latest has used `next`.
    pub fn followed_by(self, next: Usage) -> Usage {
        Usage {
            cpu_s: self.cpu_s + next.cpu_s,
            rss_mb: next.rss_mb,
            max_rss_mb: self.max_rss_mb.max(next.max_rss_mb),
        }
    }
}
