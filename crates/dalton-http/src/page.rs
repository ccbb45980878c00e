//! The files of the web page, which are compiled into the program.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/support.js", SCRIPT, include_str!("../page/support.js")),
    ("/blocks.js", SCRIPT, include_str!("../page/blocks.js")),
    ("/validators.js", SCRIPT, include_str!("../page/validators.js")),
    ("/block.js", SCRIPT, include_str!("../page/block.js")),
    ("/auction.js", SCRIPT, include_str!("../page/auction.js")),
    ("/auctions.js", SCRIPT, include_str!("../page/auctions.js")),
    ("/demand.js", SCRIPT, include_str!("../page/demand.js")),
    ("/lookup.js", SCRIPT, include_str!("../page/lookup.js")),
];

pub fn create_page_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        router.route(
            path,
            get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) }),
        )
    })
}
