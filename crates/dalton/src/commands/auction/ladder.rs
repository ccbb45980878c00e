//! `auction bid --ladder` and `auction withdraw --all`, which replace ladders in one transaction.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use dalton_client::{BidLimits, LadderDraft, LookupError, seal_ladders, seal_proposed_ladders};
use dalton_types::{AuctionPhase, BidContent, Signer};
use serde_json::json;

use super::prepared::save_operations;
use super::rejections::check_bids;
use crate::format::{format_deadline, format_ladder, format_phase};
use crate::input::bid_sheet::SheetLadder;
use crate::output::{ExitStatus, Output, Report};
use crate::submission::Session;

/// Sends `ladders`, or saves them to `prepared_path` or as the session's proposal. `is_forced`
/// permits steps beyond the sender's present limits.
pub async fn replace_ladders(
    mut session: Session,
    output: Output,
    ladders: &[SheetLadder],
    prepared_path: Option<&Path>,
    is_forced: bool,
) -> Result<Report> {
    let client = session.client.clone();
    let list_contents = |it: &SheetLadder| it.steps.iter().map(|step| step.bid.content).collect();
    let contents = Vec::from_iter(ladders.iter().map(|it| (it.auction_id, list_contents(it))));
    let signing_key = (!session.is_proposing()).then(|| session.key.get_public_key());
    let drafts = client.prepare_ladders(session.key.get_account(), signing_key, contents);
    let lookups = async { tokio::try_join!(drafts, client.measure_safe_lead()) };
    let (mut drafts, safe_lead) =
        session.run_lookup(lookups).await.map_err(describe_lookup_error)?;
    let is_deferred = prepared_path.is_some() || session.is_proposing();
    for (draft, ladder) in drafts.iter_mut().zip(ladders) {
        check_draft(draft, ladder, is_deferred).context("nothing was submitted")?;
    }
    for (draft, ladder) in drafts.iter_mut().zip(ladders) {
        let limits = std::mem::take(&mut draft.limits);
        match check_bids(&draft.auction, &limits, &list_labelled_steps(ladder)) {
            Err(error) if is_forced => output.print_notice(&format!("warning: {error}")),
            result => result.context(
                "nothing was submitted, because a ladder exceeds a present limit; --force sends it",
            )?,
        }
    }
    let descriptions = Vec::from_iter(drafts.iter().map(LadderDraft::get_content));
    let auctions = Vec::from_iter(drafts.iter().map(|draft| draft.auction));

    let (chain_id, is_proposing) = (client.get_context().chain_id, session.is_proposing());
    let seal = move |key| match is_proposing {
        true => seal_proposed_ladders(&key, chain_id, &mut drafts),
        false => Ok((seal_ladders(&key, chain_id, &mut drafts)?, Vec::new())),
    };
    let (operation, disclosures) = session.use_key(seal).await?.context("nothing was submitted")?;
    session.ladder_disclosures = session.run_lookup(client.prove_disclosures(disclosures)).await?;

    let now_ms = session.get_cluster_time().await?;
    let cutoffs = auctions.iter().map(|auction| auction.summary.cutoff_ms);
    let cutoff_ms = cutoffs.min().expect("sealing needs a ladder");
    output.print_notice(
        &match auctions.iter().find(|auction| auction.phase != AuctionPhase::Open) {
            Some(ended) => {
                format!("warning: auction {} is {}", ended.summary.id, format_phase(ended.phase))
            }
            None => format_deadline(now_ms, cutoff_ms, safe_lead),
        },
    );
    let mut report = match prepared_path {
        Some(path) => save_operations(&mut session, path, cutoff_ms, vec![operation]).await?,
        None => session.submit_operation(operation).await?,
    };
    // A proposal's report has the ladders already.
    if !is_proposing {
        report.text.insert_str(0, &String::from_iter(descriptions.iter().map(format_ladder)));
        report.json["ladders"] = json!(descriptions);
    }
    Ok(report)
}

fn describe_lookup_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(LookupError::UnknownAuction(id)) => ExitStatus::NotFound.create_error(format!(
            "nothing was submitted: the ledger holds no sealed auction {id}"
        )),
        _ => error,
    }
}

/// Gives `draft` the version of `ladder`, if that states one.
fn check_draft(draft: &mut LadderDraft, ladder: &SheetLadder, is_deferred: bool) -> Result<()> {
    let (id, phase) = (ladder.auction_id, draft.auction.phase);
    ensure!(phase == AuctionPhase::Open || !is_deferred, "auction {id} is {}", format_phase(phase));
    if let Some(version) = ladder.version {
        ensure!(
            version >= draft.version,
            "a ladder with version {version} does not replace all bids in auction {id}; use {} \
             or more, or state no version",
            draft.version
        );
        ensure!(version < u32::MAX, "version {version} would block every later bid");
        draft.version = version;
    }
    check_bids(&draft.auction, &BidLimits::default(), &list_labelled_steps(ladder))
}

fn list_labelled_steps(ladder: &SheetLadder) -> Vec<(String, BidContent)> {
    ladder.steps.iter().map(|step| (format!("line {}", step.line), step.bid.content)).collect()
}
