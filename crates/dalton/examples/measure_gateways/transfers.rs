//! A constant rate of transfers, sent directly to the validators.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use dalton_client::{Outcome, SubmitOptions, read_system_time_ms};
use dalton_types::{Operation, Signer, Transaction};
use tokio::task::JoinHandle;

use crate::{Cluster, format_percentiles};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// These accounts receive a fifth of the transfers.
const BUSY_ACCOUNT_COUNT: usize = 20;

pub struct Load {
    cluster: Arc<Cluster>,
    pub transactions: Vec<Transaction>,
}

impl Load {
    pub fn sign(cluster: &Arc<Cluster>, count_per_second: usize, pays_readers: bool) -> Self {
        let expiry_ms = read_system_time_ms().add_ms(110_000);
        let sign_transfer = |index| {
            let candidate_count =
                if index % 5 == 0 { BUSY_ACCOUNT_COUNT } else { cluster.readers.len() };
            let reader = &cluster.readers[rand::random_range(0..candidate_count)];
            let recipient = if pays_readers { reader } else { &cluster.payer }.get_public_key();
            let operation = Operation::Transfer { recipient, amount_cents: 1, memo: Vec::new() };
            Transaction::create(&*cluster.payer, cluster.context.chain_id, expiry_ms, operation)
        };
        let transactions = (0..count_per_second * cluster.duration.as_secs() as usize)
            .map(sign_transfer)
            .collect();
        Self { cluster: cluster.clone(), transactions }
    }

    /// It has a thread of its own, so that the measured clients do not delay it.
    pub fn start_sending(self) -> JoinHandle<Result<()>> {
        tokio::task::spawn_blocking(|| {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(self.send_transfers())
        })
    }

    async fn send_transfers(self) -> Result<()> {
        let (mut endpoints, mut clients) = (self.cluster.validators.clone(), Vec::new());
        for _ in 0..endpoints.len() {
            endpoints.rotate_left(1);
            clients.push_mut(self.cluster.create_client(&endpoints)?).get_cluster_time().await?;
        }
        let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
        let (interval, mut due_at) =
            (self.cluster.duration / self.transactions.len() as u32, Instant::now());
        for (transaction, client) in self.transactions.into_iter().zip(clients.iter().cycle()) {
            due_at += interval;
            tokio::time::sleep_until(due_at.into()).await;
            let sender = sender.clone();
            let options =
                SubmitOptions { deadline: Some(due_at + COMMIT_TIMEOUT), ..Default::default() };
            client.try_submit(transaction, options, move |result| {
                let _ =
                    sender.send((matches!(result, Ok(Outcome::Committed(_))), due_at.elapsed()));
            })?;
        }
        drop(sender);
        let mut latencies = Vec::new();
        while let Some((is_committed, latency)) = results.recv().await {
            ensure!(is_committed, "a transfer has not committed");
            latencies.push(latency);
        }
        println!("transfers at the validators: {}", format_percentiles(latencies));
        Ok(())
    }
}
