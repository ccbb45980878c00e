//! The results of a submission as JSON.

use std::collections::BTreeMap;

use dalton_client::{Outcome, SubmitResult, UndeterminedCause};
use dalton_types::{Height, InclusionProof, Refusal};
use serde::Serialize;

use crate::encoding::format_json;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Report<'a> {
    Committed { height: Height, inclusion: &'a InclusionProof },
    Expired,
    Undetermined { reason: String, refusal: Option<&'a Refusal> },
}

/// Returns the parts that the certificates of each height share, and one report per result.
pub fn format_results(results: &[SubmitResult], pruning_hint: &str) -> String {
    let mut blocks = BTreeMap::new();
    let reports = Vec::from_iter(results.iter().map(|result| match result {
        Ok(Outcome::Committed(certificate)) => {
            let height = certificate.block.header.height;
            blocks.insert(height, (&certificate.configurations, &certificate.block));
            Report::Committed { height, inclusion: &certificate.inclusion }
        }
        Ok(Outcome::Expired) => Report::Expired,
        Ok(Outcome::Refused(refusal)) => {
            Report::Undetermined { reason: refusal.to_string(), refusal: Some(refusal) }
        }
        Err(undetermined) => {
            let (hint, refusal) = match &undetermined.cause {
                UndeterminedCause::NotAccepted(refusal) => ("", Some(refusal)),
                UndeterminedCause::NotRetained => (pruning_hint, None),
                _ => ("", None),
            };
            Report::Undetermined { reason: format!("{}{hint}", undetermined.cause), refusal }
        }
    }));
    format_json((blocks, reports))
}
