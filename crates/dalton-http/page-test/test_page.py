"""The web page in Chromium, served by a running testnet with private reads."""

import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

TARGET_DIRECTORY = Path(__file__).resolve().parents[3] / "target"
SCREENSHOT_DIRECTORY = TARGET_DIRECTORY / "page-test" / "screenshots"
TIMEOUT_S = 120
STALE_CLASS = re.compile("stale")
TOPOLOGY = "region,london,<b>tokyo</b>\nlondon,1,20\n<b>tokyo</b>,20,1\n"
MEMO = '<img src=x onerror="document.title=1"><script>alert(1)</script> Zürich &amp; 東京'
BID_SHEETS = {
    "alice": "amount,rate\n2000,4.10%\n3000,4.15%\n2500,4.30%\n",
    "bob": "amount,rate\n1500,4.12%\n4000,4.20%\n3000,4.25%\n",
}


@dataclass
class Cluster:
    directory: Path
    url: str = ""
    read_access: str = "private"

    def run_command(self, command: str, *arguments: str) -> Any:
        process = subprocess.run(
            [str(TARGET_DIRECTORY / "debug" / "dalton"), *command.split(), *arguments, "--json"],
            cwd=self.directory,
            env={"DALTON_GENESIS": "testnet/genesis.json", "DALTON_READ_ACCESS": self.read_access},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert process.returncode == 0, process.stdout + process.stderr
        return json.loads(process.stdout)

    def create_auction(self, cutoff: str) -> str:
        terms = "--offering 10000 --no-reserve-rate --direction borrow --maturity +48h"
        command = f"auction create --key testnet/operator.key {terms} --cutoff {cutoff}"
        return str(self.run_command(command)["auction_id"])

    def create_token(self, name: str) -> str:
        return str(self.run_command(f"token --key testnet/{name}.key --validator 0")["token"])

    def get_process_id(self, index: int) -> int:
        return int(next(self.directory.glob(f"testnet/validator-{index}/*pid")).read_text())


@contextmanager
def start_cluster(directory: Path, options: str, read_access: str = "private") -> Iterator[Cluster]:
    cluster = Cluster(directory, read_access=read_access)
    try:
        cluster.url = cluster.run_command(f"testnet start {options}")["validators"][0]["http_url"]
        yield cluster
    finally:
        cluster.run_command("testnet stop")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    (directory / "topology.csv").write_text(TOPOLOGY)
    options = "--topology topology.csv --clock-offset-ms 0,4,-3,300"
    with start_cluster(directory, options) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    path = shutil.which("chromium")
    assert path, "chromium is not on PATH"
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def page(browser: Browser, cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Page]:
    """Fails the test on an exception, a policy violation or a request to another origin."""
    page = browser.new_page(viewport={"width": 1360, "height": 900})
    problems: list[str] = []
    urls: list[str] = []
    page.on("pageerror", lambda error: problems.append(str(error)))
    page.on("console", lambda message: problems.append(message.text))
    page.on("request", lambda sent: urls.append(sent.url))
    page.goto(cluster.url)
    yield page
    page.screenshot(path=SCREENSHOT_DIRECTORY / f"{request.node.name}.png", full_page=True)
    page.close()
    # The page handles a failed request, but Chromium logs it.
    assert [text for text in problems if "Failed to load resource" not in text] == []
    assert [url for url in urls if not url.startswith(cluster.url)] == []


def look_up_transaction(page: Page, transaction_id: str) -> None:
    page.get_by_label("Transaction id").fill(transaction_id)
    page.get_by_role("button", name="Look up").click()


def test_blocks_plot_each_signed_timestamp(page: Page, cluster: Cluster) -> None:
    expect(page.locator("#blocks tr")).to_have_count(15)
    page.get_by_role("button", name="Pause").click()
    row = page.locator("#blocks tr").first
    height = row.locator("a").inner_text()
    block = page.request.get(f"{cluster.url}/v1/blocks/{height.replace(',', '')}").json()
    votes = block["time_votes"]["votes"]
    expect(row.locator("circle")).to_have_count(len(votes))
    page.get_by_role("button", name="Resume").click()
    expect(row.locator("a")).not_to_have_text(height)

    # Honest timestamps are nearly equal, so those of a liar are simulated.
    median_ms = int(block["block"]["header"]["time_ms"])
    del votes[3:]
    for vote, timestamp_ms in zip(votes, [median_ms - 10, median_ms, 2**64 - 1], strict=True):
        vote["reading"]["timestamp_ms"] = str(timestamp_ms)
    body = f"event: block\ndata: {json.dumps(block)}\n\n"
    page.route(
        "**/v1/stream*", lambda route: route.fulfill(body=body, content_type="text/event-stream")
    )
    page.reload()
    expect(row.locator("circle")).to_have_count(3)
    tick = page.locator("#block-axis text", has_text=re.compile("^-10$")).get_attribute("x")
    assert [dot.get_attribute("cx") for dot in row.locator("circle").all()] == [tick, "50%", "100%"]


def test_clocks_and_penalties_are_grouped_by_region(page: Page) -> None:
    regions = page.locator("#validators tbody")
    expect(regions.locator("th")).to_have_text([re.compile("^london"), re.compile("^<b>tokyo</b>")])
    expect(regions.last).to_contain_text(re.compile(r"Source clock \+(29|30)\d\.\d ms"))

    def add_penalty(route: Route) -> None:
        answer = route.fetch().json()
        offence = {"kind": "clock_skew", "witnesses": []}
        penalty = {"height": "7", "end_ms": "9", "deduction_cents": "12345", "offence": offence}
        answer["validators"][3]["standing"] = {
            "state": "penalized",
            "bond_cents": "18446744073709551615",
            "penalty_count": "1",
            "last_penalty": penalty,
        }
        route.fulfill(json=answer)

    # An honest validator is never penalized, so this one answer is altered.
    page.route("**/v1/validators", add_penalty)
    expect(regions.last.locator("th")).to_contain_text("2 validators, 1 penalty")
    expect(regions.last.locator(".penalty")).to_have_text(
        "Clock skew at height 7: 123.45 deducted, bond now 184,467,440,737,095,516.15"
    )
    page.unroute_all(behavior="wait")


def test_lookup_shows_a_memo_as_text(page: Page, cluster: Cluster) -> None:
    enter_token(page, cluster, "bob")
    look_up_transaction(page, "<b>abc</b>")
    expect(page.locator("#lookup")).to_contain_text("80 hexadecimal digits")
    for expiry, status in [("f" * 16, "Not found yet"), ("0" * 16, "Not found")]:
        look_up_transaction(page, expiry + "a" * 64)
        expect(page.locator("#lookup h2")).to_have_text(status)
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1234.50 --memo"
    transfer = cluster.run_command(command, MEMO)
    page.wait_for_function(
        "h => Number(document.querySelector('#blocks a')?.text.replaceAll(',', '')) >= h",
        arg=transfer["height"],
    )
    look_up_transaction(page, f" {transfer['transaction_id']} ")
    expect(page.locator("#lookup h2")).to_have_text("Committed")
    expect(page.locator("#lookup")).to_contain_text("1,234.50")
    assert page.locator("#lookup dt:text-is('Memo') + dd").text_content() == MEMO
    assert page.locator("#lookup img, #lookup script").count() == 0


def test_mistyped_id_does_not_read_as_a_failed_payment(page: Page, cluster: Cluster) -> None:
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    transaction_id = cluster.run_command(command)["transaction_id"]
    enter_token(page, cluster, "bob")
    # The first nonzero digit is the most significant one of the expiry.
    look_up_transaction(page, re.sub("[1-9a-f]", "0", transaction_id, count=1))
    expect(page.locator("#lookup h2")).to_have_text("Not found")
    expect(page.locator("#lookup")).to_contain_text("a mistyped id gives the same answer")
    expect(page.locator("#lookup")).not_to_contain_text("expired", ignore_case=True)


def test_policy_forbids_html_from_strings(browser: Browser, cluster: Cluster) -> None:
    page = browser.new_page()
    page.goto(cluster.url)
    script = (
        "() => { try { document.body.innerHTML = '<b>'; } catch (error) { return error.name } }"
    )
    assert page.evaluate(script) == "TypeError"
    page.close()


def test_auction_shows_its_cutoff_and_then_its_demand(page: Page, cluster: Cluster) -> None:
    enter_token(page, cluster, "operator")
    cluster.create_auction("+1h")
    expect(page.locator("#countdown")).to_have_text(re.compile(r"^00:5\d:\d\d$"))
    expect(page.locator("#auction")).to_contain_text("Bids are sealed")
    auction_id = cluster.create_auction("+10s")
    for name, sheet in BID_SHEETS.items():
        (cluster.directory / "bids.csv").write_text(sheet)
        options = f"--key testnet/{name}.key --auction {auction_id} --sheet bids.csv"
        cluster.run_command(f"auction bid {options}")
    page.locator("#auction-list button", has_text="Settled").click()
    expect(page.locator(".demand .level")).to_have_count(6)
    status = cluster.run_command(f"auction show {auction_id}")["auction"]["summary"]["close_status"]
    expect(page.locator("#auction")).to_contain_text(f"Cutoff close{status.capitalize()}")
    expect(page.locator(".demand")).to_contain_text("Stop-out 4.20%")
    expect(page.locator(".demand .level").nth(3)).to_have_text(
        "4.20%: 4,000.00 bid, 3,500.00 awarded"
    )

    # The answers behind the page verify as certificate files.
    bidder = json.loads((cluster.directory / "testnet/bob.key").read_text())["public_key"]
    headers = {"Dalton-Token": cluster.create_token("bob")}
    for path in ["result", f"settlements/{bidder}"]:
        answer = page.request.get(f"{cluster.url}/v1/auctions/{auction_id}/{path}", headers=headers)
        (cluster.directory / "answer.json").write_bytes(answer.body())
        assert cluster.run_command("verify answer.json")["is_valid"]
    loans = page.request.get(f"{cluster.url}/v1/accounts/{bidder}/loans", headers=headers).json()
    loans = loans["statement"]["state"]["answer"]["loans"]
    assert sum(int(loan["principal_cents"]) for loan in loans) == 500_000

    loan_id, principal_cents = loans[0]["id"], int(loans[0]["principal_cents"])
    look_up_transaction(page, loan_id)
    expect(page.locator("#lookup h2")).to_have_text("Loan")
    cluster.run_command(f"loan repay {loan_id} --key testnet/operator.key --amount 100")
    expect(page.locator("#lookup dt:text-is('Owed') + dd")).to_have_text(
        f"{principal_cents // 100 - 100:,}.00"
    )
    look_up_transaction(page, f"{auction_id}-99")
    expect(page.locator("#lookup")).to_contain_text("or does not exist")
    command = "token --key testnet/validator-0/key.json --validator 0"
    page.get_by_label("Read token").fill(cluster.run_command(command)["token"])
    expect(page.locator("#lookup")).to_contain_text("no loan with this id")


def test_page_fits_a_phone_and_reports_an_unreachable_node(page: Page) -> None:
    page.set_viewport_size({"width": 390, "height": 800})
    page.emulate_media(color_scheme="dark")
    expect(page.locator("#connection")).to_have_text("Live")
    page.context.set_offline(True)
    expect(page.locator("#connection")).to_have_text("Node unreachable")
    page.context.set_offline(False)
    expect(page.locator("#connection")).to_have_text("Live")
    expect(page.locator("#blocks tr")).to_have_count(15)
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def hold_requests(page: Page, pattern: str) -> None:
    page.route(pattern, lambda route: None)


def test_lookup_never_shows_another_result(page: Page, cluster: Cluster) -> None:
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    path = f"/v1/transactions/{cluster.run_command(command)['transaction_id']}"
    url, headers = cluster.url + path, {"Dalton-Token": cluster.create_token("bob")}
    while (answer := page.request.get(url, headers=headers).json()).get("status") != "committed":
        page.wait_for_timeout(100)
    answer["transaction"]["body"]["operation"] = {"kind": "repay_loan", "principal_cents": None}
    page.route(f"**{path}", lambda route: route.fulfill(json=answer))
    look_up_transaction(page, path[-80:])
    expect(page.locator("#lookup")).to_contain_text("PrincipalAll")
    hold_requests(page, "**/v1/transactions/*")
    look_up_transaction(page, "f" * 80)
    expect(page.get_by_label("Looking up")).to_be_visible()
    expect(page.locator("#lookup")).to_have_text("")


def test_selected_auction_stays_when_it_leaves_the_list(page: Page, cluster: Cluster) -> None:
    auction_id = cluster.create_auction("+3h --open +2h")
    page.locator("#auction-list button", has_text="Not open yet").click()
    expect(page.locator("#auction")).to_contain_text("Bids, withdrawn ones included")
    answer = page.request.get(f"{cluster.url}/v1/auctions").json()
    auctions = answer["statement"]["state"]["answer"]["sealed_auctions"]
    summary = auctions[0]["summary"]
    auctions[:] = [auctions[0] | {"summary": summary | {"id": f"{i:064x}"}} for i in range(63)]
    page.route("**/v1/auctions", lambda route: route.fulfill(json=answer))
    expect(page.locator("#auction-list button")).to_have_count(63)
    expect(page.locator("#auction code")).to_have_text(auction_id)


def test_failed_requests_are_marked_and_retried(page: Page, cluster: Cluster) -> None:
    auction_id = cluster.create_auction("+10s")
    cluster.run_command(f"auction show {auction_id} --wait")
    for pattern in ["**/demand", "**/v1/validators"]:
        page.route(pattern, lambda route: route.abort())
    page.reload()
    enter_token(page, cluster, "operator")
    page.locator("#auction-list button", has_text="Settled").first.click()
    expect(page.locator("#auction")).to_contain_text("The demand curve is unavailable")
    expect(page.locator("#validators")).to_contain_text("The clocks are unavailable")
    page.unroute_all(behavior="wait")
    expect(page.locator("#auction")).not_to_contain_text("unavailable")
    expect(page.locator("#validators")).to_contain_text("london")


def test_halted_chain_has_no_rate_and_frozen_node_is_not_live(page: Page, cluster: Cluster) -> None:
    expect(page.locator("#connection")).to_have_text("Live")
    block = page.request.get(f"{cluster.url}/v1/blocks/1").json()
    body = ""
    for time_ms in ["1000", "2000"]:
        block["block"]["header"] |= {"time_ms": time_ms, "transaction_count": 7}
        body += f"event: block\ndata: {json.dumps(block)}\n\n"
    hold_requests(page, "**/v1/stream*")
    page.route(
        "**/v1/stream*",
        lambda route: route.fulfill(body=body, content_type="text/event-stream"),
        times=1,
    )
    page.reload()
    rate = page.locator("#summary dt:text-is('Transactions per second') + dd")
    expect(rate).to_have_text("7")
    status = page.request.get(f"{cluster.url}/v1/status").json()
    page.route("**/v1/status", lambda route: route.fulfill(json=status | {"is_current": False}))
    expect(rate).to_have_text("0")
    hold_requests(page, "**/v1/status")
    expect(page.locator("#connection")).to_have_text("Node not answering")


def test_validator_without_a_clock_reply_is_unreachable(page: Page, cluster: Cluster) -> None:
    answer = page.request.get(f"{cluster.url}/v1/validators").json()
    answer["validators"][1]["clock"] = None
    page.route("**/v1/validators", lambda route: route.fulfill(json=answer))
    expect(page.locator("#validators")).to_contain_text("Unreachable")


def test_lookup_updates_and_survives_a_reload(page: Page, cluster: Cluster) -> None:
    enter_token(page, cluster, "bob")
    url, token = f"{cluster.url}/v1/transactions/{'f' * 80}", cluster.create_token("bob")
    pending_answer = page.request.get(url, headers={"Dalton-Token": token}).json()
    page.route("**/v1/transactions/*", lambda route: route.fulfill(json=pending_answer))
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    transaction_id = cluster.run_command(command)["transaction_id"]
    look_up_transaction(page, transaction_id)
    expect(page.locator("#lookup h2")).to_have_text("Not found yet")
    page.unroute_all(behavior="wait")
    expect(page.locator("#lookup h2")).to_have_text("Committed")
    page.reload()
    enter_token(page, cluster, "bob")
    expect(page.locator("#lookup h2")).to_have_text("Committed")
    expect(page.get_by_label("Transaction id")).to_have_value(transaction_id)


def test_auction_is_stale_while_the_node_is_frozen(page: Page, cluster: Cluster) -> None:
    auction_id = cluster.create_auction("+10s")
    page.reload()
    expect(page.locator("#auction code")).to_have_text(auction_id)
    expect(page.locator("#auctions")).not_to_have_class(STALE_CLASS)
    process_id = cluster.get_process_id(0)
    os.kill(process_id, signal.SIGSTOP)
    try:
        for section in ["#auctions", "#summary", "#clocks", "#recent-blocks"]:
            expect(page.locator(section)).to_have_class(STALE_CLASS)
        # The mark precedes the request's timeout, which removes the auction.
        assert page.locator("#auction code").count() == 1
        page.screenshot(path=SCREENSHOT_DIRECTORY / "frozen_node.png", full_page=True)
    finally:
        os.kill(process_id, signal.SIGCONT)
    expect(page.locator("#auction")).to_contain_text("Cutoff close")
    expect(page.locator(".stale")).to_have_count(0)


@pytest.mark.parametrize("is_held", [False, True])
def test_failed_stream_is_not_live(page: Page, is_held: bool) -> None:
    page.route("**/v1/stream*", lambda route: None if is_held else route.abort())
    page.reload()
    expect(page.locator("#recent-blocks")).to_have_class(STALE_CLASS)
    expect(page.locator("#connection")).to_have_text("No block stream")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#connection")).to_have_text("Live")


def test_every_auction_is_reachable_and_the_next_comes_first(page: Page, cluster: Cluster) -> None:
    with ThreadPoolExecutor(8) as executor:
        open_ids = list(executor.map(cluster.create_auction, [f"+{20 + i}min" for i in range(70)]))
        cutoff = (datetime.now(UTC) + timedelta(seconds=30)).isoformat(timespec="seconds")
        past_ids = list(executor.map(cluster.create_auction, [cutoff] * 70))
    cluster.run_command(f"auction show {past_ids[0]} --wait")
    page.reload()
    expect(page.locator("#auction code")).to_have_text(open_ids[0])
    page.get_by_role("button", name="Show older auctions").click()
    auction_count = len(cluster.run_command("auction list")["auctions"])
    assert auction_count >= 140
    expect(page.locator("#auction-list button")).to_have_count(auction_count)
    page.locator("#auction-list button").nth(1).click()
    expect(page.locator("#auction code")).to_have_text(open_ids[1])


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = "--validators 1 --archives 1"
    with start_cluster(tmp_path_factory.mktemp("private"), options) as cluster:
        yield cluster


def enter_token(page: Page, cluster: Cluster, name: str) -> None:
    page.get_by_label("Read token").fill(cluster.create_token(name))


def find_field(page: Page, label: str) -> Locator:
    return page.locator(f"#lookup dt:text-is('{label}') + dd")


def test_private_data_needs_a_token(browser: Browser, private_cluster: Cluster) -> None:
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 12.50"
    transfer = private_cluster.run_command(command)
    page = browser.new_page()
    page.goto(private_cluster.url)
    expect(page.locator("#connection")).to_have_text("Live")
    look_up_transaction(page, str(transfer["height"]))
    expect(find_field(page, "Time")).to_contain_text(transfer["block_time"][11:23])
    expect(page.locator("#lookup")).to_contain_text(transfer["transaction_id"])
    look_up_transaction(page, transfer["transaction_id"])
    expect(page.locator("#lookup")).to_contain_text("needs a key")
    page.screenshot(path=SCREENSHOT_DIRECTORY / "private.png")
    enter_token(page, private_cluster, "bob")
    expect(page.locator("#lookup")).to_contain_text("12.50")
    find_field(page, "Position").get_by_role("link").click()
    expect(page.locator("#lookup li", has_text=transfer["transaction_id"])).to_contain_text(
        "Applied"
    )
    page.screenshot(path=SCREENSHOT_DIRECTORY / "block.png")
    page.close()


def test_a_phone_finds_an_auction_by_its_id(browser: Browser, private_cluster: Cluster) -> None:
    cluster = private_cluster
    auction_id = cluster.create_auction("+10s --reference <b>weekly</b> --award-cap 9000")
    for name, sheet in BID_SHEETS.items():
        (cluster.directory / "bids.csv").write_text(sheet)
        options = f"--key testnet/{name}.key --auction {auction_id} --sheet bids.csv"
        cluster.run_command(f"auction bid {options}")
    page = browser.new_page(viewport={"width": 340, "height": 700}, is_mobile=True, has_touch=True)
    page.goto(cluster.url)
    look_up_transaction(page, "a" * 64)
    expect(page.locator("#lookup")).to_contain_text("no sealed auction with this id")
    look_up_transaction(page, auction_id.upper())
    expect(find_field(page, "Reference")).to_have_text("<b>weekly</b>")
    expect(find_field(page, "Award cap")).to_have_text("9,000.00")
    expect(find_field(page, "Stop-out rate")).to_have_text("4.20%")
    expect(page.locator("#lookup")).to_contain_text("needs a key of the auctioneer")
    page.screenshot(path=SCREENSHOT_DIRECTORY / "phone_anonymous.png", full_page=True)
    enter_token(page, cluster, "bob")
    expect(page.locator("#lookup")).to_contain_text("needs a key of the auctioneer")
    enter_token(page, cluster, "operator")
    expect(page.locator("#lookup .level")).to_have_count(6)
    box = page.locator("#lookup .demand").bounding_box()
    assert box
    assert box["x"] + box["width"] <= 340
    assert abs(box["height"] - 290) <= 2
    assert page.evaluate("document.documentElement.scrollWidth") == 340
    page.screenshot(path=SCREENSHOT_DIRECTORY / "phone_auctioneer.png", full_page=True)

    page.get_by_role("button", name="Pause").tap()
    page.locator("#blocks a").first.tap()
    expect(page.locator("#lookup h2")).to_have_text("Block")
    expect(page.locator("#lookup h2")).to_be_in_viewport()

    endpoints = json.loads((cluster.directory / "testnet/http-endpoints.json").read_text())
    archive_url = endpoints["endpoints"][-1]["address"].partition("#")[0]
    key_file = cluster.directory / "testnet/archive-0/key.json"
    archive_key = json.loads(key_file.read_text())["public_key"]
    page.goto(f"{archive_url}/#{auction_id}")
    expect(page.locator("#connection")).to_have_text("Archive: lookups only")
    command = f"token --key testnet/operator.key --archive-key {archive_key}"
    page.get_by_label("Read token").fill(cluster.run_command(command)["token"])
    expect(page.locator("#lookup .level")).to_have_count(6)
    page.close()


def test_cancelled_auction_hides_no_open_one(browser: Browser, tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators 1") as cluster, browser.new_page() as page:
        with ThreadPoolExecutor(8) as executor:
            ids = list(executor.map(cluster.create_auction, [f"+{900 + i}min" for i in range(70)]))
        next_id = cluster.create_auction("+20min")
        cluster.run_command(f"auction cancel {ids[-1]} --key testnet/operator.key")
        cluster.run_command(f"auction show {ids[-1]} --wait")
        page.goto(cluster.url)
        expect(page.locator("#auction code")).to_have_text(next_id)
        expect(page.locator("#auction-list button", has_text="Open")).to_have_count(70)
        expect(page.locator("#auction-list button").last).to_contain_text("Voided")


def test_lookup_shows_that_an_auction_is_not_open_yet(
    browser: Browser, private_cluster: Cluster
) -> None:
    auction_id = private_cluster.create_auction("+2h --open +1h")
    with browser.new_page() as page:
        page.goto(f"{private_cluster.url}/#{auction_id}")
        expect(find_field(page, "Phase")).to_have_text("Not open yet")


def test_halt_shows_the_cutoff_as_held(browser: Browser, tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators 1") as cluster, browser.new_page() as page:
        auction_id = cluster.create_auction("+1h")
        page.goto(f"{cluster.url}/#{auction_id}")

        def expect_phase(phase: str) -> None:
            expect(find_field(page, "Phase")).to_have_text(phase)
            expect(page.locator("#auction-list .badge")).to_have_text(phase)
            expect(page.locator("#countdown")).to_have_count(int(phase == "Open"))

        cluster.run_command("market halt --key testnet/operator.key")
        expect(find_field(page, "Final cutoff")).to_contain_text("only if the halt lasts")
        expect_phase("Open")
        cluster.run_command("market resume --key testnet/operator.key")
        expect(find_field(page, "Final cutoff")).to_have_count(0)
        expect_phase("Open")

        # A halt holds only a cutoff that passes. The command's tests reach one by a clock step.
        answer = page.request.get(f"{cluster.url}/v1/market/held-cutoffs").json()
        final_ms = int((datetime.now(UTC) + timedelta(hours=3)).timestamp() * 1000)
        hold = {"auction_id": auction_id, "final_cutoff_ms": None, "is_held": True}
        answer["statement"]["state"]["answer"]["held_cutoffs"] = [hold]
        page.route("**/held-cutoffs", lambda route: route.fulfill(json=answer))
        expect_phase("Cutoff held")
        expect(find_field(page, "Final cutoff")).to_have_text("After the market resumes")
        hold["final_cutoff_ms"] = str(final_ms)
        expect_phase("Open")
        expect(find_field(page, "Final cutoff")).to_contain_text(re.compile(r"\d"))
        expect(page.locator("#countdown")).to_have_text(re.compile(r"^02:5\d:\d\d$"))


def test_invalid_token_leaves_a_block_its_transactions(page: Page, cluster: Cluster) -> None:
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    transfer = cluster.run_command(command)
    page.locator("#token").fill("invalid")
    look_up_transaction(page, str(transfer["height"]))
    expect(page.locator("#lookup")).to_contain_text(transfer["transaction_id"])


@pytest.mark.parametrize("body", ["<html>Bad Gateway</html>", '{"error": "no upstream"}', "{}"])
def test_error_page_of_a_proxy_shows_its_status(page: Page, body: str) -> None:
    page.route("**/v1/blocks/*", lambda route: route.fulfill(status=502, body=body))
    look_up_transaction(page, "1")
    expect(page.locator("#lookup")).to_contain_text("HTTP status 502")


def save_certificate(page: Page, cluster: Cluster) -> None:
    """Saves that of the lookup, and verifies the file."""
    with page.expect_download() as download:
        find_field(page, "Certificate").get_by_text("commit votes").click()
    assert cluster.run_command("verify", str(download.value.path()))["is_valid"]


def test_certificates_are_saved_with_the_token(page: Page, cluster: Cluster) -> None:
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    transfer = cluster.run_command(command)
    enter_token(page, cluster, "alice")
    look_up_transaction(page, transfer["transaction_id"])
    save_certificate(page, cluster)
    find_field(page, "Position").get_by_role("link").click()
    with page.expect_popup():
        find_field(page, "Certificate").get_by_role("link").click()
    page.go_back()
    expect(page.locator("#lookup h2")).to_have_text("Committed")


def test_token_keeps_an_id_that_is_not_submitted_yet(page: Page, cluster: Cluster) -> None:
    for lookup_id, name in [("1", "alice"), ("2", "bob")]:
        page.get_by_label("Transaction id").fill(lookup_id)
        enter_token(page, cluster, name)
        assert page.get_by_label("Transaction id").input_value() == lookup_id
        page.get_by_role("button", name="Look up").click()


def test_lookup_without_a_quorum_warns_of_a_repetition(page: Page, cluster: Cluster) -> None:
    enter_token(page, cluster, "alice")
    process_ids = [cluster.get_process_id(index) for index in (1, 2)]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        expect(page.locator("#connection")).to_have_text("No recent commit")
        look_up_transaction(page, "f" * 80)
        expect(page.locator("#lookup")).to_contain_text("has no recent commit")
        expect(page.locator("#lookup")).to_contain_text("do not repeat it")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    expect(page.locator("#lookup h2")).to_have_text("Not found yet")


def test_refused_requests_wait_for_another_token(page: Page, cluster: Cluster) -> None:
    auction_id = cluster.create_auction("+10s")
    bid = "auction bid --key testnet/bob.key --amount 100 --rate 4% --auction"
    cluster.run_command(bid, auction_id)
    cluster.run_command(f"auction show {auction_id} --wait")
    command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
    transfer = cluster.run_command(command)
    refused_urls: list[str] = []
    page.on("response", lambda it: refused_urls.append(it.url) if it.status == 401 else None)
    page.wait_for_function(
        "h => Number(document.querySelector('#blocks a')?.text.replaceAll(',', '')) >= h",
        arg=transfer["height"],
    )
    page.reload()
    page.locator("#auction-list button", has_text="Settled").first.click()
    expect(page.locator("#auction")).to_contain_text("needs a key")
    for lookup_id in [auction_id, transfer["transaction_id"]]:
        look_up_transaction(page, lookup_id)
        expect(page.locator("#lookup")).to_contain_text("needs a key")
        # The first polls let a request in progress end.
        for poll_index in range(6):
            if poll_index == 2:
                refused_urls.clear()
            page.wait_for_event("response", lambda it: it.url.endswith("/v1/status"))
        assert refused_urls == []
    enter_token(page, cluster, "operator")
    expect(page.locator("#auction")).not_to_contain_text("needs a key")


def test_public_reads_need_no_token(browser: Browser, tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators 1", "public") as cluster, browser.new_page() as page:
        auction_id = cluster.create_auction("+10s")
        bid = "auction bid --key testnet/bob.key --amount 100 --rate 4% --auction"
        cluster.run_command(bid, auction_id)
        command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 12.50"
        transaction_id = cluster.run_command(command)["transaction_id"]
        page.goto(f"{cluster.url}/#{transaction_id}")
        expect(page.locator("#lookup")).to_contain_text("12.50")
        save_certificate(page, cluster)
        find_field(page, "Position").get_by_role("link").click()
        expect(page.locator("#lookup li", has_text=transaction_id)).to_contain_text("Applied")
        expect(page.locator("#auction .level")).to_have_count(1)
        look_up_transaction(page, f"{auction_id}-0")
        expect(find_field(page, "Borrowed")).to_have_text("100.00")


def test_page_works_over_tls(browser: Browser, tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--validators 1") as cluster:
        command = "transfer --key testnet/alice.key --to testnet/bob.key --amount 1"
        transaction_id = cluster.run_command(command)["transaction_id"]
        token = cluster.create_token("bob")
    directory = tmp_path / "testnet" / "validator-0"
    command = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out tls.pem"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    with (directory / "config.toml").open("a") as config:
        config.write('\n[tls]\ncertificate_file = "tls.pem"\nprivate_key_file = "key.pem"\n')
    # A stopped testnet can move to other ports.
    with start_cluster(tmp_path, "") as cluster:
        assert cluster.url.startswith("https://")
        page = browser.new_page(ignore_https_errors=True)
        page.goto(f"{cluster.url}/#{transaction_id}")
        expect(page.locator("#connection")).to_have_text("Live")
        page.get_by_label("Read token").fill(token)
        save_certificate(page, cluster)
        page.close()
