//! One module per command.

mod account;
mod account_controls;
mod account_keys;
mod account_limits;
mod approvals;
mod archive;
mod archive_node;
mod archive_verify;
mod auction;
mod block;
mod ceremony;
mod chain;
mod chain_recover;
mod checkpoint;
mod clock;
mod demo;
mod genesis;
mod key;
mod loan;
mod market;
mod money;
mod node;
mod onboard;
mod read_back;
mod stage;
mod statement;
mod testnet;
mod token;
mod transaction;
mod transfer;
mod update_check;
mod validator;
mod verify;
mod watch;

use anyhow::Result;

use crate::output::{Output, Report};
use crate::runtime::{block_on, block_on_interruptible};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start four validators, and run a sealed-bid auction from its creation to a repayment
    Demo,
    /// Run a cluster of validator processes on this machine
    #[command(subcommand)]
    Testnet(testnet::Command),
    /// Create private keys, and show their public keys
    #[command(subcommand)]
    Key(key::Command),
    /// Create the genesis file of a new chain
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// Set up and run one validator
    #[command(subcommand)]
    Node(node::Command),
    /// Transfer an amount to another account, and save the certificate
    Transfer(transfer::Arguments),
    /// Register, look up, freeze and recover accounts, and change their keys
    #[command(subcommand)]
    Account(account::Command),
    /// Issue and redeem money, and show the supply
    #[command(subcommand)]
    Money(money::Command),
    /// Create sealed-bid auctions, bid in them, get their results and audit them
    #[command(subcommand)]
    Auction(auction::Command),
    /// Look up and repay the loans that auctions awarded
    #[command(subcommand)]
    Loan(loan::Command),
    /// Print a token with which curl or the web page reads private data at one node
    Token(token::Arguments),
    /// Halt and resume the market, as an operator
    #[command(subcommand)]
    Market(market::Command),
    /// Look up transactions, and approve and submit proposals
    #[command(subcommand)]
    Transaction(transaction::Command),
    /// Look up blocks
    #[command(subcommand)]
    Block(block::Command),
    /// Inspect the validators' clocks, bonds and penalties
    #[command(subcommand)]
    Clock(clock::Command),
    /// List the validators, and change the validator set or the parameters
    #[command(subcommand)]
    Validator(validator::Command),
    /// Export a checkpoint, or recover a halted chain
    #[command(subcommand)]
    Chain(chain::Command),
    /// Run archive nodes, and verify archives
    #[command(subcommand)]
    Archive(archive::Command),
    /// Verify a certificate offline, with only the genesis file
    Verify(verify::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Demo => block_on_interruptible(demo::run(output)),
            Self::Testnet(command) => block_on_interruptible(command.run(output)),
            Self::Key(command) => command.run(),
            Self::Genesis(command) => command.run(output),
            Self::Node(command) => command.run(output),
            Self::Transfer(arguments) => block_on(arguments.run(output)),
            Self::Account(command) => block_on(command.run(output)),
            Self::Auction(command) => block_on(command.run(output)),
            Self::Market(command) => block_on(command.run(output)),
            Self::Loan(command) => block_on(command.run(output)),
            Self::Token(arguments) => block_on(arguments.run(output)),
            Self::Transaction(command) => block_on(command.run(output)),
            Self::Money(command) => block_on(command.run(output)),
            Self::Block(command) => block_on(command.run()),
            Self::Clock(command) => block_on(command.run()),
            Self::Validator(command) => block_on(command.run(output)),
            Self::Chain(command) => command.run(),
            Self::Archive(command) => command.run(output),
            Self::Verify(arguments) => arguments.run(),
        }
    }
}
