//! The web page's files, built into the program. Their sources are in this crate's `page/`.

/// The content type and the contents.
pub(super) fn file(path: &str) -> Option<(&'static str, &'static str)> {
    const SCRIPT: &str = "text/javascript; charset=utf-8";
    const STYLE: &str = "text/css; charset=utf-8";
    Some(match path {
        "/" => ("text/html; charset=utf-8", include_str!("../../../page/index.html")),
        "/icon.svg" => ("image/svg+xml", include_str!("../../../page/icon.svg")),
        "/page.css" => (STYLE, include_str!("../../../page/page.css")),
        "/page.js" => (SCRIPT, include_str!("../../../page/page.js")),
        "/common.js" => (SCRIPT, include_str!("../../../page/common.js")),
        "/charts.js" => (SCRIPT, include_str!("../../../page/charts.js")),
        "/map.js" => (SCRIPT, include_str!("../../../page/map.js")),
        "/uplot.js" => (SCRIPT, crate::http::UPLOT_JS),
        "/uplot.css" => (STYLE, crate::http::UPLOT_CSS),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use crate::http::monitor::NodeRole;

    /// A home has none, since it is always a hub.
    #[test]
    fn the_map_has_a_letter_for_each_role() {
        let (_, script) = super::file("/map.js").unwrap();
        let letters = script.lines().find(|line| line.starts_with("const LETTERS")).unwrap().replace('"', "");
        for role in [NodeRole::Root, NodeRole::Site, NodeRole::Hub, NodeRole::Leader, NodeRole::Deputy] {
            assert!(letters.contains(&format!(" {}: ", role.name())), "{role:?} has no letter");
        }
    }
}
