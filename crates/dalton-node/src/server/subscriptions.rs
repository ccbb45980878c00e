//! The streams that wait for new entries, by account. A block costs one lookup per account that it
//! touches, whatever the number of streams.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use dalton_admission::Slots;
use dalton_client_protocol::{
    MAX_STATEMENT_ENTRIES_PER_PAGE, PageBuilder, StatementPage, iter_block_items,
};
use dalton_node_server::ConnectionId;
use dalton_types::{CommittedBlock, PublicKey};
use foldhash::HashMap;
use tokio::sync::mpsc;

/// Bounds the encodings of one entry.
const MAX_STREAMS_PER_ACCOUNT: usize = 64;
const QUEUED_PAGE_COUNT: usize = 4;

#[derive(Default)]
pub struct Subscriptions(RefCell<HashMap<PublicKey, Streams>>);

struct Streams {
    slots: Slots,
    stream_count: usize,
    /// Only the streams that have caught up.
    queues: HashMap<ConnectionId, mpsc::Sender<Rc<StatementPage>>>,
}

/// One stream's registration, which dropping it removes.
pub struct Subscription<'a> {
    subscriptions: &'a Subscriptions,
    account: PublicKey,
    connection_id: ConnectionId,
    /// Those of the account.
    pub slots: Slots,
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn add_stream(&self, account: PublicKey, connection_id: ConnectionId) -> Subscription<'_> {
        let mut by_account = self.0.borrow_mut();
        let streams = by_account.entry(account).or_insert_with(|| Streams {
            slots: Slots::for_streams(MAX_STREAMS_PER_ACCOUNT),
            stream_count: 0,
            queues: HashMap::default(),
        });
        streams.stream_count += 1;
        Subscription { subscriptions: self, account, connection_id, slots: streams.slots.clone() }
    }

    /// Returns the first page of `block` for each account that has an entry in it and a stream.
    pub fn create_pages(&self, block: &CommittedBlock) -> Vec<(PublicKey, StatementPage)> {
        let (by_account, time_ms) = (self.0.borrow(), block.record.header.time_ms);
        let create_builder = || PageBuilder::new(time_ms.into(), MAX_STATEMENT_ENTRIES_PER_PAGE);
        let mut pages = HashMap::default();
        for (position, item) in iter_block_items(block) {
            for account in item.iter_accounts().filter(|account| by_account.contains_key(account)) {
                pages.entry(account).or_insert_with(create_builder).add_item(block, position, item);
            }
        }
        let end_ms = time_ms.add_ms(1);
        pages.into_iter().map(|(account, page)| (account, page.finish_page(end_ms, true))).collect()
    }

    pub fn list_connections(&self, accounts: impl Iterator<Item = PublicKey>) -> Vec<ConnectionId> {
        let by_account = self.0.borrow();
        let streams = accounts.filter_map(|account| by_account.get(&account));
        streams.flat_map(|streams| streams.queues.keys().copied()).collect()
    }

    /// Closes each queue that is full.
    pub fn send_page(&self, account: PublicKey, page: StatementPage) {
        if let Some(streams) = self.0.borrow_mut().get_mut(&account) {
            let page = Rc::new(page);
            streams.queues.retain(|_, queue| queue.try_send(page.clone()).is_ok());
        }
    }

    pub fn close_queues(&self) {
        self.0.borrow_mut().values_mut().for_each(|streams| streams.queues.clear());
    }
}

impl Subscription<'_> {
    /// Returns the pages of later blocks. The queue closes instead of omitting one.
    pub fn open_queue(&self) -> mpsc::Receiver<Rc<StatementPage>> {
        let (sender, receiver) = mpsc::channel(QUEUED_PAGE_COUNT);
        if let Some(streams) = self.subscriptions.0.borrow_mut().get_mut(&self.account) {
            streams.queues.insert(self.connection_id, sender);
        }
        receiver
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.subscriptions.0.borrow_mut().entry(self.account) {
            entry.get_mut().queues.remove(&self.connection_id);
            entry.get_mut().stream_count -= 1;
            if entry.get().stream_count == 0 {
                entry.remove();
            }
        }
    }
}
