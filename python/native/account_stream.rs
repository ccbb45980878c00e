//! The stream of one account's entries.

use std::sync::Arc;

use dalton_client::LookupError;
use dalton_client::protocol::{StatementCursor, StatementEntry, StatementLine};
use dalton_types::PublicKey;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::client::Client;
use crate::encoding::format_json;
use crate::errors::to_format_error;

#[pyclass(frozen)]
pub struct AccountStream {
    client: Py<Client>,
    position: Arc<Mutex<StreamPosition>>,
}

struct StreamPosition {
    account: PublicKey,
    /// With its cursor. `None` before the first read and after a failed one.
    stream: Option<(StatementCursor, dalton_client::AccountStream)>,
}

impl AccountStream {
    pub fn new(client: Py<Client>, account: PublicKey) -> Self {
        Self { client, position: Arc::new(StreamPosition { account, stream: None }.into()) }
    }
}

impl Drop for AccountStream {
    fn drop(&mut self) {
        if self.client.get().is_inherited() {
            std::mem::forget(self.position.clone());
        }
    }
}

#[pymethods]
impl AccountStream {
    /// Returns the page's blocks and the next cursor. A block is its certified header, its
    /// configuration proofs, and each line with its inclusion proof or event proof.
    ///
    /// The caller keeps `cursor`, so that a page that an interrupt discards is read again.
    fn read_page(&self, py: Python, cursor: &str, timeout_s: f64) -> PyResult<String> {
        let (position, cursor) = (self.position.clone(), cursor.parse().map_err(to_format_error)?);
        self.client.get().wait_for_lookup(py, timeout_s, move |client| {
            let position = position.clone();
            async move { position.lock().await.read_page(client, cursor).await }
        })
    }
}

impl StreamPosition {
    async fn read_page(
        &mut self,
        client: dalton_client::Client,
        cursor: StatementCursor,
    ) -> Result<String, LookupError> {
        let open_stream = self.stream.take().filter(|(next, _)| *next == cursor);
        let mut pages =
            open_stream.map_or_else(|| client.stream_account(self.account, cursor), |it| it.1);
        let page = pages.read_page().await?;
        self.stream = Some((page.next, pages));
        let blocks =
            page.entries.chunk_by(|left, right| Arc::ptr_eq(left.get_block(), right.get_block()));
        let blocks = blocks.map(|entries| {
            let configurations = match &entries[0] {
                StatementEntry::Transaction(found) => &found.certificate.configurations,
                StatementEntry::Event(found) => &found.configurations,
            };
            let lines = entries.iter().map(|entry| {
                let line = StatementLine::new(self.account, entry);
                match entry {
                    StatementEntry::Transaction(found) => {
                        (line, Some(&found.certificate.inclusion), None)
                    }
                    StatementEntry::Event(found) => (line, None, Some(&found.event_proof)),
                }
            });
            (entries[0].get_block(), configurations, Vec::from_iter(lines))
        });
        Ok(format_json((Vec::from_iter(blocks), page.next)))
    }
}
