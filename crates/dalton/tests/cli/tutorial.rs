//! Runs the commands of docs/tutorial.md.

use crate::support::*;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const PRELUDE: &str = r#"
set -Eeuo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
dalton() { "$DALTON_PROGRAM" "$@"; }
check_command() {
    local output status=0
    output=$(eval "$1" 2>&1) || status=$?
    [[ $status == "${2:-0}" && $output == *"$3"* ]] ||
        { echo "$1 exited with $status, expected ${2:-0} and $3 in: $output" >&2; exit 1; }
}
"#;

fn convert_line(line: &str) -> String {
    let split_line = || {
        let (command, comment) = line.split_once(" # ")?;
        let (status, text) = comment.split_once("=> ")?;
        shlex::try_join(["check_command", command, status.trim(), text]).ok()
    };
    split_line().unwrap_or(line.to_owned()) + "\n"
}

#[test]
fn an_exchange_runs_its_day() {
    let workspace = Workspace::new();
    let blocks = TUTORIAL.split("```").filter_map(|part| part.strip_prefix("sh\n"));
    let script = String::from_iter(blocks.flat_map(str::lines).map(convert_line));
    let mut shell = workspace.create_command("bash");
    shell.env("DALTON_PROGRAM", PROGRAM).args(["-c", &format!("{PRELUDE}{script}")]);
    let output = shell.output().unwrap();
    let log = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&log));

    let mut statement = csv::Reader::from_path(workspace.get_path("statement.csv")).unwrap();
    let parse_cents = |text: &str| text.replace('.', "").parse::<i64>().unwrap();
    let (mut balance_cents, mut amounts_cents) = (0, Vec::new());
    for row in statement.deserialize::<std::collections::HashMap<String, String>>() {
        let row = row.unwrap();
        if !row["amount"].is_empty() {
            amounts_cents.push(parse_cents(&row["amount"]));
            balance_cents = amounts_cents.iter().sum();
        }
        assert_eq!(parse_cents(&row["balance"]), balance_cents, "{row:?}");
    }
    assert!(amounts_cents.contains(&9_900_000_000) && amounts_cents.contains(&-900_000_000));
    let account: serde_json::Value =
        serde_json::from_str(&workspace.read_file("account.json")).unwrap();
    assert_eq!(account["balance_cents"], balance_cents);
    // 99,000,000.00 earn 2.55 in 20 s at 4%.
    assert!((1..=255).contains(&balance_cents), "balance_cents={balance_cents}");
}
