//! The report as a page.

use super::Report;

pub fn page(report: &Report) -> String {
    let summary = report.to_string().replace('&', "&amp;").replace('<', "&lt;");
    format!(
        "<!doctype html>\n<meta charset=\"utf-8\">\n<title>Relaywood</title>\n<pre>{summary}</pre>\n"
    )
}
