use dalton_auction::*;
use dalton_types::EventStatus;
use serde_json::{Value, from_str, to_value};

pub fn read_auction() -> AuctionFile {
    from_str(include_str!("../data/auction.json")).unwrap()
}

#[test]
fn example_auction_gives_its_expected_output() {
    let expected: Value = from_str(include_str!("../data/auction.expected.json")).unwrap();
    assert_eq!(to_value(clear_auction(&read_auction()).unwrap()).unwrap(), expected);
}

#[test]
fn example_loan_gives_its_expected_output() {
    let file = from_str(include_str!("../data/loan.json")).unwrap();
    let expected: Value = from_str(include_str!("../data/loan.expected.json")).unwrap();
    assert_eq!(to_value(compute_interest(&file).unwrap()).unwrap(), expected);
}

#[test]
fn amount_outside_64_bits_is_an_invalid_amount() {
    for amount in ["-100000", "18446744073709551616000000"] {
        let text = include_str!("../data/auction.json").replace("2500000000", amount);
        let output = clear_auction(&from_str(&text).unwrap()).unwrap();
        assert_eq!(output.event_statuses[1], EventStatus::InvalidAmount);
    }
}

#[test]
fn invalid_input_gives_an_error_that_names_the_value() {
    let describe_error = |change: fn(&mut AuctionFile)| {
        let mut file = read_auction();
        change(&mut file);
        clear_auction(&file).unwrap_err().to_string()
    };
    assert!(describe_error(|file| file.terms.lot_cents = 0).contains("lot_cents must be positive"));
    assert!(describe_error(|file| file.terms.rate_tick_ppm = 0).contains("rate_tick_ppm"));
    assert!(describe_error(|file| file.terms.offering_cents = 7).contains("offering_cents 7"));
    assert!(describe_error(|file| file.events[2].amount_cents = None).contains("events[2]"));

    let loan = include_str!("../data/loan.json");
    let reversed = from_str(&loan.replace("1804162500737", "5")).unwrap();
    assert!(compute_interest(&reversed).unwrap_err().to_string().contains("end_ms 5"));
    let error = from_str::<LoanFile>(&loan.replace("360", "364")).unwrap_err();
    assert!(error.to_string().contains("must be 360 or 365"));
}

#[test]
fn a_file_can_state_limits_and_the_order_in_which_bids_use_them() {
    use dalton_types::EventStatus::{ExposureLimitExceeded, Valid};
    let create_event = |(bid_id, rate_ppm)| {
        serde_json::json!({
            "transaction_id": format!("{bid_id}"), "kind": "bid", "bidder": "bank", "bid_id": bid_id,
            "version": 1, "block_time_ms": 1, "amount_cents": 10, "rate_ppm": rate_ppm,
        })
    };
    let mut file = serde_json::json!({
        "terms": {
            "offering_cents": 100, "lot_cents": 10, "rate_tick_ppm": 1, "pricing": "uniform",
            "direction": "lowest_rate_first", "max_bids_per_bidder": 2, "open_ms": 0, "cutoff_ms": 2,
        },
        "events": ([(0, 9), (1, 5)].map(create_event)),
        "limits": {"bank": {"exposure_cents": 10}},
    });
    let clear_file = |file: &serde_json::Value| {
        clear_auction(&serde_json::from_value(file.clone()).unwrap()).map(|it| it.event_statuses)
    };
    assert_eq!(clear_file(&file), Ok(vec![Valid, ExposureLimitExceeded]));
    file["check_order"] = "best_rate".into();
    assert_eq!(clear_file(&file), Ok(vec![ExposureLimitExceeded, Valid]));
    file["limits"]["Bank"] = serde_json::json!({});
    assert_eq!(clear_file(&file), Err(FileError::UnknownBidder("Bank".to_owned())));
}
