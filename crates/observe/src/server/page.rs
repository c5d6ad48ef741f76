//! The web page's files, built into the program. Their sources are in this crate's `page/`.

/// The content type and the contents.
pub(super) fn file(path: &str) -> Option<(&'static str, &'static str)> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    const STYLE: &str = "text/css; charset=utf-8";
    Some(match path {
        "/uplot.js" => (SCRIPT, crate::UPLOT_JS),
        "/uplot.css" => (STYLE, crate::UPLOT_CSS),
        _ => return None,
    })
}
