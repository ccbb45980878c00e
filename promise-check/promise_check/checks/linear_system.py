"""The direct solution of a round's short accounts, as docs/loans.md defines it."""

from collections import Counter, defaultdict
from dataclasses import dataclass

ONE = 1 << 192
TOLERANCE = 1 << 128
OUTSIDE = -1

Vertex = tuple[str, int]


@dataclass
class Edge:
    tail: Vertex
    head: Vertex
    flow: int

    def is_fractional(self) -> bool:
        return TOLERANCE <= self.flow % ONE < ONE - TOLERANCE


class LinearSystem:
    """`claims` has each member's debts by lender, and `funds` what it has from outside."""

    def __init__(self) -> None:
        self.claims: dict[int, Counter[int]] = {}
        self.funds: Counter[int] = Counter()
        self.short: set[int] = set()
        # The ends of the loading and of the rounding.
        self.step_count = 2

    def solve_payments(self) -> dict[tuple[int, int], int]:
        """Return cents by borrower and lender. A member that pays in full has no entry."""
        amount_count = sum(1 + len(claims) for claims in self.claims.values())
        added: set[int] = set()
        while True:
            totals = self.solve_totals()
            self.step_count += 2 * amount_count + len(self.claims) + 4
            covered = {key for key in self.short if totals[key] > self.claims[key].total() * ONE}
            uncovered = {
                key
                for key in self.claims.keys() - self.short - added
                if self.sum_funds(key, totals) + TOLERANCE < self.claims[key].total() * ONE
            }
            if not covered | uncovered:
                break
            self.short, added = self.short - covered | uncovered, added | uncovered
        edges = self.list_edges(totals)
        self.round_flows(edges)
        self.step_count += amount_count
        payments = [edge for edge in edges if edge.tail[0] == "borrower"]
        return {(edge.tail[1], edge.head[1]): (edge.flow + ONE // 2) // ONE for edge in payments}

    def sum_funds(self, account: int, totals: dict[int, int]) -> int:
        return self.funds[account] * ONE + sum(
            totals.get(borrower, claims.total() * ONE) * claims[account] // claims.total()
            for borrower, claims in self.claims.items()
        )

    def solve_totals(self) -> dict[int, int]:
        rows: dict[int, Counter[int]] = defaultdict(Counter)
        for account in self.short:
            rows[OUTSIDE][account] = self.sum_funds(account, dict.fromkeys(self.short, 0))
            for lender, cents in self.claims[account].items():
                share = cents * ONE // self.claims[account].total()
                rows[account][lender if lender in self.short else OUTSIDE] += share
        column_sizes = Counter(lender for row in rows.values() for lender in row)
        order = sorted(self.short, key=lambda key: (len(rows[key]) * column_sizes[key], key))
        equations = []
        for account in order:
            row = rows.pop(account)
            row.pop(account, 0)
            pivot = max(1, row.total())
            column = {key: other.pop(account) for key, other in rows.items() if account in other}
            self.step_count += (len(row) + 2) * (len(column) + 1) + 2
            for borrower, weight in column.items():
                for lender, share in row.items():
                    rows[borrower][lender] += weight * share // pivot
            equations.append((account, pivot, column))
        totals = {OUTSIDE: ONE}
        for account, pivot, column in reversed(equations):
            totals[account] = sum(totals[key] * weight for key, weight in column.items()) // pivot
        return totals

    def list_edges(self, totals: dict[int, int]) -> list[Edge]:
        receipts: Counter[int] = Counter()
        outer_edges, total_edges, inner_edges = [], [], []
        for account in sorted(self.short):
            claims = self.claims[account]
            total_edges.append(Edge(("lender", account), ("borrower", account), totals[account]))
            for lender, cents in sorted(claims.items()):
                flow = totals[account] * cents // claims.total()
                edge = Edge(("borrower", account), ("lender", lender), flow)
                if lender in self.short:
                    inner_edges.append(edge)
                else:
                    receipts[lender] += flow
                    outer_edges.append(edge)
        sink = ("borrower", OUTSIDE)
        sink_edges = [Edge(("lender", key), sink, flow) for key, flow in sorted(receipts.items())]
        return sink_edges + outer_edges + total_edges + inner_edges

    def round_flows(self, edges: list[Edge]) -> None:
        incident_edges: dict[Vertex, list[Edge]] = defaultdict(list)
        for edge in edges:
            incident_edges[edge.tail].append(edge)
            incident_edges[edge.head].append(edge)
        for first_edge in edges:
            while first_edge.is_fractional():
                cycle = self.find_cycle(first_edge, incident_edges)
                amount, direction = min(
                    (-edge.flow * sign * direction % ONE, direction)
                    for edge, sign in cycle
                    for direction in (-1, 1)
                )
                for edge, sign in cycle:
                    edge.flow += amount * sign * direction

    def find_cycle(
        self, edge: Edge, incident_edges: dict[Vertex, list[Edge]]
    ) -> list[tuple[Edge, int]]:
        """Return fractional edges with their directions: a cycle, or one without a successor."""
        vertices, path = [edge.tail], []
        while True:
            self.step_count += 1
            vertex, sign = (edge.head, 1) if edge.tail == vertices[-1] else (edge.tail, -1)
            path.append((edge, sign))
            if vertex in vertices:
                return path[vertices.index(vertex) :]
            vertices.append(vertex)
            others = (item for item in incident_edges[vertex] if item is not path[-1][0])
            successor = next((item for item in others if item.is_fractional()), None)
            if successor is None:
                return path[-1:]
            edge = successor
