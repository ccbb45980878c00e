//! `place_bids GENESIS_FILE ENDPOINTS_FILE KEY_FILE AUCTION_ID` stays connected, and places a sealed
//! bid with the id on each line of its standard input.

use std::io::BufRead;
use std::sync::Arc;

use dalton_client::{Bid, Client, ClientConfig, Outcome, files, seal_bids};
use dalton_types::BidContent;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, genesis_file, endpoints_file, key_file, auction_id] =
        &std::env::args().collect::<Vec<_>>()[..]
    else {
        return Err("expected GENESIS_FILE ENDPOINTS_FILE KEY_FILE AUCTION_ID".into());
    };
    let (_, context) = files::load_genesis(genesis_file.as_ref())?;
    let config = ClientConfig::new(files::load_endpoints(endpoints_file.as_ref())?);
    let key = files::load_private_key(key_file.as_ref())?;
    let client = Client::new(Arc::new(context), config)?;
    let auction =
        client.get_sealed_auction(auction_id.parse()?).await?.value.ok_or("no such auction")?;
    println!("ready");

    let read_line = || std::io::stdin().lock().lines().next();
    while let Some(line) = tokio::task::spawn_blocking(read_line).await? {
        let content = BidContent { amount_cents: 10_000, rate_ppm: Some(42_150) };
        let bid = Bid { bid_id: line?.parse()?, version: 1, content };
        for operation in seal_bids(&key, client.get_context().chain_id, &auction, &[bid])? {
            match client.submit(client.create_transaction(&key, operation).await?).await? {
                Outcome::Committed(certificate) => {
                    println!("{:?}", certificate.inclusion.entry.result)
                }
                outcome => println!("{outcome:?}"),
            }
        }
    }
    Ok(())
}
