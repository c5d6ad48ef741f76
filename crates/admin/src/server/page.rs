//! The web page's files, built into the program. Their sources are in this crate's `page/`.

/// The content type and the contents.
pub(super) fn file(path: &str) -> Option<(&'static str, &'static str)> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    const STYLE: &str = "text/css; charset=utf-8";
    Some(match path {
        "/" => ("text/html; charset=utf-8", include_str!("../../page/index.html")),
        "/icon.svg" => ("image/svg+xml", include_str!("../../page/icon.svg")),
        "/page.css" => (STYLE, include_str!("../../page/page.css")),
        "/page.js" => (SCRIPT, include_str!("../../page/page.js")),
        "/common.js" => (SCRIPT, include_str!("../../page/common.js")),
        "/charts.js" => (SCRIPT, include_str!("../../page/charts.js")),
        "/map.js" => (SCRIPT, include_str!("../../page/map.js")),
        "/uplot.js" => (SCRIPT, crate::UPLOT_JS),
        "/uplot.css" => (STYLE, crate::UPLOT_CSS),
        _ => return None,
    })
}
