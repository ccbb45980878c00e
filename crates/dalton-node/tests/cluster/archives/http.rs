//! The HTTP API of an archive node.

use super::Fixture;
use crate::http::assert_error;
use crate::http_client::{HttpClient, load_certificate};

#[tokio::test]
async fn archive_serves_history_over_http() {
    let mut fixture = Fixture::start(&["store"], 1000, false).await;
    let address = fixture.get_spare_address(0);
    fixture.archives[0].config.http_listen_address = Some(address);
    fixture.start_archive(0);
    fixture.wait_for_archive(0, |status| status.stored_height >= fixture.get_old_height()).await;
    let mut client = HttpClient::connect(address, None).await.with_token(
        &fixture.cluster,
        dalton_client::protocol::ARCHIVE_INDEX,
        dalton_types::Signer::get_public_key(&fixture.archives[0].key),
    );
    client.get_answer("/v1/health").await;

    let (transfer, certificate) = &fixture.old_transfers[0];
    let (sender, header) = (transfer.get_body().sender, &certificate.block.header);
    let answer = client.get_answer(&format!("/v1/blocks?time_ms={}", header.time_ms)).await;
    assert_eq!(answer["block"]["header"]["height"], header.height.to_string());
    let (mut cursor, mut ids) = ("start_ms=0".to_owned(), Vec::new());
    loop {
        let path = format!("/v1/accounts/{sender}/statement?{cursor}&end_ms={}", u64::MAX);
        let page = client.get_answer(&path).await;
        for entry in page["entries"].as_array().unwrap() {
            let certificate = load_certificate(&entry["transaction"]).certificate;
            certificate.verify(&fixture.cluster.chain.context).unwrap();
            ids.push(certificate.inclusion.entry.id);
        }
        if page["is_last"] == true {
            break;
        }
        let start_ms = page["next_start_ms"].as_str().unwrap();
        cursor = format!("start_ms={start_ms}&skipped_count={}", page["next_skipped_count"]);
    }
    let expected = fixture.old_transfers.iter().map(|(transfer, _)| transfer.get_id());
    assert_eq!(ids, Vec::from_iter(expected));
    // A cursor after the end of the archive does not move back.
    let start_ms = header.time_ms.add_ms(86_400_000);
    let path = format!("/v1/accounts/{sender}/statement?start_ms={start_ms}&end_ms={}", u64::MAX);
    assert_eq!(client.get_answer(&path).await["next_start_ms"], start_ms.to_string());
    let answer = client.get_json(&format!("/v1/accounts/{sender}?height=1")).await;
    assert_error(answer, (410, "not_retained"), "archive node does not hold");
    for path in [&format!("/v1/accounts/{sender}"), "/v1/auctions", "/v1/time"] {
        assert_error(client.get_json(path).await, (410, "not_retained"), "ask a validator");
    }
}
