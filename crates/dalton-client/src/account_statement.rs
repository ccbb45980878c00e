//! Past balances, and statements whose entries lead from an opening to a closing balance.
//!
//! No certificate covers a balance. A past one is computed from a balance on which all archives
//! agree or that more than `f` stake signs, and from the verified entries between the two.

use std::ops::Range;

use dalton_types::{BookedBalance, PublicKey, Timestamp};
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::archives::ArchiveAnswer;
use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{
    Query, Reply, StateAnswer, StateQuery, Statement, StatementEntry, StatementLine,
};
use crate::{AccountStream, Client, LookupError};

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct StatementRow {
    pub line: StatementLine,
    /// The certificate of `line`.
    pub entry: StatementEntry,
}

/// A statement that is being read.
pub struct AccountStatement {
    pub opening: BookedBalance,
    /// The balance after the rows that have been read. In the end it is the closing balance.
    pub running: BookedBalance,
    /// The end of the period, which it excludes.
    pub until_ms: Timestamp,
    history: AccountHistory,
    /// Whether a balance or an entry has shown that the account exists.
    has_activity: bool,
}

/// The verified entries of one account in a period, without balances.
pub struct AccountHistory {
    client: Client,
    account: PublicKey,
    unread_period: Range<Timestamp>,
    stream: AccountStream,
}

impl Client {
    /// Starts the statement of the blocks from `from_ms` until `until_ms`. It ends at the present, or
    /// for a client without validators at the archives' end, if that is earlier or `until_ms` is `None`.
    pub async fn open_statement(
        &self,
        account: PublicKey,
        from_ms: Timestamp,
        until_ms: Option<Timestamp>,
    ) -> Result<AccountStatement, LookupError> {
        let balance_cents = self.compute_balance(account, from_ms).await?;
        let until_ms = self.limit_to_history(until_ms.unwrap_or(Timestamp(u64::MAX))).await?;
        let (opening, until_ms) =
            (BookedBalance { time_ms: from_ms, balance_cents }, until_ms.max(from_ms));
        let history = self.read_account_history(account, from_ms..until_ms);
        let has_activity = balance_cents != 0;
        Ok(AccountStatement { opening, running: opening, until_ms, history, has_activity })
    }

    /// Returns the account's booked balance after all blocks before `time_ms`. It includes funds that a
    /// closed auction or a collection held then, and is 0 before the account's registration.
    ///
    /// An account that is still not registered gives [`LookupError::UnknownAccount`], unless the
    /// client has only archives, which hold no list of accounts.
    pub async fn get_balance_at(
        &self,
        account: PublicKey,
        time_ms: Timestamp,
    ) -> Result<i128, LookupError> {
        let balance_cents = self.compute_balance(account, time_ms).await?;
        if balance_cents == 0 {
            self.check_inactive_account(account).await?;
        }
        Ok(balance_cents)
    }

    async fn check_inactive_account(&self, account: PublicKey) -> Result<(), LookupError> {
        if self.0.validators.archives.are_sole_source() {
            return Ok(());
        }
        self.check_registration(account).await.map_err(|error| match error {
            LookupError::TimedOut { .. } => {
                LookupError::UnconfirmedAccount { account, detail: error.to_string() }
            }
            error => error,
        })
    }

    async fn compute_balance(
        &self,
        account: PublicKey,
        time_ms: Timestamp,
    ) -> Result<i128, LookupError> {
        let validators = &self.0.validators;
        let mut balances_cents = Vec::new();
        for known in self.retry_lookup(|| self.look_up_archived_balances(account, time_ms)).await? {
            balances_cents.push(self.derive_balance(account, known, time_ms).await?);
        }
        balances_cents.dedup();
        match balances_cents[..] {
            [balance_cents] => return Ok(balance_cents),
            [first, second, ..] if validators.archives.are_sole_source() => {
                return Err(LookupError::ConflictingBalances(first, second));
            }
            _ => {}
        }
        if self.limit_to_history(time_ms).await? < time_ms {
            return Err(LookupError::TimeNotReached(time_ms));
        }
        let query = StateQuery::BookedBalance(account);
        let signed = self.retry_lookup(|| async {
            match validators.look_up_state(|height| Query::State { query, height }).await? {
                Ok(Statement::State { answer: StateAnswer::BookedBalance(known), .. }) => {
                    known.map(Ok)
                }
                result => result.err().map(Err),
            }
        });
        self.derive_balance(account, signed.await?, time_ms).await
    }

    /// Returns the archives' distinct answers, or none if the validators should answer instead.
    async fn look_up_archived_balances(
        &self,
        account: PublicKey,
        time_ms: Timestamp,
    ) -> Attempt<Vec<BookedBalance>> {
        let (validators, query) = (&self.0.validators, Query::BookedBalance { account, time_ms });
        let is_archive_only = validators.archives.are_sole_source();
        let extract_balance = |reply| match reply {
            Reply::BookedBalance(balance) => Ok(Some(balance)),
            _ => Err(UNEXPECTED_REPLY),
        };
        let endpoints = validators.list_responsive_archives().await?;
        let answers = endpoints.iter().map(|it| validators.ask_archive(it, query, extract_balance));
        let (mut balances, mut has_failure, mut error) = (Vec::new(), false, None);
        for answer in join_all(answers).await {
            match answer {
                ArchiveAnswer::Verified(balance) if balances.contains(&balance) => {}
                ArchiveAnswer::Verified(balance) => balances.push(balance),
                ArchiveAnswer::NotHeld => error = error.or(Some(LookupError::NotRetained)),
                ArchiveAnswer::Denied(denial) => error = Some(LookupError::Denied(denial)),
                ArchiveAnswer::Unknown => has_failure = true,
            }
        }
        // Otherwise an archive could make the client wait for a future block.
        let latest_ms = balances.iter().map(|balance| balance.time_ms).max();
        if let Some(latest_ms) = latest_ms.filter(|&latest_ms| latest_ms > time_ms) {
            let end_ms = self.limit_to_history(latest_ms).await.ok()?;
            balances.retain(|balance| balance.time_ms <= end_ms);
        }
        match is_archive_only {
            true if balances.is_empty() => error.filter(|_| !has_failure).map(Err),
            false if error.is_some() => Some(Ok(Vec::new())),
            _ => Some(Ok(balances)),
        }
    }

    async fn derive_balance(
        &self,
        account: PublicKey,
        known: BookedBalance,
        time_ms: Timestamp,
    ) -> Result<i128, LookupError> {
        let period = known.time_ms.min(time_ms)..known.time_ms.max(time_ms);
        let (mut history, mut sum_cents) = (self.read_account_history(account, period), 0);
        while let Some(entries) = history.read_entries().await? {
            let amounts = entries.iter().map(|entry| entry.get_item().get_booked_cents(account));
            sum_cents += amounts.sum::<i128>();
        }
        let change_cents = if time_ms < known.time_ms { -sum_cents } else { sum_cents };
        Ok(known.balance_cents.saturating_add(change_cents))
    }

    /// Limits `time_ms` to the end of the blocks that the client can read.
    async fn limit_to_history(&self, time_ms: Timestamp) -> Result<Timestamp, LookupError> {
        let validators = &self.0.validators;
        let look_up_end = || async {
            let endpoints = validators.list_responsive_archives().await?;
            let newest = validators.find_newest_archived_block(&endpoints).await;
            let archived_ms =
                newest.map(|block| block.certified.header.time_ms.add_ms(1).min(time_ms));
            if validators.archives.are_sole_source() || archived_ms == Some(time_ms) {
                return archived_ms.map(Ok);
            }
            // The later of the two covers every transaction that has a certificate.
            let last_block = validators.look_up_block(None, false).await?.ok()?;
            let committed_ms = last_block.certified.header.time_ms.add_ms(1);
            Some(Ok(time_ms.min(committed_ms.max(self.get_cluster_time().await.ok()?))))
        };
        self.retry_lookup(look_up_end).await
    }

    /// `period` must not end after the cluster time.
    pub fn read_account_history(
        &self,
        account: PublicKey,
        period: Range<Timestamp>,
    ) -> AccountHistory {
        let validators = self.0.validators.clone();
        let stream =
            AccountStream::start(validators, account, period.start.into(), period.end, true);
        AccountHistory { client: self.clone(), account, unread_period: period, stream }
    }
}

impl AccountStatement {
    /// Returns the next rows, which can be none. Returns `None` at the end, once the closing balance
    /// has matched [`Client::get_balance_at`], whose errors it shares. The lookup timeout applies to
    /// each step.
    pub async fn read_rows(&mut self) -> Result<Option<Vec<StatementRow>>, LookupError> {
        let entries = self.history.read_entries().await?;
        let AccountHistory { ref client, account, ref unread_period, .. } = self.history;
        self.running.time_ms = unread_period.start;
        let Some(entries) = entries else {
            let summed_cents = self.running.balance_cents;
            let ledger_cents = client.compute_balance(account, self.until_ms).await?;
            if summed_cents != ledger_cents {
                return Err(LookupError::UnbalancedStatement { summed_cents, ledger_cents });
            }
            if !self.has_activity {
                client.check_inactive_account(account).await?;
            }
            return Ok(None);
        };
        // A transfer to an unregistered account fails, and is no evidence of it.
        self.has_activity |= entries.iter().any(|it| it.get_item().get_booked_cents(account) != 0);
        let create_row = |entry| {
            let line =
                StatementLine::with_balance(account, &entry, &mut self.running.balance_cents);
            StatementRow { line, entry }
        };
        Ok(Some(entries.into_iter().map(create_row).collect()))
    }
}

impl AccountHistory {
    /// Returns the next entries, which can be none, or `None` at the end of the period.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<StatementEntry>>, LookupError> {
        if self.unread_period.is_empty() {
            return Ok(None);
        }
        let page = timeout(self.client.0.lookup_timeout, self.stream.read_page()).await;
        let page = page.map_err(|_| self.client.create_timeout_error())??;
        self.unread_period.start = page.next.time_ms;
        Ok(Some(page.entries))
    }
}
