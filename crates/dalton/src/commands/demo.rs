use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dalton_audit::AuditFile;
use dalton_client::files::{self, CertificateFile};
use dalton_client::{Bid, Client, ClientConfig, Outcome, SubmitOptions, seal_bids};
use dalton_testnet::{Layout, Lifetime, Testnet, TestnetSpec, Topology};
use dalton_types::{
    AuctionId, AuctionTerms, BidContent, ClearingTerms, DEFAULT_OPENING_TIMEOUT_MS, DayCountBasis,
    Direction, EventCertificate, GenesisAccount, LoanId, Operation, OutageRule, Pricing,
    PrivateKey, Proration, Roles, SealedAuction, Signer, Timestamp, TransactionResult,
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::auction::{SEALING_KEY_RETRY_INTERVAL, describe_audit};
use super::loan::fetch_payment;
use super::testnet::create_launcher;
use super::verify::verify_file;
use crate::connection::wait_for_block_time;
use crate::format::{
    format_amount, format_auction_result, format_bid_content, format_event, format_name,
    format_rate, format_terms, list_loan_ids,
};
use crate::output::{Output, Report};

const VALIDATOR_COUNT: usize = 4;
/// The time to commit the auction and its bids. The second value is for a machine that stalls for
/// longer than the first.
const CUTOFF_NOTICES_MS: [u64; 2] = [4000, 30_000];
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
/// The demo writes a few megabytes, and the temporary file system can be small.
const MIN_FREE_DISK_MIB: u32 = 16;
const MILLION_CENTS: u64 = 100_000_000;
const LOAN_TERM_MS: u64 = 28 * 86_400_000;

/// How long the repaid loan accrues interest, at least.
const ACCRUAL_MS: u64 = 1000;

const BIDDER_NAMES: [&str; 4] = ["Alice", "Bob", "Carol", "Dave"];
/// Each is a bidder's index, the version, the amount in millions and the rate in parts per million.
type ScriptedBid = (usize, u32, u64, i32);
const TIMELY_BIDS: [ScriptedBid; 4] =
    [(0, 1, 60, 42_000), (1, 1, 50, 42_500), (2, 1, 30, 42_150), (1, 2, 50, 42_150)];
const LATE_BID: ScriptedBid = (3, 1, 50, 41_000);

struct Demo<'a> {
    output: Output,
    layout: &'a Layout,
    client: Client,
    auctioneer: PrivateKey,
    bidders: [PrivateKey; BIDDER_NAMES.len()],
}

/// Dropping this future kills the validators, and then removes their directory.
pub async fn run(output: Output) -> Result<Report> {
    let directory = tempfile::Builder::new().prefix("dalton-demo-").tempdir()?;
    let (auctioneer, bidders) =
        (PrivateKey::generate(), BIDDER_NAMES.map(|_| PrivateKey::generate()));
    let mut spec = TestnetSpec::new(VALIDATOR_COUNT, Topology::create_local());
    for (index, key) in [&auctioneer].into_iter().chain(&bidders).enumerate() {
        let (public_key, roles) =
            (key.get_public_key(), Roles { auctioneer: index == 0, ..Roles::default() });
        spec.accounts.push(GenesisAccount {
            public_key,
            balance_cents: 100 * MILLION_CENTS,
            roles,
        });
    }
    output.print_text(&format!("1. Starting {VALIDATOR_COUNT} validator processes"));
    let layout = Layout::create(directory.path(), &spec, |_, config| {
        config.limits.min_free_disk_mib = MIN_FREE_DISK_MIB;
    })?;
    let mut testnet = Testnet::new(layout, Lifetime::Attached)?;
    testnet.start_all(&create_launcher()?)?;
    let endpoints = testnet.get_layout().get_endpoints();
    for endpoint in &endpoints {
        let (index, address) = (endpoint.validator, &endpoint.address);
        let pid = testnet.find_pid(index)?.unwrap_or_default();
        let url = testnet.get_layout().find_http_url(index).unwrap_or_default();
        output.print_text(&format!(
            "   validator {index}: pid {pid}, clients at {address}, web page at {url}"
        ));
    }
    testnet.wait_until_committing(STEP_TIMEOUT).await?;

    let layout = testnet.get_layout();
    // The auctioneer reads its own book and loans.
    let reader = Some(std::sync::Arc::new(auctioneer.clone()) as _);
    let config = ClientConfig { reader, ..ClientConfig::new(endpoints) };
    let client = Client::new(layout.get_context().clone(), config)?;
    let result = Demo { output, layout, client, auctioneer, bidders }.run_auction().await;
    testnet.check_processes()?;
    let json = result?;
    drop(testnet);
    directory.close().context("cannot remove the demo's directory")?;
    let text = "\n8. Stopped the validators and removed their files\n\n\
                For a cluster that keeps running, use `dalton testnet start`.";
    Ok(Report::new(text, json))
}

impl Demo<'_> {
    async fn run_auction(&self) -> Result<Value> {
        let (auction, timely_bid) = self.collect_timely_bids().await?;
        let (auction_id, cutoff_ms) = (auction.summary.id, auction.summary.cutoff_ms);

        self.output.print_text("\n4. Dave offers the best rate, but after the cutoff");
        wait_for_block_time(&self.client, cutoff_ms, STEP_TIMEOUT).await?;
        let (result, late_bid) = self.certify_bid(&auction, LATE_BID).await?;
        ensure!(result == TransactionResult::BidLate, "the late bid has result {result:?}");

        self.output.print_text("\n5. The validators open the bids together, and clear the auction");
        let result = timeout(STEP_TIMEOUT, self.client.wait_for_auction_result(auction_id)).await;
        let result = result.context("the auction has no result")??;
        let finished = result.get_event().get_auction().context("the result has no auction")?;
        ensure!(finished.get_result().is_some(), "the auction was voided: {:?}", finished.phase);
        self.print_indented(&format_auction_result(finished));
        let (award, loan_id) = self.show_awards(auction_id).await?;

        self.output
            .print_text("\n6. The auctioneer repays Alice early, with interest to the millisecond");
        let repayment_ms = result.block.header.time_ms.add_ms(ACCRUAL_MS);
        wait_for_block_time(&self.client, repayment_ms, STEP_TIMEOUT).await?;
        let repayment = Operation::RepayLoan { loan_id, principal_cents: None };
        let certificate = self.commit_operation(&self.auctioneer, repayment).await?.certificate;
        let payment = fetch_payment(&self.client, &certificate, loan_id).await?;
        let payment = payment.as_ref().context("the repayment failed")?;
        self.print_indented(&format_event(payment));

        self.output.print_text("\n7. An auditor checks the auction with only the genesis file");
        let blocks = self.client.get_auction_history(auction_id).await?;
        let file = AuditFile::new(&self.client.get_known_configurations(), auction_id, blocks)?;
        let audit = describe_audit(&file.verify(self.layout.get_context().clone())?);
        self.print_indented(&audit.text);
        Ok(json!({
            "validator_count": VALIDATOR_COUNT,
            "auction_id": auction_id,
            "cutoff_ms": cutoff_ms,
            "bids": [timely_bid, late_bid],
            "result": finished.get_result(),
            "award_certificate": award,
            "repayment": payment,
            "audit": audit.json,
            "genesis": self.layout.get_genesis(),
        }))
    }

    /// Returns the auction and the report of its first bid.
    async fn collect_timely_bids(&self) -> Result<(SealedAuction, Value)> {
        'attempts: for notice_ms in CUTOFF_NOTICES_MS {
            self.output.print_text("\n2. Announcing an auction");
            let auction = self.create_auction(notice_ms).await?;
            self.print_indented(&format_terms(&auction.terms));
            self.output.print_text(
                "\n3. Bidders send sealed bids, which no one can read before the auction closes",
            );
            let mut reports = Vec::new();
            for bid in TIMELY_BIDS {
                let (result, report) = self.certify_bid(&auction, bid).await?;
                if result != TransactionResult::BidInTime {
                    self.output.print_text("\n   This machine was too slow for that cutoff.");
                    continue 'attempts;
                }
                reports.push(report);
            }
            return Ok((auction, reports.swap_remove(0)));
        }
        bail!("the bids were not certified as in time")
    }

    async fn create_auction(&self, notice_ms: u64) -> Result<SealedAuction> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            let terms = Box::new(create_terms(self.client.get_cluster_time().await?, notice_ms));
            let file =
                self.commit_operation(&self.auctioneer, Operation::CreateAuction { terms }).await?;
            let entry = file.certificate.inclusion.entry;
            if let Some(auction) = self.client.get_sealed_auction(entry.id.into()).await?.value {
                return Ok(auction);
            }
            // The validators' first key is still being generated, or this machine stalled.
            ensure!(Instant::now() < deadline, "creating an auction has result {:?}", entry.result);
            sleep(SEALING_KEY_RETRY_INTERVAL).await;
        }
    }

    /// Commits a bid, saves its certificate, and verifies the file as `dalton verify` does.
    async fn certify_bid(
        &self,
        auction: &SealedAuction,
        (bidder_index, version, millions, rate_ppm): ScriptedBid,
    ) -> Result<(TransactionResult, Value)> {
        let content =
            BidContent { amount_cents: millions * MILLION_CENTS, rate_ppm: Some(rate_ppm) };
        let (bidder, chain_id) = (&self.bidders[bidder_index], self.client.get_context().chain_id);
        let bid =
            seal_bids(bidder, chain_id, auction, &[Bid { bid_id: 0, version, content }])?.remove(0);
        let file = self.commit_operation(bidder, bid).await?;
        let entry = file.certificate.inclusion.entry;
        let path = self.layout.get_directory().join(format!("{}.json", entry.id));
        files::save_certificate(&path, &file)?;
        let mut report = verify_file(&path, &self.layout.get_genesis_file())?;
        let (time_ms, cutoff_ms) =
            (file.certificate.block.header.time_ms, auction.summary.cutoff_ms);
        self.print_indented(&format!(
            "{:<6}{:<10}{}: {}, in a block {} ms {} the cutoff",
            BIDDER_NAMES[bidder_index],
            if version > 1 { "amends to" } else { "bids" },
            format_bid_content(content),
            format_name(entry.result),
            time_ms.0.abs_diff(cutoff_ms.0),
            if time_ms < cutoff_ms { "before" } else { "after" }
        ));
        report.json["certificate"] = json!(file);
        Ok((entry.result, report.json))
    }

    /// Returns the certificate of Alice's award, and her loan.
    async fn show_awards(&self, auction_id: AuctionId) -> Result<(EventCertificate, LoanId)> {
        let mut certificates = Vec::new();
        for (name, bidder) in BIDDER_NAMES.iter().zip(&self.bidders) {
            let certificate =
                self.client.get_settlement(auction_id, bidder.get_public_key()).await?;
            let settlement =
                certificate.as_ref().and_then(|found| found.get_event().get_settlement());
            let award = settlement.and_then(|settlement| settlement.bids.first()?.award);
            let award = award.map_or("nothing".to_owned(), |award| {
                format!("{} at {}", format_amount(award.amount_cents), format_rate(award.rate_ppm))
            });
            self.print_indented(&format!("{name:<6}wins    {award}"));
            certificates.push(certificate);
        }
        let certificate = certificates.swap_remove(0).context("Alice has no settlement")?;
        let path = self.layout.get_directory().join("award.json");
        files::save_event_certificate(&path, &certificate)?;
        self.print_indented("\nThe certificate of Alice's award, verified offline:");
        self.print_indented(&verify_file(&path, &self.layout.get_genesis_file())?.text);
        let loan_id =
            certificate.get_event().get_settlement().and_then(|found| list_loan_ids(found).pop());
        Ok((certificate, loan_id.context("Alice has no award")?))
    }

    fn print_indented(&self, text: &str) {
        text.lines().for_each(|line| self.output.print_text(format!("   {line}").trim_end()));
    }

    async fn commit_operation(
        &self,
        sender: &PrivateKey,
        operation: Operation,
    ) -> Result<CertificateFile> {
        let transaction = self.client.create_transaction(sender, operation).await?;
        let deadline = Some(Instant::now() + STEP_TIMEOUT);
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        let certificate =
            match self.client.submit_with_options(transaction.clone(), options).await? {
                Outcome::Committed(certificate) => certificate,
                outcome => {
                    bail!("transaction {} did not commit: {outcome:?}", transaction.get_id())
                }
            };
        Ok(CertificateFile { certificate, transaction: Some(transaction) })
    }
}

fn create_terms(open_ms: Timestamp, notice_ms: u64) -> AuctionTerms {
    let cutoff_ms = open_ms.add_ms(notice_ms);
    AuctionTerms {
        clearing: ClearingTerms {
            offering_cents: 100 * MILLION_CENTS,
            lot_cents: 100_000,
            rate_tick_ppm: 50,
            direction: Direction::LowestRateFirst,
            pricing: Pricing::Uniform,
            proration: Proration::LargestRemainder,
            reserve_rate_ppm: Some(50_000),
            accepts_any_rate: false,
            award_cap_cents: None,
            noncompetitive_limit_cents: None,
            noncompetitive_total_cents: None,
            max_bids_per_bidder: 10,
            open_ms,
            cutoff_ms,
        },
        maturity_ms: cutoff_ms.add_ms(LOAN_TERM_MS),
        day_count_basis: DayCountBasis::Days360,
        bidder_list: None,
        outage_rule: OutageRule::default(),
        opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
        overallotment_limit_cents: 0,
        refinances: None,
        reference: None,
    }
}
