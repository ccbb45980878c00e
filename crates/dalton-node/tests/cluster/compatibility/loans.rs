//! The open loans of release 0.2.0 finish under their own rules, in blocks of the current rules.

use dalton_types::LoanStatus::{Active, Defaulted, Repaid};
use dalton_types::{
    Application, BatchId, BlockInput, CheckedBatch, Digest, LedgerEvent, Loan,
    MAX_OPENING_TIMEOUT_MS, Nonce, Operation, PublicKey, Signature, Signer, TRANSACTION_VERSION,
    TimeVoteSet, Timestamp, Transaction, TransactionBody, TransactionResult,
};

use super::*;

/// Commits a block in which every one of `transfers` must succeed, and returns its events.
fn commit_transfers(
    ledger: &mut Ledger,
    time_ms: Timestamp,
    transfers: &[(PublicKey, PublicKey, u64)],
) -> Vec<LedgerEvent> {
    let create_transfer = |&(sender, recipient, amount_cents)| {
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: ledger.get_context().chain_id,
            sender,
            nonce: Nonce([0; 16]),
            expiry_ms: time_ms.add_ms(1),
            operation: Operation::Transfer { recipient, amount_cents, memo: Vec::new() },
        };
        Transaction::from_parts(body, Signature::ZERO)
    };
    let id = BatchId {
        owner: ValidatorIndex(0),
        flush_ms: time_ms,
        size_bytes: 0,
        digest: Digest::ZERO,
    };
    let batches =
        [CheckedBatch { id, transactions: Some(transfers.iter().map(create_transfer).collect()) }];
    let (height, time_votes) = (ledger.get_height().add_blocks(1), TimeVoteSet::default());
    let (output, overlay) =
        ledger.execute_block(&[], &BlockInput::new(height, time_ms, &time_votes, &batches));
    ledger.commit_block(overlay);
    assert_eq!(output.results, vec![Some(TransactionResult::Applied); transfers.len()]);
    output.events.map_or(Vec::new(), |events| events.get_events().to_vec())
}

fn get_balance_cents(ledger: &Ledger, account: PublicKey) -> u64 {
    ledger.get_account_at(&account, ledger.get_height()).unwrap().unwrap().balance_cents
}

fn list_debts(ledger: &Ledger, borrower: PublicKey) -> Vec<Loan> {
    let loans = ledger.list_loans_at(&borrower, None, 64, ledger.get_height()).unwrap();
    loans.into_iter().filter(|loan| loan.borrower == borrower).collect()
}

#[test]
fn released_loans_are_paid_in_full_or_not_at_all_and_are_written_off() {
    let fixture = Fixture::unpack(RELEASE_0_2_0);
    let [operator, alice, carol] =
        ["operator", "alice", "carol"].map(|name| fixture.load_key(name).get_public_key());
    for ledger in &mut fixture.replay_blocks(0).ledgers {
        // The operator owes 50,000.00 and 20,000.00 with interest, and keeps 30,000.00. Carol is in
        // default, and can spend her receipts.
        let maturity_ms = list_debts(ledger, operator)[0].maturity_ms;
        let surplus_cents = get_balance_cents(ledger, operator) - 3_000_000;
        let transfers = [(operator, carol, surplus_cents), (carol, alice, surplus_cents)];
        commit_transfers(ledger, ledger.get_time_ms().add_ms(1), &transfers);

        // The operator's open auction has an earlier cutoff and can finance it, until it times out.
        commit_transfers(ledger, maturity_ms, &[]);
        assert_eq!(list_debts(ledger, operator)[0].status, Active);
        for index in 0..=dalton_ledger::MIN_OPENING_TIMEOUT_BLOCKS {
            commit_transfers(
                ledger,
                maturity_ms.add_ms(MAX_OPENING_TIMEOUT_MS + 1000 * index),
                &[],
            );
        }
        let debts = list_debts(ledger, operator);
        let states: Vec<_> = debts.iter().map(|loan| (loan.status, loan.principal_cents)).collect();
        assert_eq!(states, [(Defaulted, 5_000_000), (Repaid, 0), (Repaid, 0)]);

        let end_ms = maturity_ms.add_ms(dalton_ledger::DEFAULTED_LOAN_RETENTION_MS);
        let get_write_off = |event: &LedgerEvent| match event {
            LedgerEvent::LoanWrittenOff { loan } => Some((loan.borrower, loan.principal_cents)),
            _ => None,
        };
        let write_offs: Vec<_> =
            commit_transfers(ledger, end_ms, &[]).iter().filter_map(get_write_off).collect();
        assert_eq!(write_offs, [(carol, 2_000_000), (operator, 5_000_000)]);
        let balances_cents = [operator, carol].map(|account| get_balance_cents(ledger, account));
        assert_eq!(balances_cents, [1_000_000 - debts[2].interest_cents as u64, 500_000]);
    }
}
