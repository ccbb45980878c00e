use super::*;

const AUCTION_ID: AuctionId = AuctionId([0xab; 32]);
const WITH_NOTES: SheetOptions = SheetOptions {
    no_total_row: false,
    expect_total: None,
    notes: NoteArguments { ignore_notes: true },
};
const WITHOUT_TOTAL: SheetOptions = SheetOptions { no_total_row: true, ..WITH_NOTES };

/// Returns each bid's amount in whole units and its rate in parts per million.
#[track_caller]
fn parse_contents(text: &str) -> Vec<(u64, i32)> {
    let rows = parse_bid_sheet(text, AUCTION_ID, 1, WITH_NOTES).expect(text).rows;
    let contents = rows.iter().map(|row| row.bid.content);
    contents.map(|content| (content.amount_cents / 100, content.rate_ppm.unwrap())).collect()
}

#[track_caller]
fn assert_refusal(text: &str, expected_start: &str) -> String {
    let message = parse_bid_sheet(text, AUCTION_ID, 1, WITH_NOTES).expect_err(text).to_string();
    assert!(message.starts_with(expected_start), "{text:?}: {message}");
    message
}

#[test]
fn spreadsheet_spellings_give_the_same_bids() {
    let expected = [(1, 2_500_000_000, Some(42_150)), (2, 100_000, None)].map(
        |(bid_id, amount_cents, rate_ppm)| Bid {
            bid_id,
            version: 3,
            content: BidContent { amount_cents, rate_ppm },
        },
    );
    for text in [
        "amount,rate,Notes\n\"25,000,000.00\",4.215%,for a client\n1000,noncompetitive\n",
        "Bids for 31 January\r\n;;\r\nRate (%);Amount\r\n4,215;25.000.000,00\r\nNC;1000\r\n;\r\n",
        "Bid ID\tVersion\tAmount ($)\tRate\n1\t3\t$25,000,000\t421.5bp\n2.0\t3\t1000\tNon-competitive",
        "Amount;Rate （in % p.a.）\n25.000.000,00\u{a0}€;4,215\n1.000 €;NC\n",
        "Bid amount [CHF],Rate (bp)\nCHF 25'000'000,421.5\n1000 chf,NC\n",
        "Bid ID,Desk,Trader ID,Amount,rate_bps\n1,A,7,\"25,000,000\",421.5\n2,B,8,\"1,000\",NC\n",
        ",Tenor,Amount,Rate,Status\n0,1W,£25000000,4.215%,approved\n1,1w,£1000,NC,OK\n",
        &format!(
            "Auction ID,amount,rate,action\n{AUCTION_ID},25000000,4.215%,New\n{AUCTION_ID},1000,NC\n"
        ),
    ] {
        let rows = parse_bid_sheet(text, AUCTION_ID, 3, <_>::default()).expect(text).rows;
        assert_eq!(rows.iter().map(|row| row.bid).collect::<Vec<_>>(), expected, "{text:?}");
    }
}

#[test]
fn the_error_names_every_bad_row() {
    let text = "bid_id,amount,rate\n1,100,4%\n2,100,0.04\n\n3,100,\n4,100,4%\n,100,4%\n5,x,4%\n";
    let message = parse_bid_sheet(text, AUCTION_ID, 1, <_>::default()).unwrap_err().to_string();
    let expected_starts = [
        "line 3: rate \"0.04\" has no unit",
        "line 5: the rate is empty",
        "line 7: bid_id: ",
        "line 8: \"x\" is not an amount",
    ];
    assert_eq!(message.lines().count(), expected_starts.len(), "{message}");
    for (line, expected_start) in message.lines().zip(expected_starts) {
        assert!(line.starts_with(expected_start), "{line}");
    }
    assert_refusal(
        "bid_id,amount,rate\n1,100,4%\n1,100,4%\n",
        "line 3: bid id 1 is also on line 2",
    );
    assert_refusal("amount,rate\n", "it has 0 bids");
}

#[test]
fn total_rows_are_refused() {
    let (header, bids) = ("Amount,Rate,Comment\n", "100,4.20%,\n300,4.30%,\n");
    let unlabelled = "the row appears to be the total of lines";
    for (total, expected_start) in [
        (",,\n400,4.25%,Total / average", "line 5: \"Total / average\" marks a total"),
        ("400,,Summe:", "line 4: \"Summe:\" marks a total"),
        ("Grand total,400", "line 4: \"Grand total\" marks a total"),
        ("400,4.30%,Desk A total", "line 4: \"Desk A total\" may mark a total"),
        ("400,4.25%", &format!("line 4: {unlabelled}")),
        ("400,4.28%,合計", &format!("line 4: {unlabelled}")),
        ("400,8.50%", &format!("line 4: {unlabelled}")),
        ("\n400,4.30%", &format!("line 5: {unlabelled}")),
    ] {
        assert_refusal(&format!("{header}{bids}{total}\n"), expected_start);
    }
    assert_refusal(&format!("{header}400,4.25%\n{bids}"), &format!("line 2: {unlabelled} 3 to 4"));
    assert_refusal("bid_id,amount,rate,desk\n1,100,4%,A\n2,100,4%,TOTAL\n", "line 3: \"TOTAL\"");
}

#[test]
fn a_total_of_some_rows_is_refused() {
    let bids = "Tranche,Amount,Rate\nA,10,NC\nB,200,4.20%\nC,300,4.25%\nD,50,4.30%\n";
    for total in [
        "Total competitive,550,4.3%",
        "Total USD,123,4.23%",
        "Total 3 bids,1,5%",
        "Gesamtbetrag netto,7,4%",
        "Desk A subtotals,9,4%",
        ",500,4.23%",
    ] {
        let text = format!("{bids}{total}\n");
        assert_refusal(&text, "line 6: ");
        assert_eq!(parse_bid_sheet(&text, AUCTION_ID, 1, WITHOUT_TOTAL).unwrap().rows.len(), 5);
    }
}

#[test]
fn an_unlabelled_subtotal_is_refused() {
    for rows in [
        "Beta,10,4.3%\nAcme,20,4.2%\nAcme,35,4.2%\n,55,4.2%",
        "A,20,4.2%\nN,1,NC\nB,35,4.25%\nC,55,4.232%",
        "Acme,20,4.2%\nBeta,10,4.3%\nAcme,35,4.25%\nBoth,55,4.232%",
    ] {
        assert_refusal(&format!("Client,Amount,Rate\n{rows}"), "line 5: the row appears");
    }
}

#[test]
fn a_comment_that_is_only_a_status_excludes_its_row() {
    for (comment, is_refused) in [("On hold", true), ("pending", true), ("hold to maturity", false)]
    {
        let text = format!("amount,rate,comment\n100,4%\n300,5%,{comment}\n");
        assert_eq!(
            parse_bid_sheet(&text, AUCTION_ID, 1, <_>::default()).is_err(),
            is_refused,
            "{comment}"
        );
    }
}

#[test]
fn free_text_in_unknown_words_needs_confirmation() {
    for (title, heading, cell, expected_start) in [
        (
            "",
            "comment",
            "the client has changed her mind",
            "line 4: column \"comment\" has \"the client",
        ),
        ("", "Notes", "Ritirato", "line 4: column \"Notes\" has \"Ritirato\""),
        ("", "Remarks", "no bid", "line 4: column"),
        ("", "Remarks", "do not go", "line 4: column"),
        ("", "Remarks", "for tomorrow", "line 4: column"),
        ("", "Remarks", "取消", "line 4: column"),
        ("", "Remarks", "🚫", "line 4: column"),
        ("", "Client", "Acme (pulled)", "line 4: column \"Client\""),
        ("", "Client", "Acme - Pulled", "line 4: column \"Client\""),
        ("", "単位：百万円", "", "line 2: the header has \"単位：百万円\""),
        ("Importi in migliaia", "", "", "line 1: the title has \"Importi in migliaia\""),
        ("Importi In Migliaia", "", "", "line 1: the title"),
        ("Acme Bank (tkr)", "", "", "line 1: the title"),
        ("Beløp i hundre", "", "", "line 1: the title"),
        ("Centinaia di euro", "", "", "line 1: the title"),
        ("Acme Bank (sata)", "", "", "line 1: the title"),
        ("", "Reference", "KILLED", "line 4: column"),
        ("", "Trader", "Scratch That", "line 4: column"),
        ("Rejected Bids", "", "", "line 1: the title"),
        ("Amount × 10³", "", "", "line 1: the title"),
        ("Bids, 1e6", "", "", "line 1: the title"),
    ] {
        let text = format!("{title}\namount;rate;{heading}\n100;4%\n300;5%;{cell}\n");
        let parse_sheet = |options| parse_bid_sheet(&text, AUCTION_ID, 1, options);
        let message = parse_sheet(SheetOptions::default()).expect_err(&text).to_string();
        assert!(message.starts_with(expected_start), "{message}");
        for options in [WITH_NOTES, SheetOptions { expect_total: Some(40_000), ..<_>::default() }] {
            assert_eq!(parse_sheet(options).expect(&text).rows.len(), 2);
        }
    }
}

#[test]
fn names_numbers_and_neutral_words_need_no_confirmation() {
    for (title, heading, cell) in [
        ("Thousand Oaks Pension", "Comment", "do not go above 4.25"),
        ("Acme Bank bids, 8 Jan 2030", "Remarks", "confirmed by phone"),
        ("Bids by M. Smith", "Client", "Bank of Oslo"),
        ("Auction 42;2030-01-08T11:30:00Z", "Trader", "j.smith@example.com"),
        ("4-week deposit auction", "Comment", "core"),
        ("Overnight repo auction 11/01/2027", "Client", "own book"),
        ("Term deposit tender, 28 days", "Step", "2"),
        ("Auction bid form", "Cumulative", "400"),
        ("Amounts in USD\nConfidential\nPrepared by: J. Smith\nTrader: Maria Lopez", "Type", ""),
        ("Goldman Sachs USD bids\nBNP Paribas (London)\nJPMorgan Chase Bank N.A.", "", ""),
        ("Cutoff 11:00 ET\nGebote vom 11.01.2027\nSociété Générale\n# Source: Vevira", "", ""),
        ("13-week bills (USD)", "Order ID", "TRD-0017"),
        ("# Exported: 2030-01-08", "Last updated", "9:41 AM"),
    ] {
        let text = format!("{title}\namount;rate;{heading}\n100;4%\n300;5%;{cell}\n");
        parse_bid_sheet(&text, AUCTION_ID, 1, <_>::default()).expect(&text);
    }
}

#[test]
fn unread_text_is_quoted_beside_the_count_and_the_total() {
    let get_warning =
        |text: &str| parse_bid_sheet(text, AUCTION_ID, 1, WITH_NOTES).unwrap().warning;
    assert_eq!(get_warning("amount,,rate\n100,,4%\n300,,5%\n"), None);
    for (text, expected_quote) in [
        ("Importi in migliaia\namount,rate\n100,4%\n300,5%", r#"the title "Importi in migliaia""#),
        ("amount,rate,単位：百万円\n100,4%\n300,5%", r#"the heading "単位：百万円""#),
        (
            "Acme\namount,rate,note\n100,4%\n300,5%,she changed her mind\x1b[2K",
            r#"the title "Acme", the column "note" ("she changed her mind\u{1b}[2K")"#,
        ),
    ] {
        let expected =
            format!("warning: using 2 rows with a total of 400.00, and ignoring {expected_quote}");
        assert_eq!(get_warning(text), Some(expected));
    }
    let long_title = format!("{}\n", "title ".repeat(100)).repeat(1000);
    assert!(get_warning(&format!("{long_title}amount,rate\n100,4%")).unwrap().len() < 12_000);
}

#[test]
fn two_currencies_are_refused_wherever_they_are_stated() {
    for text in [
        "Amount (EUR),rate\n$100,4%",
        "amount,rate,Currency\n$100,4%,€",
        "Amount ($),rate\n100 CHF,4%",
        "Amount (CAD),rate\nUS$100,4%",
        "Bids in EUR\nAmount (USD),rate\n100,4%",
        "Amount (EUR),rate,Code\n100,4%,USD",
    ] {
        assert!(assert_refusal(text, "line 2: ").ends_with("the ledger has one currency"));
    }
    assert_eq!(parse_contents("USD bids\nAmount (US$),rate,Ccy\n$100,4%,USD"), [(100, 40_000)]);
}

#[test]
fn a_mistyped_bid_or_a_section_above_the_header_is_refused() {
    for (rows, line) in [
        ("1,\"500,000\",4.1%", 1),
        ("Bids\n1,500000,4.1", 2),
        ("1,5m,4.1%", 1),
        ("1,,NC", 1),
        ("Noncompetitive\nbid_id,amount\n1,5000000", 3),
        ("Noncompetitive\nAmount\n5000000", 3),
    ] {
        let text = format!("{rows}\nbid_id,amount,rate\n2,100,4%\n");
        assert_refusal(&text, &format!("line {line}: the row is above the header"));
    }
}

#[test]
fn a_title_that_excludes_the_sheet_is_refused() {
    for title in ["CANCELLED", "Bids (draft)", "Status,Superseded", "DO NOT SEND", "Don’t use"] {
        assert_refusal(&format!("{title}\namount,rate\n100,4%\n"), "line 1: the title may exclude");
    }
}

#[test]
fn a_title_that_names_another_auction_is_refused() {
    let create_sheet = |label, id: AuctionId| format!("{label},{id}\namount,rate\n100,4%\n");
    assert_refusal(&create_sheet("Auction ID:", AuctionId([1; 32])), "line 1: the title names");
    assert_eq!(parse_contents(&create_sheet("Auction", AUCTION_ID)).len(), 1);
    assert_eq!(parse_contents(&create_sheet("Bidder", AuctionId([1; 32]))).len(), 1);
}

#[test]
fn titles_with_labelled_values_are_accepted() {
    for title in [
        "Offering,500000000",
        "Ref,2027001,Rev,0",
        "Minimum bid,\"100,000.00\",Rate tick,0.001%",
        "2030-01-08,11:30",
        "13-week bills",
        "Amount,500000000\nMinimum,1000000",
        "Auction 42,2030-01-08",
        "Auction 42,08.01.2030",
        "Overdraft desk,Rates do not include fees",
    ] {
        let text = format!("{title}\nbid_id,amount,rate\n2,100,4%\n");
        assert_eq!(parse_contents(&text), [(100, 40_000)]);
    }
}

#[test]
fn a_scale_is_refused_wherever_it_is_stated() {
    for scale in [
        "Amounts in US$ millions",
        "Bids (USD millions)",
        "Bids ($000s)",
        "in $MM",
        "in TEUR",
        "EURm",
        "€k",
        "USD '000",
        "Beträge in Mio. €",
        "en milliers",
        "x1000",
        "in 1 000",
        "Amounts (m)",
        "in cents",
        "Bids 08-Jan-27 (thousands)",
        "Auction 142 (000s)",
        "Plan Q1 - million",
        "in EUR 1000",
        "in $1 000",
        "USD Mns",
        "in $Ks",
        "in 1 million",
    ] {
        assert_refusal(&format!("{scale}\namount,rate\n100,4%\n"), "line 1: the title");
        assert_refusal(&format!("amount,rate,,{scale}\n100,4%\n"), "line 1: the heading");
        assert_refusal(&format!("amount,rate,note\n100,4%,{scale}\n"), "line 2: column");
    }
}

#[test]
fn a_column_that_may_exclude_a_row_is_refused() {
    for (heading, first, second) in [
        ("Include (Y/N)", "Y", "N"),
        ("Status", "live", "Cancelled 10:32"),
        ("Bid status", "ok", "awaiting sign-off"),
        ("Comment", "", "do NOT send this one"),
        ("Comment", "", "storniert"),
        ("Client agreed", "yes", "no"),
        ("Desk check", "x", ""),
        ("Freigabe", "erteilt", "offen"),
        ("Go", "1", "0"),
        ("Confirmed", "1.00", "0.00"),
        ("Confirmed", "-1", "0"),
        ("Status", "Approved", ""),
        ("Place order", "1", "0"),
        ("Trader", "Yes (JS)", "No"),
        ("Client OK", "agreed", "refused"),
        ("Deal type", "Lend", "Borrow"),
        ("Comment", "", "don’t send"),
        ("End date", "2030-02-05", "2030-04-09"),
        ("Borrow/Lend", "borrow", "lend"),
        ("Client side", "borrow", "lend"),
        ("Currency", "dollar", "euro"),
        ("Tranche", "4-week", "13-week"),
        ("Label", "1W", "3M"),
    ] {
        let message = assert_refusal(
            &format!("amount;rate;{heading}\n100;4%;{first}\n300;5%;{second}\n"),
            "line ",
        );
        assert!(message.contains(&format!("column {heading:?}")), "{message}");
    }
}

#[test]
fn descriptions_without_a_second_reading_are_accepted() {
    for (title, heading, first, second) in [
        ("MM desk bids, 3M tender of USD 500 million", "Trader", "MM", "K. Lee"),
        ("Offering of 500,000,000.00", "Client", "Acme", "Millennium"),
        ("Bids by M. Smith", "Comment", "\"two\nlines\"", "client wants 5 million in all"),
        ("Minimum bid USD 1 million", "Allotted", "0", "0"),
        ("USD MM desk", "Trader", "Don Smith", "Ann Lee"),
        ("sep=;", "Client", "Mu\u{308}ller AG", "Bank of Oslo"),
        ("Acme Bank bids, 8 Jan 2030", "Remarks", "checked", "confirmed by phone"),
        ("", "Country", "NO", "NO"),
        ("Thousand Oaks Pension", "Client", "Million Air Ltd", "Acme"),
        ("", "Comment", "hold to maturity", "do not go above 5.25"),
        ("", "Tranche", "4-week", "4 Week"),
        ("", "State", "NY", "NY"),
        ("", "Valid until", "11:00", "11:00"),
        ("", "Tenor", "28-day", "28 Day"),
        ("", "Last updated", "9:41 AM", "1:02 PM"),
        ("", "Interest", "12.50", "40"),
        ("", "Region code", "X", "Y"),
        ("", "Colour", "blue", "blue"),
        ("", "Business unit", "Treasury", "Repo"),
    ] {
        let text = format!("{title}\namount;rate;{heading}\n100;4%;{first}\n300;5%;{second}\n");
        assert_eq!(parse_contents(&text), [(100, 40_000), (300, 50_000)]);
    }
}

#[test]
fn sum_at_any_rate_needs_has_no_total() {
    for text in [
        "amount,rate\n100,4.125%\n100,4.2%\n200,8.33%\n",
        "amount,rate\n100,4.2%\n100,NC\n200,2.1%\n",
        "amount,rate\n100,4.1%\n300,4.2%\n400,0%\n",
        "amount,rate\n100,4.1%\n300,4.2%\n400,NC\n",
        "bid_id,amount,rate\n1,100,4.1%\n2,100,4.3%\n3,200,4.2%\n",
        "amount,rate\n100,4.1%\n100,4.3%\n200,4.3%\n",
        "amount,rate\n100,4.1%\n100,4.3%\n200,4.1%\n",
        "amount,rate\n100,4.1%\n100,NC\n200,NC\n",
    ] {
        let message =
            assert_refusal(text, "line 4: the row appears to be the total of lines 2 to 3");
        assert!(message.ends_with("--no-total-row"), "{message}");
        assert_eq!(parse_bid_sheet(text, AUCTION_ID, 1, WITHOUT_TOTAL).unwrap().rows.len(), 3);
    }
}

#[test]
fn bids_that_resemble_a_total_are_accepted() {
    for text in [
        "amount,rate\n100,4.1%\n100,4.2%\n100,4.3%\n",
        "amount,rate\n100,4.1%\n100,4.2%\n200,4.3%\n",
        "amount,rate\n300,4.2%\n200,4.25%\n100,4.3%\n",
        "amount,rate\n100,4.1%\n100,4.2%\n\n300,4.15%\n",
        "amount,rate,note\n100,4.1%\n200,4.2%\n400,4.3%,total return fund\n",
    ] {
        assert_eq!(parse_contents(text).len(), 3);
    }
}

#[test]
fn columns_that_change_the_meaning_of_a_row_are_refused() {
    for (heading, [first, second], expected_start) in [
        ("auction", [&*AUCTION_ID.to_string(), "1W"], "line 3: auction \"1W\" is not the id"),
        ("auction", [&*AUCTION_ID.to_string(), &"cd".repeat(32)], "line 3: auction \"cdcd"),
        ("action", ["new", "cancel"], "line 3: action \"cancel\" is neither"),
        ("action", ["new", "-"], "line 3: action \"-\" is neither"),
        ("Status", ["", "Cancelled"], "line 3: column \"Status\" has \"Cancelled\""),
        ("Withdraw?", ["", "x"], "line 3: column \"Withdraw?\" has \"x\""),
        ("Include", ["yes", "no"], "line 2: column \"Include\""),
        ("Unit", ["millions", ""], "line 2: column \"Unit\""),
        ("Side", ["lend", "borrow"], "line 3: column \"Side\" has \"borrow\", but line 2 differs"),
        ("Auction name", ["ON", "1W"], "line 3: column \"Auction name\""),
        ("ID", ["7", "8"], "column \"ID\" is unknown"),
        ("verison", ["2", "2"], "column \"verison\" is unknown"),
    ] {
        let text = format!("amount,rate,{heading}\n100,4%,{first}\n200,5%,{second}\n");
        assert_refusal(&text, expected_start);
    }
    for header in
        ["Amount (millions),Rate", "Amount (%),Rate", "Amount (¢),Rate", "Amount,Rate (‰)"]
    {
        assert_refusal(&format!("{header}\n100,4%\n"), "line 1: the header");
    }
    assert_refusal("Amounts in EUR millions\nAmount,Rate\n100,4%\n", "line 1: the title");
}

#[test]
fn numbers_split_by_an_unquoted_comma_are_refused() {
    for (text, expected_heading) in [
        ("bid_id,Amount,Rate (%),Comment\n1,150000,4,25\n", "Rate (%)"),
        ("Amount,Rate,Comment\n150000,4,25%\n", "Rate"),
        ("Amount,Rate (bp),Desk,Comment\n150000,421,5,A\n", "Rate (bp)"),
        ("Amount,Rate (%),bid_id,Comment\n150000,4,25,1\n", "Rate (%)"),
        ("Amount,Rate (%),Comment\n100,500,4.25\n", "Amount"),
        ("Amount,Rate (%),Desk,Comment\n100,500,4,25\n", "Amount"),
        ("Rate,Amount,Comment\n4%,$100,500.00\n", "Amount"),
        ("Rate,Amount,Desk,Comment\n4%,100,500,000\n", "Amount"),
    ] {
        let message = assert_refusal(text, "line 2: an unquoted comma may have split");
        assert!(message.contains(&format!("in column {expected_heading:?}")), "{message}");
    }
    for text in [
        "Amount,Rate (bp),Comment\n100,400,urgent\n",
        "Amount,Rate (%),Desk\n100,4.0,25\n",
        "Amount,Rate (%),Comment\n100,4,2nd tranche\n",
        "Amount,Rate (%),bid_id\n100,4,25\n",
        "Amount;Rate (%);Desk\n100;4;25\n",
    ] {
        assert_eq!(parse_contents(text), [(100, 40_000)], "{text:?}");
    }
}

#[test]
fn an_ambiguous_amount_needs_consistent_evidence_in_its_column() {
    let create_sheet = |others| format!("amount;rate\n150,000;4%\n{others}");
    assert_eq!(parse_contents(&create_sheet("200.50;4%"))[0], (150_000, 40_000));
    for others in ["200;4%", "200,50;4%", "1,500,000;4%\n200,50;4%"] {
        assert_refusal(&create_sheet(others), "line 2: \"150,000\" is ambiguous");
    }
}
