//! The scenario format, and the workload and fault schedule that follow from it.

use std::sync::Arc;

use dalton_simulator::faults::{FaultEvent, FaultSchedule};
use dalton_simulator::history::{Purpose, ReferenceTime};
use dalton_simulator::plan::Plan;
use dalton_simulator::report::AttackFigures;
use dalton_simulator::scenario::{Scenario, ScenarioError};
use dalton_simulator::workload::{Accounts, Request, TransactionFactory, Workload};
use dalton_types::{AuctionId, ChainId, Operation, PrivateKey, ValidatorIndex};

const ORIGIN: ReferenceTime = ReferenceTime(1_500_000_000_000_000_000);

fn create_plan(text: &str) -> Result<Arc<Plan>, ScenarioError> {
    Plan::new(Scenario::parse(text)?).map(Arc::new)
}

fn create_factory(plan: &Arc<Plan>) -> TransactionFactory<PrivateKey> {
    let accounts = Accounts::derive(plan, PrivateKey::from_seed);
    TransactionFactory::new(plan.clone(), ORIGIN, ChainId::ZERO, accounts)
}

#[test]
fn every_shipped_scenario_is_valid_and_expects_its_subject() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
    let entries = ["", "/machines"]
        .iter()
        .flat_map(|name| std::fs::read_dir(format!("{directory}{name}")).unwrap());
    let paths: Vec<_> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    assert!(!paths.is_empty());
    for path in paths {
        let plan = create_plan(&std::fs::read_to_string(&path).unwrap());
        let scenario = &plan.unwrap_or_else(|error| panic!("{}: {error}", path.display())).scenario;
        let is_required =
            |name: &str| scenario.expect.get(name).is_some_and(|it| it.min > Some(0.0));
        // The text of a chaos scenario has no [[byzantine]] table, because a seed may draw none.
        let source = Scenario::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        let attacks = serde_json::to_value(AttackFigures::default()).unwrap();
        let requirements = [
            (true, scenario.expect.keys().any(|name| is_required(name))),
            (!source.faults.is_empty(), is_required("injected_fault_count")),
            (
                !source.byzantine.is_empty(),
                attacks.as_object().unwrap().keys().any(|name| is_required(name))
                    || is_required("silent_validator_count"),
            ),
        ];
        for (index, (applies, is_met)) in requirements.into_iter().enumerate() {
            assert!(!applies || is_met, "[expect] in {} lacks minimum {index}", path.display());
        }
    }
}

/// Later readings end the attacker's view, so one run cannot both use them and attack every cutoff.
#[test]
fn every_cutoff_attack_without_later_readings_has_a_variant_with_them() {
    let entries =
        ["../../scenarios", "../../scenarios/tests/small"].map(|it| std::fs::read_dir(it).unwrap());
    let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.is_file()) {
        let text = std::fs::read_to_string(&path).unwrap();
        if !text.contains("use_later_readings = false") {
            continue;
        }
        let variant_path = format!("{}-later-readings.toml", path.with_extension("").display());
        let variant_text = std::fs::read_to_string(&variant_path).expect(&variant_path);
        let variant = Scenario::parse(&variant_text).unwrap();
        let original = Scenario::parse(&text.replace("use_later_readings = false", "")).unwrap();
        assert!(original.expect["attacked_cutoff_count"].min > Some(1.0), "{}", path.display());
        assert!(variant.expect["attacked_cutoff_count"].min > Some(0.0), "{variant_path}");
        for (name, bounds) in &original.expect {
            let [max, variant_max] =
                [bounds, &variant.expect[name]].map(|it| it.max.unwrap_or(f64::MAX));
            assert!(variant_max <= max, "{variant_path} has a higher maximum of {name}");
        }
        let remove_expectations = |scenario| Scenario {
            expect: Default::default(),
            expected_failures: Default::default(),
            failure_bounds: Default::default(),
            intermittent_failures: Default::default(),
            resized: Default::default(),
            short_blocks: Default::default(),
            ..scenario
        };
        assert_eq!(remove_expectations(variant), remove_expectations(original), "{variant_path}");
    }
}

#[test]
fn every_test_scenario_is_valid_with_64_validators() {
    for path in
        std::fs::read_dir("../../scenarios/tests/small").unwrap().map(|entry| entry.unwrap().path())
    {
        let scenario = Scenario::parse_resized(&std::fs::read_to_string(&path).unwrap(), 64);
        let validator_count = scenario.and_then(Plan::new).map(|plan| plan.validators.len());
        assert!(matches!(validator_count, Ok(64)), "{}: {validator_count:?}", path.display());
    }
}

#[test]
fn invalid_scenario_gets_an_error_that_names_the_cause() {
    for (text, expected) in [
        ("duration = 3", "unknown field `duration`"),
        ("duration_s = nan", "duration_s is NaN"),
        ("[validators]\ncount = 129", "validators.count is 129; it must be from 1 to 128"),
        ("[validators]\nregions = ['mars']", "region \"mars\" is not one of"),
        ("[network]\ntopology = 'world'", "topology is \"world\""),
        ("[network.topology]\nregions = ['a']\nround_trip_ms = [[1, 2]]", "1 rows of 1 values"),
        ("[network]\nmtu_bytes = 576", "network.mtu_bytes is 576; it must be from 1280"),
        ("[network]\nloss_percent = 51", "network.loss_percent is 51"),
        ("[network]\nuplink_mbit_per_s = { mars = 10 }", "region \"mars\" is not one of"),
        ("[validators]\nbandwidth_mbit_per_s = 0", "validators.bandwidth_mbit_per_s is 0"),
        ("[[clocks]]\noffset_ms = [1, 2, 3]", "a number or a range"),
        ("[[clocks]]\nvalidators = 'leader'", "only a fault can select"),
        ("[[clocks]]\nvalidators = 'most'", "a list of indexes"),
        ("[[load.mix]]\nkind = 'transfer'\nsize_bytes = 100", "size_bytes is 100"),
        ("[[load.mix]]\nkind = 'bid'", "requires an [[auctions]] table"),
        ("[[faults]]\nat_s = 1\nkind = 'heal'\nwhen = 2", "unknown field `when`"),
        ("[[faults]]\nat_s = 1\nkind = 'kill'\nvalidators = [4]", "validators 0 to 3"),
        ("[[faults]]\nat_s = 1\nkind = 'pause'\nvalidators = [0]", "requires duration_s"),
        ("[[faults]]\nat_s = 11\nkind = 'heal'", "faults.at_s is 11; it must be from -2 to 10"),
        ("[load]\nentry_weights = [0, 1]\nconnection_count = 1", "a validator that has a client"),
        ("[[sealed_auctions]]\nleads_ms = [4000]", "sealed_auctions.leads_ms is 4000"),
        ("[[sealed_auctions]]\nlast_second_percent = 101", "last_second_percent is 101"),
        ("[[sealed_auctions]]\ngateway_percent = -1", "gateway_percent is -1"),
        ("[[byzantine]]\nvalidators = [0]\nbehaviour = 'twins'\nend_s = 1", "takes no start_s"),
        (
            "[[byzantine]]\nvalidators = [0]\nbehaviour = 'silent_leader'\nstart_s = 2\nend_s = 1",
            "byzantine.end_s is 1",
        ),
        ("[expect]\nlatency = { max = 1 }", "expect.latency is not a report field"),
    ] {
        let message = create_plan(text).unwrap_err().to_string();
        assert!(message.contains(expected), "{text:?} gave {message:?}");
    }
}

#[test]
fn clock_range_is_spread_evenly_over_the_selected_validators() {
    let text = "[[clocks]]\noffset_ms = 7\n\
                [[clocks]]\nvalidators = { range = [1, 3] }\noffset_ms = [-20, 20]";
    let plan = create_plan(text).unwrap();
    let mut offsets_ms: Vec<_> = plan.validators.iter().map(|v| v.clock.offset_ms).collect();
    offsets_ms[1..].sort_by(f64::total_cmp);
    assert_eq!(offsets_ms, [7.0, -20.0, 0.0, 20.0]);
}

#[test]
fn repeated_leader_kill_restarts_the_validator_that_it_killed() {
    let text = "[[faults]]\nat_s = 1\nkind = 'kill'\nvalidators = 'leader'\n\
                every_s = 5\nduration_s = 2";
    let mut schedule = FaultSchedule::new(create_plan(text).unwrap(), ORIGIN);
    let events: Vec<_> = (0..)
        .map_while(|leader| {
            let time_ms = schedule.get_next_time()?.get_ms_since(ORIGIN);
            Some((time_ms, schedule.pop_event(ValidatorIndex(leader))?))
        })
        .collect();
    let [first, second] = [0, 2].map(|index| ValidatorIndex(index).into());
    let expected = [
        (1000.0, FaultEvent::Kill(first)),
        (3000.0, FaultEvent::Restart(first)),
        (6000.0, FaultEvent::Kill(second)),
        (8000.0, FaultEvent::Restart(second)),
    ];
    assert_eq!(events, expected);
}

#[test]
fn one_way_partition_blocks_only_its_direction() {
    let text = "[network]\ntopology = 'reference'\n[[faults]]\nat_s = 1\nkind = 'partition'\n\
                validators = { region = 'us-west' }\ndirection = 'inbound'";
    let mut schedule = FaultSchedule::new(create_plan(text).unwrap(), ORIGIN);
    schedule.pop_event(ValidatorIndex(0));
    let is_blocked = |(sender, recipient)| {
        schedule.get_state().is_link_blocked(ValidatorIndex(sender), ValidatorIndex(recipient))
    };
    assert_eq!([(0, 1), (1, 0), (0, 2)].map(is_blocked), [true, false, false]);
}

#[test]
fn workload_follows_its_rate_segments_and_its_seed() {
    let text = "warm_up_s = 1\n[load]\ntx_per_s = 1000\n\
                segments = [{ at_s = 2, tx_per_s = 0 }, { at_s = 5, tx_per_s = 4000 }]";
    let list_requests =
        |text: &str| Workload::new(create_plan(text).unwrap(), ORIGIN).collect::<Vec<_>>();
    let requests = list_requests(text);
    assert!(requests.is_sorted_by_key(|request| request.send_at));
    let count_requests = |start_s, end_s| {
        let period = ORIGIN.add_seconds(start_s)..ORIGIN.add_seconds(end_s);
        requests.iter().filter(|request| period.contains(&request.send_at)).count()
    };
    assert!((2800..3200).contains(&count_requests(-1.0, 2.0)));
    assert_eq!(count_requests(2.0, 5.0) + count_requests(10.0, 99.0), 0);
    assert!((19_400..20_600).contains(&count_requests(5.0, 10.0)));
    assert_eq!(requests, list_requests(text));
    assert_ne!(requests, list_requests(&format!("seed = 2\n{text}")));
}

#[test]
fn transactions_have_the_exact_size_and_zipf_senders() {
    let plan = create_plan("[load]\ntx_per_s = 400\naccount_count = 100").unwrap();
    let factory = create_factory(&plan);
    let hottest = Accounts::derive(&plan, PrivateKey::from_seed).list_genesis_accounts().remove(0);
    let transactions: Vec<_> =
        Workload::new(plan, ORIGIN).map(|request| factory.create_transaction(&request)).collect();
    assert!(transactions.iter().all(|transaction| dalton_types::encode(transaction).len() == 250));
    let senders = transactions.iter().map(|transaction| transaction.get_body().sender);
    let share = senders.filter(|&key| key == hottest.public_key).count() as f64 / 4800.0;
    // The 100th harmonic number is 5.19.
    assert!((share - 1.0 / 5.19).abs() < 0.025, "the hottest account's share is {share}");
}

#[test]
fn every_region_probes_the_announced_auction_at_every_lead() {
    let text = "[validators]\ncount = 7\n[network]\ntopology = 'reference'\n[load]\ntx_per_s = 0\n\
                [[auctions]]\ncutoff_s = 5\nleads_ms = [250, -100]";
    let plan = create_plan(text).unwrap();
    let factory = create_factory(&plan);
    let requests: Vec<Request> = Workload::new(plan.clone(), ORIGIN).collect();
    let announced = AuctionId::from(factory.create_transaction(&requests[0]).get_id());
    assert_eq!(requests.len(), 1 + 2 * 6);
    for (index, request) in requests[1..].iter().enumerate() {
        let lead_ms = [250, -100][index / 6];
        assert_eq!(request.purpose, Purpose::ProbeBid { auction: 0, lead_ms });
        assert_eq!(request.send_at, ORIGIN.add_ms(f64::from(5000 - lead_ms)));
        assert_eq!(plan.get_region(plan.client_entries[usize::from(request.client)]), index % 6);
        let operation = factory.create_transaction(request).get_body().operation.clone();
        assert!(matches!(operation, Operation::Bid { auction_id, .. } if auction_id == announced));
    }
}

#[test]
fn requests_have_distinct_send_times_at_a_high_rate() {
    let plan =
        create_plan("warm_up_s = 0\nduration_s = 0.2\n[load]\ntx_per_s = 1_000_000").unwrap();
    let requests: Vec<_> = Workload::new(plan, ORIGIN).collect();
    assert!(requests.len() > 100_000);
    assert!(requests.is_sorted_by(|earlier, later| earlier.send_at < later.send_at));
}

#[test]
fn entry_weights_divide_the_load_among_validators_whatever_their_client_counts() {
    let text = "[load]\ntx_per_s = 2000\nconnection_count = 5\nentry_weights = [1, 6, 0]";
    let (plan, mut request_counts) = (create_plan(text).unwrap(), [0_u32; 4]);
    for request in Workload::new(plan.clone(), ORIGIN) {
        request_counts[plan.client_entries[usize::from(request.client)].to_usize()] += 1;
    }
    assert_eq!(request_counts.map(|count| (count + 500) / 1000), [3, 18, 0, 3]);
}

#[test]
fn last_second_percent_sends_or_amends_that_share_of_the_book_by_the_safe_lead() {
    let text = "[network]\ntopology = 'reference'\n[load]\ntx_per_s = 0\n[[sealed_auctions]]\n\
                bidder_count = 50\nlast_second_percent = 30\n[validators]\ncount = 6";
    let requests: Vec<_> = Workload::new(create_plan(text).unwrap(), ORIGIN).collect();
    let count_bids = |expected_version, period: std::ops::Range<f64>| {
        let is_counted = |request: &&Request| {
            matches!(request.purpose, Purpose::SealedBid { version, .. } if version == expected_version)
                && period.contains(&request.send_at.get_ms_since(ORIGIN))
        };
        requests.iter().filter(is_counted).count()
    };
    assert_eq!(requests.len(), 1 + 115);
    assert_eq!(count_bids(1, 6400.0..8600.0), 85);
    assert_eq!([1, 2].map(|version| count_bids(version, 9000.0..9750.0)), [15, 15]);
}

#[test]
fn gateway_percent_sends_that_share_of_the_book_through_one_client_per_region() {
    let text = "[network]\ntopology = 'reference'\n[load]\ntx_per_s = 0\n[[sealed_auctions]]\n\
                bidder_count = 600\nbids_per_bidder = 20\ngateway_percent = 50\n\
                [validators]\ncount = 12";
    let plan = create_plan(text).unwrap();
    let gateways: Vec<_> = plan.iter_probe_clients().collect();
    let mut request_counts = [0_u32; 12];
    Workload::new(plan, ORIGIN)
        .for_each(|request| request_counts[usize::from(request.client)] += 1);
    for (client, count) in (0..).zip(request_counts) {
        let expected = if gateways.contains(&client) { 1500 } else { 500 };
        assert!(count.abs_diff(expected) < 120, "request_counts are {request_counts:?}");
    }
}
