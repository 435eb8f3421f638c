"""Shows that each of the ledger's checks can fail."""

import unittest

from ledger import Event, audit, recovered_at


def held(token: str) -> Event:
    return Event("library", 0, "held", key="seat", token=token)


class LedgerTest(unittest.TestCase):
    def test_a_hold_repeated_by_its_holder_passes(self) -> None:
        self.assertEqual(audit([held("ada"), held("ada")], {"seat": "ada"}), [])

    def test_a_seat_held_twice_fails(self) -> None:
        self.assertEqual(len(audit([held("ada"), held("bob")], {"seat": "bob"})), 1)

    def test_a_lost_hold_fails(self) -> None:
        self.assertEqual(len(audit([held("ada")], {"seat": None})), 1)

    def test_a_wrong_read_fails(self) -> None:
        self.assertEqual(len(audit([Event("library", 0, "wrong")], {})), 1)

    def test_recovery_needs_an_affected_sale_after_the_last_error(self) -> None:
        events = [
            Event("library", 2, "sold", key="affected"),
            Event("library", 3, "error"),
            Event("library", 4, "sold", key="other"),
        ]
        self.assertIsNone(recovered_at(events, 1, lambda key: key == "affected"))
        events.append(Event("library", 5, "sold", key="affected"))
        self.assertEqual(recovered_at(events, 1, lambda key: key == "affected"), 5)

    def test_recovery_needs_every_worker(self) -> None:
        events = [Event("library", 0, "sold", worker=1), Event("library", 2, "sold", worker=0)]
        self.assertIsNone(recovered_at(events, 1, lambda _: True))
        events.append(Event("library", 3, "sold", worker=1))
        self.assertEqual(recovered_at(events, 1, lambda _: True), 3)

    def test_a_worker_that_sells_only_on_other_keys_has_not_recovered(self) -> None:
        events = [Event("library", 2, "sold", key="affected")]
        events += [Event("library", at, "sold", key="other", worker=1) for at in range(2, 9)]
        events.append(Event("library", 9, "sold", key="affected", worker=1))
        self.assertEqual(recovered_at(events, 1, lambda key: key == "affected"), 9)
