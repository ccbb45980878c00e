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
    client: Client,
    account: PublicKey,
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
        let balance_cents = self.get_balance_at(account, from_ms).await?;
        let until_ms = self.limit_to_history(until_ms.unwrap_or(Timestamp(u64::MAX))).await?;
        Ok(self.start_statement(account, from_ms..until_ms.max(from_ms), balance_cents))
    }

    /// Returns the account's booked balance after all blocks before `time_ms`. It includes funds that a
    /// closed auction or a collection held then, and is 0 before the account's registration.
    pub async fn get_balance_at(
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
        let (mut statement, mut sum_cents) = (self.start_statement(account, period, 0), 0);
        while let Some(entries) = statement.read_entries().await? {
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

    fn start_statement(
        &self,
        account: PublicKey,
        Range { start, end }: Range<Timestamp>,
        balance_cents: i128,
    ) -> AccountStatement {
        let opening = BookedBalance { time_ms: start, balance_cents };
        let stream =
            AccountStream::start(self.0.validators.clone(), account, start.into(), Some(end));
        AccountStatement {
            opening,
            running: opening,
            until_ms: end,
            client: self.clone(),
            account,
            stream,
        }
    }
}

impl AccountStatement {
    /// Returns the next rows, which can be none. Returns `None` at the end, once the closing balance
    /// has matched [`Client::get_balance_at`]. The lookup timeout applies to each step.
    pub async fn read_rows(&mut self) -> Result<Option<Vec<StatementRow>>, LookupError> {
        let Some(entries) = self.read_entries().await? else {
            let summed_cents = self.running.balance_cents;
            let ledger_cents = self.client.get_balance_at(self.account, self.until_ms).await?;
            let error = LookupError::UnbalancedStatement { summed_cents, ledger_cents };
            return (summed_cents == ledger_cents).then_some(None).ok_or(error);
        };
        let create_row = |entry| {
            let line =
                StatementLine::with_balance(self.account, &entry, &mut self.running.balance_cents);
            StatementRow { line, entry }
        };
        Ok(Some(entries.into_iter().map(create_row).collect()))
    }

    async fn read_entries(&mut self) -> Result<Option<Vec<StatementEntry>>, LookupError> {
        if self.running.time_ms >= self.until_ms {
            return Ok(None);
        }
        let state = &self.client.0;
        let page =
            timeout(state.lookup_timeout, self.stream.read_page()).await.map_err(|_| {
                let detail = state.validators.describe_failures();
                LookupError::TimedOut { timeout: state.lookup_timeout, detail }
            })??;
        self.running.time_ms = page.next.time_ms;
        Ok(Some(page.entries))
    }
}
