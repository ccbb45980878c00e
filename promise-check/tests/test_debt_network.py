"""The model of a round's payments, on a case that recordings do not reach."""

from promise_check.checks.debt_network import DebtNetwork


def test_lender_that_a_slow_cycle_covers_exactly_is_not_short() -> None:
    network = DebtNetwork()
    for borrower, lender, cents in [(2, 3, 2**40), (3, 2, 2**40), (2, 1, 9), (1, 0, 5)]:
        network.claims[borrower][lender] = cents
    network.cash[2] = 5
    assert sum(network.solve_payments()) <= 2048
    assert network.losses[1].total() == 0
    assert [network.get_payout_cents(account) for account in range(4)] == [5, 0, 0, 0]
