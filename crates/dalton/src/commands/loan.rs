use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use dalton_auction::{LoanFile, compute_interest};
use dalton_client::protocol::Denial;
use dalton_client::protocol::PAGE_LENGTH;
use dalton_client::{Client, LookupError, StateAtHeight};
use dalton_types::{
    BlockContent, LedgerEvent, Loan, LoanId, Operation, PublicKey, TransactionCertificate,
};
use serde_json::json;

use crate::connection::{ConnectionArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{
    format_amount, format_event, format_loan, format_name, format_rate, format_signed_amount,
};
use crate::input::amount::parse_amount;
use crate::input::read_json;
use crate::output::{ExitStatus, Output, Report, format_field};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a loan with its accrued interest, or list an account's loans
    #[command(group = clap::ArgGroup::new("subject").required(true).multiple(true).args(["loan", "account"]))]
    Show {
        /// The id that `auction show --bidder` printed
        #[arg(value_name = "ID")]
        loan: Option<LoanId>,
        /// A lender or borrower: a public key, or a key file
        #[arg(long, value_name = "ACCOUNT", value_parser = parse_named_account)]
        account: Option<NamedAccount>,
        /// The reader's key file [default: the key file that names the account, or DALTON_KEY]
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Repay a loan in part or in full; the sender must be its borrower
    #[command(group = clap::ArgGroup::new("principal").required(true).args(["amount", "all"]))]
    Repay {
        /// The id that `loan show` printed
        #[arg(value_name = "ID")]
        loan: LoanId,
        /// The principal to repay. All interest is paid with the last of it
        #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
        amount: Option<u64>,
        /// Repay the outstanding principal and all interest
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Recompute interest offline from a JSON file of periods
    Interest {
        /// A JSON object with `day_count_basis` and `segments`
        file: PathBuf,
    },
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Show { loan, account, key, connection } => {
                let read_for = async |reader_account| {
                    let client = connection.create_current_client().await?;
                    let reader = ReaderArguments { key: key.clone(), account: reader_account };
                    reader.authenticate_client(&client, account.as_ref())?;
                    match loan {
                        Some(id) => show_loan(&client, id).await,
                        None => {
                            list_loans(&client, account.as_ref().context("no loan is given")?.id)
                                .await
                        }
                    }
                };
                // The key is one of that account's, or else an auditor's.
                let unknown_key = LookupError::Denied(Denial::UnknownKey);
                match read_for(account.as_ref().map(|account| account.id)).await {
                    Err(error) if error.downcast_ref() == Some(&unknown_key) => {
                        read_for(None).await
                    }
                    result => result,
                }
            }
            Self::Repay { loan, amount, submission, .. } => {
                repay_loan(output, submission, loan, amount).await
            }
            Self::Interest { file } => recompute_interest(output, &file)
                .with_context(|| format!("loan file {}", file.display())),
        }
    }
}

async fn show_loan(client: &Client, id: LoanId) -> Result<Report> {
    let StateAtHeight { height, value } = client.get_loan(id).await?;
    let Some(loan) = value else {
        let message = format!("the ledger holds no loan {id} at height {height}");
        return Err(ExitStatus::NotFound.create_error(message));
    };
    let mut report = Report::new(format_loan(&loan), json!({ "loan": loan }));
    report.add_field("As of block", height, "height", height);
    Ok(report)
}

async fn list_loans(client: &Client, account: PublicKey) -> Result<Report> {
    let mut loans: Vec<Loan> = Vec::new();
    loop {
        let page = client.list_loans(account, loans.last().map(|loan| loan.id)).await?.items;
        loans.extend(&page);
        if page.len() < PAGE_LENGTH {
            break;
        }
    }
    if loans.is_empty() {
        client
            .check_registration(account)
            .await
            .map_err(super::statement::describe_history_error)?;
    }
    let format_row = |[id, role, status, principal, rate, interest, owed]: [&str; 7]| {
        format!(
            "{id:<70}  {role:<8}  {status:<9}  {principal:>20}  {rate:>8}  {interest:>16}  {owed:>20}\n"
        )
    };
    let mut text = format_row(["Loan", "Role", "Status", "Principal", "Rate", "Interest", "Owed"]);
    for loan in &loans {
        text += &format_row([
            &loan.id.to_string(),
            if loan.borrower == account { "borrower" } else { "lender" },
            &format_name(loan.status),
            &format_amount(loan.principal_cents),
            &format_rate(loan.rate_ppm),
            &format_signed_amount(loan.interest_cents),
            &format_amount(loan.get_owed_cents()),
        ]);
    }
    Ok(Report::new(text, json!({ "loans": loans })))
}

async fn repay_loan(
    output: Output,
    submission: SubmissionArguments,
    loan_id: LoanId,
    principal_cents: Option<u64>,
) -> Result<Report> {
    let mut session = submission.open_session(output)?;
    let submission =
        session.send_operation(Operation::RepayLoan { loan_id, principal_cents }).await?;
    let applied =
        submission.get_certificate().filter(|found| found.inclusion.entry.result.is_success());
    let certificate = applied.cloned();
    let mut report = submission.create_report(&session.client);
    if let Some(certificate) = certificate {
        let client = session.client.clone();
        // The payment is certified, so a failure here must not change the exit status.
        match session.run_lookup(fetch_payment(&client, &certificate, loan_id)).await {
            Ok(Some(payment)) => {
                report.text += &format_event(&payment);
                report.json["payments"] = json!([payment]);
            }
            _ => output.print_notice("warning: the amount paid is unknown; see `loan show`"),
        }
    }
    Ok(report)
}

/// Returns the payment event of the applied repayment of loan `id` that `certificate` proves.
pub async fn fetch_payment(
    client: &Client,
    certificate: &TransactionCertificate,
    id: LoanId,
) -> Result<Option<LedgerEvent>, LookupError> {
    let height = certificate.block.header.height;
    let mut block = client.get_block_content(height, false).await?;
    if iter_payments(&block, id).count() > 1 {
        block = client.get_block_content(height, true).await?;
    }
    Ok(find_payment(&block, id, certificate.inclusion.index).cloned())
}

fn iter_payments(
    block: &BlockContent,
    id: LoanId,
) -> impl DoubleEndedIterator<Item = &LedgerEvent> {
    let events = block.get_events().iter();
    events.filter(move |it| matches!(it, LedgerEvent::LoanPayment { loan, .. } if loan.id == id))
}

/// A block's collections precede its transactions, and each applied repayment then adds one event.
fn find_payment(block: &BlockContent, id: LoanId, transaction_index: u32) -> Option<&LedgerEvent> {
    let later_repayments = block.transactions.iter().filter(|proven| {
        let operation = &proven.transaction.get_body().operation;
        proven.inclusion.index > transaction_index
            && proven.inclusion.entry.result.is_success()
            && matches!(operation, Operation::RepayLoan { loan_id, .. } if *loan_id == id)
    });
    iter_payments(block, id).nth_back(later_repayments.count())
}

fn recompute_interest(output: Output, path: &Path) -> Result<Report> {
    let result = compute_interest(&read_json::<LoanFile>(path)?)?;
    let text = format_field("Interest", format_signed_amount(result.interest_cents));
    Ok(Report::from_wide_integers(output, text, &result)?)
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
    use dalton_types::{AuctionId, DayCountBasis, LoanStatus, TransactionResult};

    use super::*;

    fn create_payment(id: LoanId, paid_cents: u64) -> LedgerEvent {
        let loan = Box::new(Loan {
            id,
            lender: PublicKey([1; 32]),
            borrower: PublicKey([2; 32]),
            status: LoanStatus::Defaulted,
            rate_ppm: 0,
            day_count_basis: DayCountBasis::Days360,
            start_ms: GENESIS_TIME_MS,
            maturity_ms: GENESIS_TIME_MS,
            original_principal_cents: 1000,
            principal_cents: 500,
            interest_cents: 0,
            accrued_until_ms: GENESIS_TIME_MS,
        });
        LedgerEvent::LoanPayment { loan, principal_cents: paid_cents, paid_cents }
    }

    #[test]
    fn each_repayment_in_a_block_gets_its_own_payment() {
        let chain = TestChain::new(&[1; 4], 1);
        let [id, other_id] = [0, 1].map(|index| LoanId { auction_id: AuctionId::ZERO, index });
        let repayments = [(id, 10), (other_id, 20), (id, 9000), (id, 30)];
        let applied_indexes = [0, 1, 3];
        let transactions = repayments.map(|(loan_id, cents)| {
            let operation = Operation::RepayLoan { loan_id, principal_cents: Some(cents) };
            chain.sign_operation(0, GENESIS_TIME_MS.add_ms(5000), operation)
        });
        let payments = repayments.map(|(id, cents)| create_payment(id, cents));
        let collection = create_payment(id, 5);
        let mut events = vec![collection];
        events.extend(applied_indexes.map(|index| payments[index].clone()));
        let batches = vec![chain.create_batch(0, GENESIS_TIME_MS, &transactions)];
        let block = chain.commit_block_with_events(&chain.context.genesis_header, batches, events);
        let mut content = BlockContent::from_range(&block, 0..4);
        content.transactions[2].inclusion.entry.result = TransactionResult::InvalidRepayment;
        for index in applied_indexes {
            let payment = find_payment(&content, repayments[index].0, index as u32);
            assert_eq!(payment, Some(&payments[index]));
        }
    }
}
